package io.nereid.client.wallet;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.WalletStore;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The transfers between the wallet's confirmed state and its last signature.
 *
 * <p>A reference is paid once because of one invariant: transfer n is signed only with transfers 1
 * to n - 1 known and indexed, and it names their hash. If another copy of the wallet has extended
 * the chain, the zone cannot sign transfer n, whatever this copy believes.
 */
final class Pipeline {
  /** The margin to the protocol's maximum covers clock drift and a change of leader. */
  private static final long LIFETIME_MILLIS = Transfer.MAX_LIFETIME_MILLIS * 2 / 3;

  private static final int MAX_WINDOW = 1_024;

  /** Receives the pipeline's events. */
  interface Listener {
    /** The transfers of {@code calls} were abandoned, and may be signed again. */
    void onRetry(List<PaymentCall> calls);

    void onProgress();
  }

  private final NetworkClient network;
  private final WalletStore store;
  private final ZoneClock clock;
  private final ReadCredentials owner;
  private final Listener listener;
  private final TransferSender sender;
  private final NavigableMap<Long, TrackedTransfer> tracked = new TreeMap<>();
  private final Map<Payment.Key, TrackedTransfer> unconfirmedByKey = new HashMap<>();
  private long foreignSequence;

  /** An abandonment voids every later signature, so the window shrinks then, and regrows. */
  private int window = MAX_WINDOW / 8;

  /** Resumes the transfers that were in flight. They are resolved, but never signed again. */
  Pipeline(
      NetworkClient network,
      WalletStore store,
      ZoneClock clock,
      ReadCredentials owner,
      Listener listener) {
    this.network = network;
    this.store = store;
    this.clock = clock;
    this.owner = owner;
    this.listener = listener;
    this.sender =
        new TransferSender(
            network.getLoop(), network.getZone(owner.channel().zone()), this::acceptOutcome);
    for (long sequence = store.getConfirmedSequence() + 1;
        sequence <= store.getSignedSequence();
        sequence++) {
      sender.add(track(store.getSignedTransfer(sequence)).submission);
    }
  }

  int getUnconfirmedCount() {
    return (int) (store.getSignedSequence() - store.getConfirmedSequence());
  }

  boolean isFull() {
    return getUnconfirmedCount() >= window;
  }

  /** Returns true if the chain is known to have states that the wallet has not indexed. */
  boolean isBehind() {
    return store.getLatestSequence() > store.getSignedSequence()
        || foreignSequence > store.getConfirmedSequence();
  }

  /** Records that the chain has reached {@code sequence}, with states that the wallet must read. */
  void observeSequence(long sequence) {
    foreignSequence = Math.max(foreignSequence, sequence);
  }

  /** Returns the totals after the last signed transfer, with every known credit absorbed. */
  Totals getSpendableTotals() {
    Totals last =
        getUnconfirmedCount() == 0
            ? store.getConfirmedTotals()
            : tracked.lastEntry().getValue().submission.opening().totals();
    Totals credits = store.getCreditTotals();
    return last.merge(new Totals(Int128.ZERO, credits.creditTotal(), credits.depositTotal()));
  }

  /** Returns the sum of the confirmed and unconfirmed refunds of {@code paymentId}. */
  Int128 sumRefunds(Address payer, Hash paymentId) {
    String prefix = RefundReference.PREFIX + paymentId;
    Int128 sum = store.getRefundedAmount(payer, paymentId);
    for (TrackedTransfer transfer : getUnconfirmed().values()) {
      if (transfer.terms().reference().startsWith(prefix)) {
        sum = sum.add(transfer.terms().amount());
      }
    }
    return sum;
  }

  /** Returns the signed transfer that has {@code key}, whether or not it is confirmed. */
  @Nullable TrackedTransfer findTransfer(Payment.Key key) {
    TrackedTransfer transfer = unconfirmedByKey.get(key);
    Long sequence = transfer == null ? store.findPayment(key.recipient(), key.reference()) : null;
    if (sequence != null && (transfer = tracked.get(sequence)) == null) {
      StateRecord record = store.getState(sequence);
      transfer =
          new TrackedTransfer(
              new Submission(record.state().debit().transfer(), record.state().opening()));
      transfer.record = record;
    }
    return transfer;
  }

