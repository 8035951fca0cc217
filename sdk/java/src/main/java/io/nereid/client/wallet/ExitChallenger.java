package io.nereid.client.wallet;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.Compactor;
import io.nereid.client.store.KeyValueLog;
import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proves to the ledger each payment to this channel that a payer's exit leaves out. It has its own
 * store, so it can run beside the wallet. Owned by the event loop.
 */
public final class ExitChallenger implements AutoCloseable {
  private static final TrieKey PROGRESS_KEY = TrieKey.ofName("progress");
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
  private static final int EXIT_PAGE_SIZE = 1_000;
  private static final int MAX_PAYERS_PER_ROUND = 1_024;

  /** Reading pauses at this backlog, which is far above the claims of one ledger block. */
  private static final int MAX_STALE_EXITS = 4_096;

  /**
   * @param exitCounts by zone, the exits that have been read
   * @param stalePayers the exits whose challenge the ledger has not included yet
   */
  record Progress(long creditSequence, List<Long> exitCounts, List<Address> stalePayers) {}

  private record Readers(ChannelReader zone, ChannelReader watchtowers) {}

  private final EventLoop loop;
  private final Duration blockInterval;
  private final LedgerHttpClient ledger;
  private final @Nullable Readers readers;

  private final KeyValueLog store;
  private final Compactor compactor;

  private final List<Long> exitCounts;
  private final Set<Address> stalePayers;
  private long creditSequence;
  private boolean caughtUp;
  private boolean changed;

  /** Reads every credit of the channel of {@code credentials}. */
  public ExitChallenger(NetworkClient network, Disk directory, ReadCredentials credentials) {
    this(
        network,
        directory,
        new Readers(
            network.createReader(credentials),
            network.createStaleReader(
                credentials, network.getWatchtowers(credentials.channel().zone()))));
  }

  /** Knows only the payments of {@link #addDebits}, for a caller that reads the credits itself. */
  public ExitChallenger(NetworkClient network, Disk directory) {
    this(network, directory, (Readers) null);
  }

