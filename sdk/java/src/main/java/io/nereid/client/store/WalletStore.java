package io.nereid.client.store;

import io.nereid.client.rpc.Chain;
import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a wallet keeps on disk: a copy of its state chain, indexed by payment reference; the
 * transfers that it has signed beyond that copy; its latest credit; and its {@link LatestReceipts}.
 * Owned by the event loop.
 */
public final class WalletStore implements AutoCloseable {
  /**
   * @param confirmedSequence every state up to this one is stored and indexed
   * @param signedSequence the transfers after the confirmed state, up to this one, are in flight
   * @param latestSequence the highest stored state, which may follow a gap
   */
  record Head(long confirmedSequence, long signedSequence, long latestSequence) {}

  record Identity(Hash networkId, Address address) {}

  private static final TrieKey IDENTITY = TrieKey.ofName("identity");
  private static final TrieKey HEAD = TrieKey.ofName("head");
  private static final TrieKey CREDIT = TrieKey.ofName("credit");
  private static final int STATE_TABLE = 1;
  private static final int SIGNED_TABLE = 2;

  private final EventLoop loop;
  private final KeyValueLog log;
  private final Hash initialStateHash;
  private List<Runnable> commitCallbacks = new ArrayList<>();
  private Head committedHead;
  private long confirmedSequence;
  private long signedSequence;
  private long latestSequence;
  private @Nullable StateEvidence confirmedState;
  private @Nullable CreditRecord latestCredit;

  /** Opens or creates the store of {@code address} in {@code directory}. */
  public WalletStore(EventLoop loop, Disk directory, Hash networkId, Address address) {
    this.loop = loop;
    this.log = new KeyValueLog(loop, directory);
    this.initialStateHash = Transfer.computeInitialStateHash(networkId, address);
    Identity expected = new Identity(networkId, address);
    Identity stored = log.get(IDENTITY, Identity.class);
    if (stored == null) {
      log.put(IDENTITY, Identity.class, expected);
    } else if (!stored.equals(expected)) {
      log.close();
      throw new IllegalArgumentException(
          "the wallet store is for " + stored + ", expected " + expected);
    }
    committedHead = Objects.requireNonNullElse(log.get(HEAD, Head.class), new Head(0, 0, 0));
    confirmedSequence = committedHead.confirmedSequence;
    signedSequence = committedHead.signedSequence;
    latestSequence = committedHead.latestSequence;
    confirmedState = confirmedSequence == 0 ? null : getState(confirmedSequence).state();
    latestCredit = log.get(CREDIT, CreditRecord.class);
  }

  public long getConfirmedSequence() {
    return confirmedSequence;
  }

  public long getSignedSequence() {
    return signedSequence;
  }

  public long getLatestSequence() {
    return latestSequence;
  }

  public Hash getConfirmedHash() {
    return confirmedState == null
        ? initialStateHash
        : confirmedState.debit().terms().nextStateHash();
  }

  public Totals getConfirmedTotals() {
    return confirmedState == null ? Totals.ZERO : confirmedState.opening().totals();
  }

  public long getCreditSequence() {
    return latestCredit == null ? 0 : latestCredit.getCreditSequence();
  }

  /** Returns the totals of the latest credit. */
  public Totals getCreditTotals() {
    return latestCredit == null ? Totals.ZERO : latestCredit.credit().state().opening().totals();
  }

  public ChannelEvidence getEvidence() {
    return new ChannelEvidence(latestSequence == 0 ? null : getState(latestSequence), latestCredit);
  }

  /** Keeps each part of the verified {@code evidence} that is later than the stored one. */
  public void mergeEvidence(ChannelEvidence evidence) {
    StateRecord state = evidence.state();
    if (state != null && state.terms().sequence() > latestSequence) {
      putState(state);
    }
    CreditRecord credit = evidence.credit();
    if (credit != null && credit.getCreditSequence() > getCreditSequence()) {
      latestCredit = credit;
      log.put(CREDIT, CreditRecord.class, credit);
      new LatestReceipts(log).addCredit(credit);
    }
  }