  /** Makes {@code call} wait for {@code transfer}, which was signed for an earlier call. */
  void attach(PaymentCall call, TrackedTransfer transfer) {
    call.transfer = transfer;
    call.duplicate = true;
    transfer.calls.add(call);
    if (transfer.isSettled()) {
      reportRecord(transfer);
    } else if (tracked.putIfAbsent(transfer.getSequence(), transfer) == null) {
      sender.add(transfer.submission);
    }
  }

  /** Signs the next transfer for {@code call}. Store, then send. */
  void sign(PaymentCall call) {
    Payment payment = call.payment;
    StateOpening opening =
        new StateOpening(
            getSpendableTotals().addDebit(payment.amount()),
            Hash.generate(network.getLoop().getRandom()));
    Transfer terms =
        Transfer.create(
            network.getNetworkId(),
            owner.channel(),
            payment.recipient(),
            payment.amount(),
            store.getSignedSequence() + 1,
            getUnconfirmedCount() == 0
                ? store.getConfirmedHash()
                : tracked.lastEntry().getValue().terms().nextStateHash(),
            clock.getTimeMillis() + LIFETIME_MILLIS,
            payment.reference(),
            opening);
    Submission submission = new Submission(SignedTransfer.sign(terms, owner.key()), opening);
    store.appendSignedTransfer(submission);
    TrackedTransfer transfer = track(submission);
    transfer.calls.add(call);
    call.transfer = transfer;
    call.duplicate = false;
    store.commit(
        () -> {
          if (findTracked(submission) != null) {
            sender.add(submission);
          }
        });
  }

  /** Ends {@code call}'s wait for {@code transfer}, and returns what is known. */
  PaymentResult detach(PaymentCall call, TrackedTransfer transfer) {
    transfer.calls.remove(call);
    untrackIfUnused(transfer);
    return transfer.record == null
        ? PaymentResult.ofUnknown(call.payment, sender.getLastFailure())
        : PaymentResult.ofRecord(call.payment, transfer.record, call.duplicate);
  }

  /** Adopts a verified state from the zone's history, which another copy may have signed. */
  void acceptHistory(StateRecord record) {
    long sequence = record.terms().sequence();
    if (sequence <= store.getConfirmedSequence()) {
      return;
    }
    TrackedTransfer own = tracked.get(sequence);
    if (own != null && own.hasId(record.state().debit().transfer().id())) {
      acceptRecord(own, record);
      advance();
      return;
    }
    if (own != null) {
      abandonUnconfirmed(AbandonReason.CONFLICT);
    }
    store.putState(record);
    store.confirmState(record.state());
  }

  private void acceptOutcome(Submission submission, Outcome outcome) {
    TrackedTransfer transfer = findTracked(submission);
    if (transfer == null || transfer.isSettled()) {
      return;
    }
    switch (outcome) {
      case Outcome.Final(Receipt receipt) ->
          acceptDebit(transfer, receipt.debit(), StateRecord.Status.FINAL, receipt.credit());
      case Outcome.Pending(DebitEvidence debit) ->
          acceptDebit(transfer, debit, StateRecord.Status.PENDING, null);
      case Outcome.Withdrawal(DebitEvidence debit) ->
          acceptDebit(transfer, debit, StateRecord.Status.WITHDRAWAL, null);
      case Outcome.Reclaimed(DebitEvidence debit) ->
          acceptDebit(transfer, debit, StateRecord.Status.RECLAIMED, null);
      case Outcome.Delivered(DebitEvidence debit) ->
          acceptDebit(transfer, debit, StateRecord.Status.DELIVERED, null);
      case Outcome.Refused(RefusalReason reason, Inclusion inclusion) -> {
        clock.observeBlock(inclusion.header());
        markAbandoned(transfer, AbandonReason.fromRefusal(reason));
      }
      case Outcome.Conflict _ -> {
        observeSequence(transfer.getSequence());
        markAbandoned(transfer, AbandonReason.CONFLICT);
      }
      case Outcome.Failed(ApiError error) -> {
        if (error.zoneTime() != null) {
          clock.setTime(error.zoneTime());
        } else if (error.outcomeKnown()) {
          markAbandoned(transfer, AbandonReason.REJECTED);
        }
      }
    }
    advance();
  }

