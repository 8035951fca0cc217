package io.nereid.client.wallet;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.KeyValueLog;
import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.client.store.LatestReceipts;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Challenges a payer's exit if this channel holds a receipt of a later state. The payout is then
 * held until someone opens that state. If the channel's zone is sealed, it also files the receipts
 * that the zone's books lack, so that no payer reclaims them. It has its own store, so it can run
 * beside the wallet. Owned by the event loop.
 */
public final class ExitChallenger implements AutoCloseable {
  private static final TrieKey PROGRESS_KEY = TrieKey.ofName("progress");
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
  private static final int EXIT_PAGE_SIZE = 1_000;

  /** Reading pauses at this backlog, which is far above the claims of one ledger block. */
  private static final int MAX_STALE_EXITS = 4_096;

  /**
   * @param exitCounts by zone, the exits that have been read
   * @param stalePayers the exits whose challenge the ledger has not included yet
   */
  record Progress(long creditSequence, List<Long> exitCounts, List<Address> stalePayers) {}

  private final EventLoop loop;
  private final Duration blockInterval;
  private final LedgerHttpClient ledger;
  private final ChannelReader zoneReader;
  private final ChannelReader watchtowerReader;
  private final int zone;
  private final KeyValueLog store;
  private final LatestReceipts latestReceipts;
  private final List<Long> exitCounts;
  private final Set<Address> stalePayers;
  private long creditSequence;
  private boolean caughtUp;
  private boolean changed;

  /** The ledger needs no receipt of a credit up to this one. */
  private long filedCreditSequence;

  public ExitChallenger(NetworkClient network, Disk directory, ReadCredentials credentials) {
    this.loop = network.getLoop();
    this.blockInterval = Duration.ofMillis(network.getGenesis().blockIntervalMillis());
    this.ledger = network.getLedger();
    this.zoneReader = network.createReader(credentials);
    this.watchtowerReader =
        network.createStaleReader(
            credentials, network.getWatchtowers(credentials.channel().zone()));
    this.zone = credentials.channel().zone();
    this.store = new KeyValueLog(loop, directory);
    this.latestReceipts = new LatestReceipts(store);
    Progress progress =
        Objects.requireNonNullElse(
            store.get(PROGRESS_KEY, Progress.class),
            new Progress(
                0, Collections.nCopies(network.getGenesis().zones().size(), 0L), List.of()));
    this.creditSequence = progress.creditSequence;
    this.exitCounts = new ArrayList<>(progress.exitCounts);
    this.stalePayers = new LinkedHashSet<>(progress.stalePayers);
  }

  /**
   * Challenges until the result is cancelled, and tells {@code listener} of each challenge that the
   * ledger reflects. It outlasts any outage, and needs no zone or watchtower for stored receipts.
   */
  public CompletableFuture<Void> run(Consumer<DebitEvidence> listener) {
    return Futures.repeatUntilPresent(
        loop,
        () ->
            Futures.emptyOn(ErrorCode.UNAVAILABLE, runRound())
                .thenCompose(
                    challenges -> {
                      challenges.ifPresent(debits -> debits.forEach(listener));
                      return Futures.delay(loop, caughtUp ? blockInterval : Duration.ZERO);
                    })
                .thenApply(_ -> Optional.empty()));
  }

  /** Closes the files. The event loop must have stopped. */
  @Override
  public void close() {
    store.close();
  }

  /** Reads a page of new receipts and of each zone's new exits, and files the challenges. */
  private CompletableFuture<List<DebitEvidence>> runRound() {
    caughtUp = true;
    CompletableFuture<Void> reads =
        stalePayers.size() >= MAX_STALE_EXITS
            ? CompletableFuture.completedFuture(null)
            : readReceipts()
                .thenCompose(_ -> commit())
                .thenCompose(_ -> ledger.getHead(READ_TIMEOUT))
                .thenCompose(head -> fileReceipts(head).thenCompose(_ -> readExits(head)));
    return reads
        .thenCompose(_ -> fileChallenges())
        .thenCompose(challenges -> commit().thenApply(_ -> challenges));
  }

  private CompletableFuture<Void> readReceipts() {
    long from = creditSequence + 1;
    return Futures.emptyOn(
            ErrorCode.UNAVAILABLE,
            zoneReader
                .readPage(Chain.CREDITS, from, ChannelReader.MAX_PAGE_SIZE, READ_TIMEOUT)
                .exceptionallyCompose(
                    _ ->
                        watchtowerReader.readPage(
                            Chain.CREDITS, from, ChannelReader.MAX_PAGE_SIZE, READ_TIMEOUT)))
        .thenAccept(page -> page.ifPresent(this::storeReceipts));
  }