  /** Returns the latest receipt from each other zone among the credits that were merged. */
  public List<Receipt> listReceipts(int zoneCount) {
    return new LatestReceipts(log).listReceipts(zoneCount);
  }

  /** Returns the state {@code sequence}, which must be confirmed or the latest. */
  public StateRecord getState(long sequence) {
    return Objects.requireNonNull(
        log.get(TrieKey.ofSequence(STATE_TABLE, sequence), StateRecord.class));
  }

  public void putState(StateRecord record) {
    long sequence = record.terms().sequence();
    log.put(TrieKey.ofSequence(STATE_TABLE, sequence), StateRecord.class, record);
    latestSequence = Math.max(latestSequence, sequence);
  }

  /** Indexes {@code state}, which is stored and is the successor of the confirmed state. */
  public void confirmState(StateEvidence state) {
    Transfer terms = state.debit().terms();
    Chain.Link link =
        new Chain.Link(
            terms.sender(), terms.sequence(), terms.priorStateHash(), terms.nextStateHash());
    link.requirePosition(confirmedSequence + 1, getConfirmedHash());
    if (!terms.reference().isEmpty()) {
      log.put(
          createKey("reference", terms.recipient(), terms.reference()),
          Long.class,
          terms.sequence());
    }
    RefundReference.parse(terms.reference())
        .ifPresent(
            refund ->
                log.put(
                    createKey("refunded", terms.recipient(), refund.paymentId()),
                    Int128.class,
                    getRefundedAmount(terms.recipient(), refund.paymentId()).add(terms.amount())));
    confirmedState = state;
    confirmedSequence = terms.sequence();
    signedSequence = Math.max(signedSequence, confirmedSequence);
  }

  /** Returns the sequence of the confirmed transfer to {@code recipient} with {@code reference}. */
  public @Nullable Long findPayment(Address recipient, String reference) {
    return log.get(createKey("reference", recipient, reference), Long.class);
  }

  /** Returns the sum of the confirmed refunds of {@code paymentId} to {@code payer}. */
  public Int128 getRefundedAmount(Address payer, Hash paymentId) {
    return Objects.requireNonNullElse(
        log.get(createKey("refunded", payer, paymentId), Int128.class), Int128.ZERO);
  }

  public Submission getSignedTransfer(long sequence) {
    return Objects.requireNonNull(
        log.get(TrieKey.ofSequence(SIGNED_TABLE, sequence), Submission.class));
  }

  public void appendSignedTransfer(Submission submission) {
    Ranges.require(
        "sequence", submission.terms().sequence(), signedSequence + 1, signedSequence + 1);
    log.put(TrieKey.ofSequence(SIGNED_TABLE, ++signedSequence), Submission.class, submission);
  }

  /** Forgets every transfer in flight, once none of them can be signed by the zone. */
  public void dropSignedTransfers() {
    signedSequence = confirmedSequence;
  }

  /**
   * Runs {@code callback} once every change so far is durable. The commit is a task of its own, so
   * it never separates the changes of one task.
   */
  public void commit(Runnable callback) {
    if (commitCallbacks.isEmpty()) {
      loop.execute(this::writeCommit);
    }
    commitCallbacks.add(callback);
  }

  @Override
  public void close() {
    log.close();
  }

  private void writeCommit() {
    Head head = new Head(confirmedSequence, signedSequence, latestSequence);
    if (!head.equals(committedHead)) {
      committedHead = head;
      log.put(HEAD, Head.class, head);
    }
    List<Runnable> callbacks = commitCallbacks;
    commitCallbacks = new ArrayList<>();
    log.commit(() -> callbacks.forEach(Runnable::run));
  }

  private static TrieKey createKey(String table, Address address, Object suffix) {
    return TrieKey.ofName(table + "/" + address.zone() + "/" + address.key() + "/" + suffix);
  }
}