  private void acceptDebit(
      TrackedTransfer transfer,
      DebitEvidence debit,
      StateRecord.Status status,
      @Nullable Countersignature credit) {
    clock.observeBlock(debit.inclusion().header());
    acceptRecord(
        transfer,
        new StateRecord(new StateEvidence(debit, transfer.submission.opening()), status, credit));
  }

  /** Stores the state at once, so that a pending transfer does not delay later receipts. */
  private void acceptRecord(TrackedTransfer transfer, StateRecord record) {
    if (transfer.isSettled()
        || (transfer.record != null && transfer.record.status() == record.status())) {
      return;
    }
    transfer.record = record;
    store.putState(record);
    store.commit(() -> {});
    if (transfer.isSettled()) {
      sender.remove(transfer.submission);
      reportRecord(transfer);
    }
  }

  private void markAbandoned(TrackedTransfer transfer, AbandonReason reason) {
    if (transfer.record == null) {
      transfer.abandonReason = reason;
      sender.remove(transfer.submission);
    }
  }

  /** Applies the known outcomes in sequence order. */
  private void advance() {
    for (TrackedTransfer next; (next = tracked.get(store.getConfirmedSequence() + 1)) != null; ) {
      if (next.record != null) {
        store.confirmState(next.record.state());
        unconfirmedByKey.remove(next.getKey());
        untrackIfUnused(next);
        window = Math.min(MAX_WINDOW, window + 1);
      } else if (next.abandonReason != null) {
        abandonUnconfirmed(next.abandonReason);
      } else {
        break;
      }
    }
    listener.onProgress();
  }

  /** Abandons the first unconfirmed transfer, and with it every one that names its next state. */
  private void abandonUnconfirmed(AbandonReason reason) {
    boolean retriable = reason == AbandonReason.EXPIRED || reason == AbandonReason.CONFLICT;
    List<PaymentCall> retries = new ArrayList<>();
    for (TrackedTransfer transfer : getUnconfirmed().values()) {
      sender.remove(transfer.submission);
      boolean isFirst = transfer.getSequence() == store.getConfirmedSequence() + 1;
      for (PaymentCall call : transfer.calls) {
        call.transfer = null;
        if (isFirst && !retriable && !call.duplicate) {
          report(call, PaymentResult.ofAbandonment(call.payment, reason, null));
        } else {
          retries.add(call);
        }
      }
    }
    getUnconfirmed().clear();
    unconfirmedByKey.clear();
    store.dropSignedTransfers();
    store.commit(() -> {});
    window = Math.max(1, window / 2);
    listener.onRetry(retries);
  }

  private void reportRecord(TrackedTransfer transfer) {
    StateRecord record = Objects.requireNonNull(transfer.record);
    for (PaymentCall call : transfer.calls) {
      report(call, PaymentResult.ofRecord(call.payment, record, call.duplicate));
    }
    transfer.calls.clear();
    untrackIfUnused(transfer);
  }

  /** Store, then report: a caller never holds a receipt that the wallet could lose. */
  private void report(PaymentCall call, PaymentResult result) {
    call.decision = result;
    store.commit(() -> call.result.complete(result));
  }

  private TrackedTransfer track(Submission submission) {
    TrackedTransfer transfer = new TrackedTransfer(submission);
    tracked.put(transfer.getSequence(), transfer);
    unconfirmedByKey.put(transfer.getKey(), transfer);
    return transfer;
  }

  private void untrackIfUnused(TrackedTransfer transfer) {
    if (transfer.getSequence() <= store.getConfirmedSequence() && transfer.calls.isEmpty()) {
      tracked.remove(transfer.getSequence());
      sender.remove(transfer.submission);
    }
  }

  private @Nullable TrackedTransfer findTracked(Submission submission) {
    TrackedTransfer transfer = tracked.get(submission.terms().sequence());
    return transfer != null && transfer.hasId(submission.transfer().id()) ? transfer : null;
  }

  private NavigableMap<Long, TrackedTransfer> getUnconfirmed() {
    return tracked.tailMap(store.getConfirmedSequence(), false);
  }
}