  private ExitChallenger(NetworkClient network, Disk directory, @Nullable Readers readers) {
    this.loop = network.getLoop();
    this.blockInterval = Duration.ofMillis(network.getGenesis().blockIntervalMillis());
    this.ledger = network.getLedger();
    this.readers = readers;

    this.store = new KeyValueLog(loop, directory, KeyValueLog.DEFAULT_SEGMENT_BYTES);
    this.compactor = new Compactor(loop, store, unused -> false, this::commit);

    Progress progress =
        Objects.requireNonNullElse(
            store.get(PROGRESS_KEY, Progress.class), new Progress(0, List.of(), List.of()));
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
                .thenApply(unused -> Optional.empty()));
  }

  /** Completes once the verified {@code debits}, in the order of their credits, are durable. */
  public CompletableFuture<Void> addDebits(List<DebitEvidence> debits) {
    debits.forEach(this::storeDebit);
    changed = true;
    return commit();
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
                .thenCompose(unused -> commit())
                .thenCompose(unused -> ledger.getHead(READ_TIMEOUT))
                .thenCompose(this::readExits);
    return reads
        .thenCompose(unused -> fileChallenges())
        .thenCompose(challenges -> commit().thenApply(unused -> challenges));
  }

  private CompletableFuture<Void> readReceipts() {
    if (readers == null) {
      return CompletableFuture.completedFuture(null);
    }
    ChannelReader watchtowerReader = readers.watchtowers;
    long from = creditSequence + 1;
    return Futures.emptyOn(
            ErrorCode.UNAVAILABLE,
            readers
                .zone
                .readPage(Chain.CREDITS, from, ChannelReader.MAX_PAGE_SIZE, READ_TIMEOUT)
                .exceptionallyCompose(
                    unused ->
                        watchtowerReader.readPage(
                            Chain.CREDITS, from, ChannelReader.MAX_PAGE_SIZE, READ_TIMEOUT)))
        .thenAccept(page -> page.ifPresent(this::storeReceipts));
  }

  private void storeReceipts(Chain.Page<CreditRecord> page) {
    for (CreditRecord record : page.records()) {
      DebitEvidence debit = record.debit();
      if (debit != null) {
        storeDebit(debit);
      }

      creditSequence = record.getCreditSequence();
      changed = true;
    }
    caughtUp &= creditSequence >= page.headSequence();
  }

  private void storeDebit(DebitEvidence debit) {
    Address payer = debit.terms().sender();
    // A link delivers in order, so a debit without a higher sequence is a repeat.
    DebitEvidence previous = findLatestDebit(payer);
    if (previous != null) {
      if (previous.terms().sequence() >= debit.terms().sequence()) {
        return;
      }
      store.put(createPreviousKey(debit), DebitEvidence.class, previous);
    }
    store.put(TrieKey.ofName("receipt/" + payer), DebitEvidence.class, debit);
    checkPayer(payer);
  }

  private CompletableFuture<Void> readExits(LedgerHead head) {
    CompletableFuture<Void> reads = CompletableFuture.completedFuture(null);
    while (exitCounts.size() < head.getZoneCount()) {
      exitCounts.add(0L);
    }
    for (int i = 0; i < head.getZoneCount(); i++) {
      int payerZone = i;
      if (head.getZone(payerZone).openExitCount() > 0) {
        reads =
            reads
                .thenCompose(
                    unused ->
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
    Long openedSequence = store.get(TrieKey.ofName("exit/" + payer), Long.class);
    DebitEvidence debit = openedSequence == null ? null : findLatestDebit(payer);
    if (openedSequence != null && debit != null && debit.terms().sequence() > openedSequence) {
      stalePayers.add(payer);
    }
  }

  private @Nullable DebitEvidence findLatestDebit(Address payer) {
    return store.get(TrieKey.ofName("receipt/" + payer), DebitEvidence.class);
  }

  /** Returns the payments of {@code payer} that its exit leaves out, latest first. */
  private List<DebitEvidence> listOmittedDebits(Address payer) {
    long openedSequence =
        Objects.requireNonNull(store.get(TrieKey.ofName("exit/" + payer), Long.class));
    List<DebitEvidence> debits = new ArrayList<>();
    for (DebitEvidence debit = findLatestDebit(payer);
        debit != null && debit.terms().sequence() > openedSequence;
        debit = store.get(createPreviousKey(debit), DebitEvidence.class)) {
      debits.add(debit);
    }
    return debits;
  }

  /** Returns the latest debit of each payer whose payments the ledger now knows. */
  private CompletableFuture<List<DebitEvidence>> fileChallenges() {
    List<Address> payers = stalePayers.stream().limit(MAX_PAYERS_PER_ROUND).toList();
    List<DebitEvidence> debits =
        payers.stream().flatMap(payer -> listOmittedDebits(payer).stream()).toList();
    List<DebitEvidence> latestDebits =
        payers.stream().map(payer -> Objects.requireNonNull(findLatestDebit(payer))).toList();
    return ledger
        .fileClaims(PaymentClaims.packDebits(debits), Deadline.after(loop, READ_TIMEOUT))
        .thenApply(
            isDone -> {
              payers.forEach(stalePayers::remove);
              if (!isDone) {
                // The ledger's queue is not durable.
                stalePayers.addAll(payers);
                return List.of();
              }
              changed |= !payers.isEmpty();
              // A debit that was added meanwhile needs another round.
              latestDebits.stream()
                  .filter(debit -> !debit.equals(findLatestDebit(debit.terms().sender())))
                  .forEach(debit -> stalePayers.add(debit.terms().sender()));
              return latestDebits;
            });
  }

  private static TrieKey createPreviousKey(DebitEvidence debit) {
    return TrieKey.ofName("previous/" + debit.terms().sender() + "/" + debit.terms().sequence());
  }

  private CompletableFuture<Void> commit() {
    CompletableFuture<Void> durable = new CompletableFuture<>();
    commit(() -> durable.complete(null));
    return durable;
  }

  private void commit(Runnable callback) {
    if (changed) {
      changed = false;
      store.put(
          PROGRESS_KEY,
          Progress.class,
          new Progress(creditSequence, exitCounts, List.copyOf(stalePayers)));
    }
    store.commit(callback);
    compactor.schedulePass();
  }
}
