package io.nereid.client.wallet;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.WalletStore;
import io.nereid.client.submit.OutcomeListener;
import io.nereid.client.submit.Submitter;
import io.nereid.client.submit.SubmitterObserver;
import io.nereid.client.submit.SubmitterOptions;
import io.nereid.client.wallet.PaymentCall.CancellationState;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Cancellation;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.SplitMember;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The transfers that open calls wait for. One whose last call ends becomes an orphan: no other
 * payment sends it, and the next transfer competes for its sequence.
 *
 * <p>A reference is paid once because of one invariant: transfer n is signed only if states 1 to n
 * - 1 lack the reference, and it names their hash. If an orphan or another copy of the wallet has
 * extended the chain, the zone cannot sign transfer n, whatever this copy believes.
 */
final class Pipeline {
  /** The margin to the protocol's maximum covers clock drift and a change of leader. */
  private static final long LIFETIME_MILLIS = Transfer.MAX_LIFETIME_MILLIS * 2 / 3;

  private static final int MAX_WINDOW = 1_024;

  /** Receives the pipeline's events. */
  interface Listener {
    /** The transfers of {@code calls} were abandoned or orphaned, and may be signed again. */
    void onRetry(List<PaymentCall> calls);

    /** The zone will never sign the latest transfer of {@code call}. */
    void onRefusal(PaymentCall call, AbandonReason reason);

    /** The zone has signed the channel's first transfer, which this wallet made. */
    void onFirstPayment();

    void onProgress();
  }

  private final NetworkClient network;
  private final WalletStore store;
  private final ZoneClock clock;
  private final ReadCredentials owner;
  private final TransferSigner signer;
  private final Listener listener;
  private final Submitter submitter;
  private final NavigableMap<Long, TrackedTransfer> unconfirmed = new TreeMap<>();

  /** The unconfirmed transfers, and the pending ones that have calls. */
  private final Map<Payment.Key, TrackedTransfer> trackedByKey = new HashMap<>();

  private long conflictSequence;

  /** The zone refuses a transfer that expires earlier, since some copy has cancelled those. */
  private long minExpiry;

  /** An abandonment voids every later signature, so the window shrinks then, and regrows. */
  private int window = MAX_WINDOW / 8;

  Pipeline(
      NetworkClient network,
      WalletStore store,
      ZoneClock clock,
      ReadCredentials owner,
      TransferSigner signer,
      Listener listener) {
    this.network = network;
    this.store = store;
    this.clock = clock;
    this.owner = owner;
    this.signer = signer;
    this.listener = listener;
    SubmitterObserver clockCorrector =
        new SubmitterObserver() {
          @Override
          public void onOutcome(String url, Submission submission, Outcome outcome) {
            if (outcome instanceof Outcome.Failed failed && failed.error().zoneTime() != null) {
              clock.setTime(failed.error().zoneTime());
            }
          }
        };
    this.submitter =
        new Submitter(network, network.getHttpClient(), SubmitterOptions.DEFAULT, clockCorrector);
  }

  int getUnconfirmedCount() {
    return unconfirmed.size();
  }

  boolean isFull() {
    return unconfirmed.size() >= window;
  }

  long getMinExpiry() {
    return minExpiry;
  }

  String getLastFailure() {
    return submitter.getLastFailure(owner.channel().zone());
  }

  /** Builds on the latest stored state. Returns false if the zone is known to have a later one. */
  boolean catchUp() {
    if (store.getLatestSequence() > store.getSignedSequence()) {
      orphanAll();
      store.confirmLatestState();
      store.getZoneTime().recordForeignState(store.getLatestSequence());
    }
    return !isBehind();
  }

  /** Returns whether a conflict has shown a state that the store lacks. */
  boolean isBehind() {
    return conflictSequence > store.getLatestSequence();
  }

  void orphanAll() {
    if (!unconfirmed.isEmpty()) {
      removeTransfersFrom(unconfirmed.firstKey(), true);
    }
  }