  private void storeReceipts(Chain.Page<CreditRecord> page) {
    for (CreditRecord record : page.records()) {
      DebitEvidence debit = record.debit();
      if (debit != null) {
        // A link delivers in order, so a payer's later credit has the higher sequence.
        store.put(TrieKey.ofName("receipt/" + debit.terms().sender()), DebitEvidence.class, debit);
        checkPayer(debit.terms().sender());
      }
      latestReceipts.addCredit(record);
      creditSequence = record.getCreditSequence();
      changed = true;
    }
    caughtUp &= creditSequence >= page.headSequence();
  }

  private CompletableFuture<Void> fileReceipts(LedgerHead head) {
    if (!head.getZone(zone).isSealed() || filedCreditSequence == creditSequence) {
      return CompletableFuture.completedFuture(null);
    }
    return ledger
        .fileReceipts(
            latestReceipts.listReceipts(exitCounts.size()), Deadline.after(loop, READ_TIMEOUT))
        .thenAccept(isFiled -> filedCreditSequence = isFiled ? creditSequence : 0);
  }

  private CompletableFuture<Void> readExits(LedgerHead head) {
    CompletableFuture<Void> reads = CompletableFuture.completedFuture(null);
    for (int i = 0; i < exitCounts.size(); i++) {
      int payerZone = i;
      if (head.getZone(payerZone).openExitCount() > 0) {
        reads =
            reads
                .thenCompose(
                    _ ->
                        ledger.readExits(
                            payerZone, exitCounts.get(payerZone), EXIT_PAGE_SIZE, READ_TIMEOUT))
                .thenAccept(page -> storeExits(payerZone, page));
      }
    }
    return reads;
  }

  private void storeExits(int zone, ExitPage page) {
    for (ExitView exit : page.exits()) {
      if (exit.phase() != ExitView.Phase.PAID) {
        store.put(TrieKey.ofName("exit/" + exit.channel()), Long.class, exit.openedSequence());
        checkPayer(exit.channel());
      }
      changed = true;
    }
    exitCounts.set(zone, exitCounts.get(zone) + page.exits().size());
    caughtUp &= exitCounts.get(zone) >= page.exitCount();
  }

  private void checkPayer(Address payer) {
    Long provenSequence = store.get(TrieKey.ofName("exit/" + payer), Long.class);
    DebitEvidence debit =
        provenSequence == null
            ? null
            : store.get(TrieKey.ofName("receipt/" + payer), DebitEvidence.class);
    if (provenSequence != null && debit != null && debit.terms().sequence() > provenSequence) {
      stalePayers.add(payer);
    }
  }

  private CompletableFuture<List<DebitEvidence>> fileChallenges() {
    List<DebitEvidence> debits =
        stalePayers.stream()
            .limit(ClaimBatchFormat.MAX_CLAIMS)
            .map(
                payer ->
                    Objects.requireNonNull(
                        store.get(TrieKey.ofName("receipt/" + payer), DebitEvidence.class)))
            .toList();
    if (debits.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<Claim> claims =
        debits.stream()
            .<Claim>map(debit -> new Claim.Challenge(debit.terms().sender(), null, null, debit))
            .toList();
    return ledger
        .submitAll(claims, READ_TIMEOUT)
        .thenApply(
            results -> {
              List<DebitEvidence> included = new ArrayList<>();
              for (int i = 0; i < debits.size(); i++) {
                Address payer = debits.get(i).terms().sender();
                stalePayers.remove(payer);
                if (results.get(i).status() == ClaimResult.Status.DONE) {
                  included.add(debits.get(i));
                  changed = true;
                } else {
                  // The ledger's queue is not durable, and a rejection lasts only until a rebuild
                  // or seal.
                  stalePayers.add(payer);
                }
              }
              return included;
            });
  }

  private CompletableFuture<Void> commit() {
    if (changed) {
      changed = false;
      store.put(
          PROGRESS_KEY,
          Progress.class,
          new Progress(creditSequence, exitCounts, List.copyOf(stalePayers)));
    }
    CompletableFuture<Void> durable = new CompletableFuture<>();
    store.commit(() -> durable.complete(null));
    return durable;
  }
}
