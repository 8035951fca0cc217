package io.nereid.client;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.Chain.Page;
import io.nereid.client.rpc.ChainFeed;
import io.nereid.client.rpc.ChainSearch;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.DeliveryReader;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.wallet.Balance;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.TitleProof;
import io.nereid.protocol.ledger.LedgerBlock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Blocking, read-only access to a channel, for its owner or a delegate. It has no files, so it can
 * run beside the wallet. Everything that it returns is verified. Thread-safe.
 */
public final class ChannelViewer {
  private final Connection connection;
  private final ReadCredentials credentials;
  private final ChannelReader reader;
  private final Duration timeout;
  private final boolean readsWatchtowers;
  private final Consumer<List<CreditRecord>> creditStore;

  /** What an exit has paid so far. {@code time} is that of the ledger block with its claim. */
  public record PaidExit(Instant time, Int128 paidTotal) {}

  /** A cursor in one chain. It delivers each element once, in order. For one thread at a time. */
  public final class Subscription<R> implements AutoCloseable {
    private final ChainFeed<R> feed;

    private volatile long cursor;

    private Subscription(ChainFeed<R> feed) {
      this.feed = feed;
      this.cursor = feed.getNextSequence();
    }

    /**
     * Returns the next elements, or none if {@code wait} elapses first. It throws {@code
     * UNAVAILABLE} while the connection is lost. After any exception, the next call continues at
     * the same element.
     */
    public List<R> poll(Duration wait) {
      long from = cursor;
      List<R> records = connection.await(() -> feed.peek(from, wait));
      storeCredits(records);
      cursor = from + records.size();
      return records;
    }

    /** Returns the sequence at which a later subscription continues. */
    public long getCursor() {
      return cursor;
    }

    @Override
    public void close() {
      connection.getNetwork().getLoop().execute(feed::close);
    }
  }

  /** Reads from the channel's zone. {@code timeout} applies to each call. */
  public ChannelViewer(Connection connection, ReadCredentials credentials, Duration timeout) {
    this(
        connection,
        credentials,
        connection.call(() -> connection.getNetwork().createReader(credentials)),
        false,
        timeout,
        unused -> {});
  }

  private ChannelViewer(
      Connection connection,
      ReadCredentials credentials,
      ChannelReader reader,
      boolean readsWatchtowers,
      Duration timeout,
      Consumer<List<CreditRecord>> creditStore) {
    this.creditStore = creditStore;
    this.connection = connection;
    this.credentials = credentials;
    this.reader = reader;
    this.readsWatchtowers = readsWatchtowers;
    this.timeout = timeout;
  }

  /** Returns a viewer on the watchtowers, which outlive the zone but may lag and have no stream. */
  public ChannelViewer withWatchtowers() {
    NetworkClient network = connection.getNetwork();
    return new ChannelViewer(
        connection,
        credentials,
        connection.call(
            () ->
                network.createStaleReader(
                    credentials, network.getWatchtowers(getAddress().zone()))),
        true,
        timeout,
        creditStore);
  }

  /**
   * Returns a viewer that returns credits and balances only after {@code store} has the evidence.
   */
  public ChannelViewer withCreditStore(Consumer<List<CreditRecord>> store) {
    return new ChannelViewer(connection, credentials, reader, readsWatchtowers, timeout, store);
  }

  public Address getAddress() {
    return credentials.channel();
  }

  public Amounts getAmounts() {
    return new Amounts(connection.getNetwork().getGenesis().currency());
  }

  /** Returns the zone's unsigned summary of the channel, with its clock. */
  public ChannelView getView() {
    return connection.await(() -> reader.getView(timeout));
  }

  /** Returns the balance at the zone. */
  public Balance getBalance() {
    ChannelView view = getView();
    Balance balance = Balance.fromEvidence(getAddress(), getEvidence(), view, 0);
    return connection.await(() -> balance.excludeExitPayout(connection.getNetwork().getLedger()));
  }

  /** Returns the part of the balance that holds reserve. No signature covers it. */
  public long getHeldAmount() {
    return connection.await(() -> reader.getHeldAmount(timeout));
  }

  public ChannelEvidence getEvidence() {
    ChannelEvidence evidence = connection.await(() -> reader.getEvidence(timeout));
    storeLastCredit(Stream.ofNullable(evidence.credit()).toList());
    return evidence;
  }

  /**
   * Returns the channel's exit, if it has paid anything. Only an exiting channel needs the ledger.
   */
  public Optional<PaidExit> findPaidExit() {
    if (!readsWatchtowers && !getView().exiting()) {
      return Optional.empty();
    }
    LedgerHttpClient ledger = connection.call(() -> connection.getNetwork().getLedger());
    return connection
        .await(() -> ledger.findExit(getAddress(), timeout))
        .filter(exit -> exit.paidTotal().signum() > 0)
        .map(
            exit -> {
              List<LedgerBlock> blocks =
                  connection.await(() -> ledger.readBlocks(exit.includedAt(), 1, timeout)).blocks();
              VerificationException.require(
                  !blocks.isEmpty(), "the ledger lacks the exit's block %s", exit.includedAt());
              return new PaidExit(
                  Instant.ofEpochMilli(blocks.get(0).head().signedHeader().header().time()),
                  exit.paidTotal());
            });
  }