  /** Returns the totals after the last signed transfer, with every known credit absorbed. */
  Totals getSpendableTotals() {
    Totals last =
        unconfirmed.isEmpty()
            ? store.getConfirmedTotals()
            : unconfirmed.lastEntry().getValue().submission.opening().totals();
    Totals credits = store.getCreditTotals();
    return last.merge(new Totals(Int128.ZERO, credits.creditTotal(), credits.depositTotal()));
  }

  /** Returns the sum of the stored and the unanswered refunds of {@code paymentId}. */
  Int128 sumRefunds(Address payer, Hash paymentId) {
    String prefix = RefundReference.PREFIX + paymentId;
    Int128 sum = store.getIndex().getRefundedAmount(payer, paymentId);
    for (Transfer terms : listUnanswered()) {
      if (terms.reference().startsWith(prefix) && store.findState(terms.sequence()) == null) {
        sum = sum.add(terms.amount());
      }
    }
    return sum;
  }

  /** Returns the transfers in flight that the zone is not known to have signed. */
  List<Transfer> listUnanswered() {
    return unconfirmed.values().stream()
        .filter(transfer -> transfer.record == null)
        .map(TrackedTransfer::terms)
        .toList();
  }

  /** Returns the transfer with {@code key} that is in flight or in the chain. */
  @Nullable TrackedTransfer findTransfer(Payment.Key key) {
    TrackedTransfer transfer = trackedByKey.get(key);
    StateRecord record =
        transfer == null ? store.getIndex().findPayment(key.recipient(), key.reference()) : null;
    return record == null ? transfer : TrackedTransfer.fromRecord(record);
  }

  /** Makes {@code call} wait for {@code transfer}, a result of {@link #findTransfer}. */
  void attach(PaymentCall call, TrackedTransfer transfer) {
    call.transfer = transfer;
    transfer.calls.add(call);
    if (transfer.isSettled()) {
      reportRecord(transfer);
    } else if (transfer.record != null && transfer.calls.size() == 1) {
      // The zone has signed it already, so a submission only asks for the receipt.
      trackedByKey.put(transfer.key, transfer);
      send(transfer);
    }
  }

  /** Signs the next transfer for {@code call}, or all members of its split. Store, then send. */
  void sign(PaymentCall call) {
    Payment payment = call.payment;
    StateOpening opening =
        new StateOpening(
            getSpendableTotals().addDebit(payment.amount()),
            Objects.requireNonNullElseGet(
                call.terms.options().salt(), () -> Hash.generate(network.getLoop().getRandom())));
    Transfer terms =
        Transfer.create(
            network.getNetworkId(),
            owner.channel(),
            payment.recipient(),
            payment.amount(),
            store.getSignedSequence() + 1,
            getLastStateHash(),
            Math.min(
                Math.max(clock.getTimeMillis() + LIFETIME_MILLIS, minExpiry),
                call.terms.maxExpiry()),
            call.terms.signedReference(),
            opening);
    if (terms.sequence() == 1) {
      store.getZoneSearch().markFirstTransferSigned();
    }
    Split split = payment.toSplit(terms.reference());
    List<Submission> submissions =
        split == null
            ? List.of(signer.signTransfer(terms, opening))
            : signer.signSplit(split, terms, getSpendableTotals(), network.getLoop().getRandom());
    for (Submission submission : submissions) {
      append(call, new TrackedTransfer(submission));
    }
  }

  /**
   * Sends an orphan of the repeated {@code call} again if it extends the pipeline, so that the zone
   * decides it now rather than its expiry later. Returns false if there is none.
   */
  boolean resumeOrphan(PaymentCall call) {
    Hash lastHash = getLastStateHash();
    Optional<Submission> orphan =
        store
            .getOrphans()
            .take(
                terms ->
                    terms.priorStateHash().equals(lastHash)
                        && terms.expiresAt() <= call.terms.maxExpiry()
                        && Payment.fromTransfer(terms).toKey().equals(call.key)
                        && call.payment.hasTerms(terms));
    orphan.ifPresent(submission -> append(call, TrackedTransfer.fromOrphan(submission)));
    // A split's members become orphans together, and leave together unless the zone signs them.
    for (int index = 1;
        orphan.isPresent() && index < call.payment.listRecipients().size();
        index++) {
      Hash priorHash = getLastStateHash();
      append(
          call,
          TrackedTransfer.fromOrphan(
              store
                  .getOrphans()
                  .take(terms -> terms.priorStateHash().equals(priorHash))
                  .orElseThrow()));
    }
    return orphan.isPresent();
  }

  /**
   * Completes once the zone has answered each later member in flight from {@code from} to {@code
   * to}.
   */
  CompletableFuture<Void> waitForMembers(long from, long to) {
    return Futures.joinAll(
        unconfirmed.subMap(from, true, to, true).values().stream()
            .map(transfer -> transfer.answer)
            .filter(Objects::nonNull)
            .toList());
  }

  /**
   * Asks the zone to decide the orphans and a lost store's transfers now, for as long as {@code
   * call} is open. No transfer may be unconfirmed.
   */
  void cancelEarlierTransfers(PaymentCall call) {
    call.cancellation = CancellationState.SENT;
    Submitter.Handle handle =
        submitCancellation(
            store.getOrphans().getMaxExpiry(),
            ChronoUnit.FOREVER.getDuration(),
            outcome ->
                call.cancellation =
                    isConflict(outcome) ? CancellationState.NONE : CancellationState.ANSWERED);
    var unused = call.result.whenComplete((ignored, failure) -> handle.cancel());
  }

  /**
   * Asks the zone to confirm that the transfers which expired before {@code zoneTime} are void. A
   * view shows that only 10 s later. It affects no valid transfer, and never fails.
   */
  CompletableFuture<Void> cancelExpiredTransfers(long zoneTime, Duration timeout) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    if (unconfirmed.isEmpty() && catchUp()) {
      submitCancellation(zoneTime - 1, timeout, unused -> store.commit(() -> done.complete(null)));
    } else {
      done.complete(null);
    }
    return done;
  }

  private Submitter.Handle submitCancellation(
      long expiresAt, Duration timeout, Consumer<Outcome> onOutcome) {
    StateOpening opening = Cancellation.createOpening(Hash.generate(network.getLoop().getRandom()));
    Transfer terms =
        Transfer.create(
            network.getNetworkId(),
            owner.channel(),
            Address.ofLedgerAccount(owner.channel().key()),
            1,
            store.getConfirmedSequence() + 1,
            store.getConfirmedHash(),
            expiresAt,
            "",
            opening);
    return submitter.submit(
        signer.signTransfer(terms, opening),
        timeout,
        outcome -> {
          if (isConflict(outcome)) {
            conflictSequence = Math.max(conflictSequence, terms.sequence());
          } else if (outcome instanceof Outcome.Refused refused
              && refused.reason() == RefusalReason.EXPIRED) {
            minExpiry = Math.max(minExpiry, terms.expiresAt() + 1);
            store.getOrphans().removeCancelled(terms);
            store.commit(() -> {});
          }
          onOutcome.accept(outcome);
          listener.onProgress();
        });
  }

  private Hash getLastStateHash() {
    return unconfirmed.isEmpty()
        ? store.getConfirmedHash()
        : unconfirmed.lastEntry().getValue().terms().nextStateHash();
  }

  /** A call waits only for its split's first member, which decides the debit of all. */
  private void append(PaymentCall call, TrackedTransfer transfer) {

    store.appendSignedTransfer(transfer.submission);
    unconfirmed.put(transfer.getSequence(), transfer);
    trackedByKey.put(transfer.key, transfer);
    if (!transfer.isLaterMember()) {
      transfer.calls.add(call);
      call.transfer = transfer;
      call.transferIds.add(transfer.submission.transfer().id());
    }
    store.commit(
        () -> {
          if (isUnconfirmed(transfer)) {
            send(transfer);
          }
        });
  }

  /**
   * Ends the wait of {@code call} for {@code transfer}, and its submission if no other call waits.
   */
  void detach(PaymentCall call, TrackedTransfer transfer) {
    call.transfer = null;
    transfer.calls.remove(call);
    if (!transfer.calls.isEmpty()) {
      return;
    }
    if (transfer.record == null) {
      removeTransfersFrom(transfer.getSequence(), true);
    } else {
      transfer.stopSending();
      untrackIfUnused(transfer);
    }
  }

  /** Store, then report: a caller never holds a receipt that the wallet could lose. */
  void report(PaymentCall call, PaymentResult result) {
    call.decision = result;
    store.commit(() -> call.complete(result));
  }

  private void send(TrackedTransfer transfer) {
    transfer.handle =
        submitter.submit(
            transfer.submission,
            ChronoUnit.FOREVER.getDuration(),
            new OutcomeListener() {
              @Override
              public void onOutcome(Outcome outcome) {
                acceptOutcome(transfer, outcome);
              }

              @Override
              public void onPending(Outcome.Pending pending) {
                acceptOutcome(transfer, pending);
              }
            });
  }

  private void acceptOutcome(TrackedTransfer transfer, Outcome outcome) {
    if (outcome instanceof Outcome.Final paid) {
      acceptDebit(
          transfer, paid.receipt().debit(), StateRecord.Status.FINAL, paid.receipt().credit());
    } else if (outcome instanceof Outcome.Pending pending) {
      acceptDebit(transfer, pending.debit(), StateRecord.Status.PENDING, null);
    } else if (outcome instanceof Outcome.Withdrawal withdrawal) {
      acceptDebit(transfer, withdrawal.debit(), StateRecord.Status.WITHDRAWAL, null);
    } else if (outcome instanceof Outcome.Reclaimed reclaimed) {
      acceptDebit(transfer, reclaimed.debit(), StateRecord.Status.RECLAIMED, null);
    } else if (outcome instanceof Outcome.Delivered delivered) {
      acceptDebit(transfer, delivered.debit(), StateRecord.Status.DELIVERED, null);
    } else if (outcome instanceof Outcome.Refused refused) {
      BlockHeader header = refused.inclusion().header();
      clock.observeBlock(header);
      if (refused.reason() == RefusalReason.EXPIRED
          && header.time() <= transfer.terms().expiresAt()) {
        // Another copy has cancelled it, with an expiry that the zone accepted by that time.
        minExpiry = Math.max(minExpiry, header.time() + Transfer.MAX_LIFETIME_MILLIS + 1);
      }
      transfer.abandonReason = AbandonReason.fromRefusal(refused.reason());
    } else if (isConflict(outcome)) {
      if (isUnconfirmed(transfer)) {
        conflictSequence = Math.max(conflictSequence, transfer.getSequence());
      }
      transfer.abandonReason = AbandonReason.CONFLICT;
    } else if (outcome instanceof Outcome.Failed) {
      transfer.abandonReason = AbandonReason.REJECTED;
      rejectFirstMember(transfer);
    } else {
      throw new AssertionError("no handler for " + outcome.getClass());
    }
    advance();
  }

  /** Without {@code rejected}, the zone would answer its split's first member with errors alone. */
  private void rejectFirstMember(TrackedTransfer rejected) {
    SplitMember member = rejected.terms().split();
    TrackedTransfer first =
        member == null || !isUnconfirmed(rejected)
            ? null
            : unconfirmed.get(rejected.getSequence() - member.index());
    if (first != null && first.abandonReason == null) {
      first.abandonReason = AbandonReason.REJECTED;
    }
  }

  /**
   * A device is told of no winner. An ended grant shows nothing about the reference either, so in
   * both cases the wallet must read the channel before it decides.
   */
  private static boolean isConflict(Outcome outcome) {
    return outcome instanceof Outcome.Conflict
        || (outcome instanceof Outcome.Failed failed
            && (failed.error().code() == ErrorCode.SEQUENCE_TAKEN
                || failed.error().code() == ErrorCode.GRANT_ENDED));
  }

  /** Stores the state at once, so that a pending transfer does not delay later receipts. */
  private void acceptDebit(
      TrackedTransfer transfer,
      DebitEvidence debit,
      StateRecord.Status status,
      @Nullable Countersignature credit) {
    clock.observeBlock(debit.inclusion().header());
    StateRecord record =
        new StateRecord(new StateEvidence(debit, transfer.submission.opening()), status, credit);
    transfer.record = record;
    store.putState(record);
    store.markFirstPayment(record);
    store.commit(() -> {});
    if (transfer.isSettled()) {
      reportRecord(transfer);
    } else if (transfer.calls.isEmpty()) {
      transfer.stopSending();
    }
    transfer.completeAnswer();
  }

  /** Applies the known outcomes in sequence order. */
  private void advance() {
    while (!unconfirmed.isEmpty()) {
      TrackedTransfer next = unconfirmed.firstEntry().getValue();
      if (next.record != null) {
        store.confirmState(next.record.state());
        // It took the sequence that any transfer of a lost store depends on, unless that store
        // signed it too.
        if (!next.wasOrphan()) {
          store.getOrphans().excludeLostTransfers();
        }
        if (next.getSequence() == 1) {
          listener.onFirstPayment();
        }
        unconfirmed.remove(next.getSequence());
        untrackIfUnused(next);
        window = Math.min(MAX_WINDOW, window + 1);
      } else if (next.abandonReason != null) {
        abandonTransfer(next, next.abandonReason);
      } else {
        break;
      }
    }
    listener.onProgress();
  }

  /** Abandons the first unconfirmed transfer, and with it every one that names its next state. */
  private void abandonTransfer(TrackedTransfer first, AbandonReason reason) {
    boolean isRetriable = reason == AbandonReason.EXPIRED || reason == AbandonReason.CONFLICT;
    if (reason == AbandonReason.CHANNEL_EXITING) {
      // The key may have moved and paid, so the queue searches before it abandons the payment.
      store.markExiting();
      isRetriable = true;
    }
    List<PaymentCall> refused = isRetriable ? List.of() : List.copyOf(first.calls);
    first.calls.removeAll(refused);

    removeTransfersFrom(first.getSequence(), false);
    for (PaymentCall call : refused) {
      call.transfer = null;
      listener.onRefusal(call, reason);
    }
  }

  /** Returns the calls to the queue. With {@code mayBeSigned}, sent transfers become orphans. */
  private void removeTransfersFrom(long sequence, boolean mayBeSigned) {
    NavigableMap<Long, TrackedTransfer> tail = unconfirmed.tailMap(sequence, true);
    List<TrackedTransfer> removed = List.copyOf(tail.values());
    tail.clear();
    removed.forEach(TrackedTransfer::stopSending);
    List<PaymentCall> retries = new ArrayList<>();
    List<Submission> orphaned = new ArrayList<>();
    boolean isLive = mayBeSigned;
    for (TrackedTransfer transfer : removed) {
      isLive &= transfer.mayBeSent() || transfer.isLaterMember();
      if (isLive) {
        orphaned.add(transfer.submission);
      } else {
        store.getOrphans().removeSuccessorsOf(transfer.terms());
      }
      trackedByKey.remove(transfer.key);
      transfer.calls.forEach(call -> call.transfer = null);
      retries.addAll(transfer.calls);
    }
    store.addOrphans(orphaned);
    if (mayBeSigned) {
      clock.invalidate();
    }
    store.dropSignedTransfersFrom(sequence);
    store.commit(() -> {});
    window = Math.max(1, window / 2);
    listener.onRetry(retries);
    removed.forEach(TrackedTransfer::completeAnswer);
  }

  private void reportRecord(TrackedTransfer transfer) {
    StateRecord record = Objects.requireNonNull(transfer.record);
    transfer.calls.forEach(call -> report(call, call.createResult(record)));
    transfer.calls.clear();
    untrackIfUnused(transfer);
  }

  private void untrackIfUnused(TrackedTransfer transfer) {
    if (transfer.calls.isEmpty() && !isUnconfirmed(transfer)) {
      trackedByKey.remove(transfer.key, transfer);
    }
  }

  private boolean isUnconfirmed(TrackedTransfer transfer) {
    return unconfirmed.get(transfer.getSequence()) == transfer;
  }
}