  /** Returns the proof that the channel's title is inside the zone's latest checkpoint. */
  public TitleProof getTitleProof() {
    return connection.await(() -> reader.getTitleProof(timeout));
  }

  /** Returns at most {@code limit} consecutive elements from {@code fromSequence}. */
  public <R> Page<R> readPage(Chain<R> chain, long fromSequence, int limit) {
    Page<R> page = connection.await(() -> reader.readPage(chain, fromSequence, limit, timeout));
    storeLastCredit(page.records());
    return page;
  }

  /** Iterates over the elements {@code fromSequence} to {@code toSequence}, which must exist. */
  public <R> Iterator<R> iterate(Chain<R> chain, long fromSequence, long toSequence) {
    return new ChainIterator<>(
        connection,
        new ChainSearch<>(reader, chain),
        fromSequence,
        toSequence,
        timeout,
        this::storeLastCredit);
  }

  /** Returns the first {@code limit} elements that have {@code reference}, in any spelling. */
  public <R> List<R> findByReference(Chain<R> chain, String reference, int limit) {
    List<R> matches = new ArrayList<>();
    for (String spelling : References.listSpellings(reference)) {
      if (spelling.equals(reference) || spelling.indexOf(MisdecodedText.REPLACEMENT) < 0) {
        matches.addAll(
            connection.await(
                () ->
                    new ChainSearch<>(reader, chain)
                        .findByReference(spelling, limit, createDeadline())));
      }
    }
    return storeLastCredit(
        matches.stream()
            .sorted(Comparator.comparingLong(record -> chain.getLink(record).sequence()))
            .limit(limit)
            .toList());
  }

  /**
   * Returns the terms of the payment that {@code credit} holds, if the ledger has delivered it
   * after a seal. Such a credit is a deposit. It throws {@code UNAVAILABLE} if a deposit follows a
   * seal and the ledger does not answer.
   */
  public Optional<Transfer> findDelivery(CreditRecord credit) {
    return credit.source() != CreditRecord.Source.DEPOSIT
        ? Optional.empty()
        : connection
            .await(() -> createDeliveryReader().findDelivery(credit, timeout))
            .map(IncomingTransfer::terms);
  }

  /**
   * Returns the entry of {@code credit}, with the payer and the reference of its {@link
   * #findDelivery delivery}.
   */
  public HistoryEntry describeCredit(CreditRecord credit) {
    HistoryEntry entry = HistoryEntry.fromCredit(credit, getAmounts());
    return findDelivery(credit).map(entry::withTerms).orElse(entry);
  }

  /**
   * Returns the deposits that are {@link #findDelivery deliveries} with {@code reference}, which
   * {@link #findByReference} omits. It needs the owner's key.
   */
  public List<CreditRecord> findDeliveriesByReference(String reference) {
    List<CreditRecord> credits = new ArrayList<>();
    for (IncomingTransfer transfer :
        connection.await(() -> createDeliveryReader().findCandidates(reference, timeout))) {
      VerificationException.require(
          References.canonicalize(transfer.terms().reference())
              .equals(References.canonicalize(reference)),
          "the ledger's transfer %s lacks the reference '%s'",
          transfer.computeId(),
          reference);
      connection
          .await(() -> reader.findDeposit(transfer.computeId(), timeout))
          .ifPresent(credits::add);
    }
    credits.sort(Comparator.comparingLong(CreditRecord::getCreditSequence));
    return storeLastCredit(credits);
  }

  /** Returns the first sequence that the zone signed at or after {@code timeMillis}. */
  public <R> long findFirstSince(Chain<R> chain, long timeMillis) {
    return connection.await(
        () ->
            new ChainSearch<>(reader, chain)
                .findFirst(record -> chain.getTime(record) >= timeMillis, createDeadline()));
  }

  public <R> Subscription<R> subscribe(Chain<R> chain, long fromSequence) {
    return new Subscription<>(reader.openFeed(chain, fromSequence));
  }

  private DeliveryReader createDeliveryReader() {
    return connection.getNetwork().createDeliveryReader(credentials);
  }

  private Deadline createDeadline() {
    return Deadline.after(connection.getNetwork().getLoop(), timeout);
  }

  /** A read of history keeps only its last credit, whose totals cover all earlier ones. */
  private <R> List<R> storeLastCredit(List<R> records) {
    storeCredits(records.subList(Math.max(0, records.size() - 1), records.size()));
    return records;
  }

  /** Store, then report. */
  private void storeCredits(List<?> records) {
    if (!records.isEmpty() && records.get(0) instanceof CreditRecord) {
      creditStore.accept(records.stream().map(CreditRecord.class::cast).toList());
    }
  }
}
