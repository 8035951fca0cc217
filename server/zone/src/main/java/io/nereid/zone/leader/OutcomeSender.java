package io.nereid.zone.leader;

import io.nereid.peer.api.PaymentTrace;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.Decision;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the requests that a batch decided, each as soon as its evidence may be released. */
final class OutcomeSender implements Link.CreditListener {
  /** A payment that was answered as pending. */
  private record LatePayment(long linkSequence, long arrivalNanos, @Nullable DebitEvidence debit) {}

  private record Waiter(
      Request request, ProvenBlock block, int entryIndex, long linkSequence, long commitNanos) {
    DebitEvidence getDebit() {
      return block.getStateEvidence(entryIndex).debit();
    }
  }

  private final EventLoop loop;
  private final ZoneMetrics metrics;
  private final ReleaseQueue releases;
  private final GrantGate grantGate;
  private final Clients clients;
  private final int zone;
  private final SlowPaymentLog slowPayments;
  private final Consumer<Request> onSequenceTaken;

  /** By peer zone, the cross-zone debits that await their countersignature, in link order. */
  private final List<Deque<Waiter>> waiters = new ArrayList<>();

  /** Likewise for those whose timeout has passed; at most each link's pending transfers. */
  private final List<Deque<LatePayment>> latePayments = new ArrayList<>();

  private int lateDebitCount;

  OutcomeSender(
      ZoneContext context,
      EventLoop loop,
      ReleaseQueue releases,
      GrantGate grantGate,
      Consumer<Request> onSequenceTaken) {
    this.loop = loop;
    this.metrics = context.metrics();
    this.releases = releases;
    this.grantGate = grantGate;
    this.clients = context.clients();
    this.zone = context.getZone();
    this.slowPayments = new SlowPaymentLog(loop);
    this.onSequenceTaken = onSequenceTaken;
    for (int peer = 0; peer < context.getZoneCount(); peer++) {
      waiters.add(new ArrayDeque<>());
      latePayments.add(new ArrayDeque<>());
    }
    loop.scheduleRepeating(
        ZoneLimits.FINALITY_TIMEOUT.dividedBy(8), () -> waiters.forEach(this::expireWaiters));
  }

  /** Handles {@code decision}; {@code block} is the batch's last, if it has one. */
  void onDecision(Request request, Decision decision, @Nullable ProvenBlock block) {
    switch (decision) {
      case Decision.Recorded(int entryIndex) ->
          onRecorded(request, Objects.requireNonNull(block), entryIndex);
      case Decision.Skipped.SEQUENCE_TAKEN -> onSequenceTaken.accept(request);
      case Decision.Skipped.UNKNOWN_CHANNEL -> request.failUnknownChannel(false);
      case Decision.Skipped.UNKNOWN_PRIOR_STATE -> request.failUnknownPriorState();
      case Decision.Skipped.GRANT_ABSENT -> {
        if (!grantGate.tryReject(request)) {
          throw new IllegalStateException("an absent grant is logged: " + request.terms());
        }
      }
      case Decision.Skipped.INCOMPLETE_SPLIT -> request.fail(SplitCollector.INCOMPLETE);
      case Decision.Skipped.REFUSAL_TABLE_FULL -> request.fail(Admission.OVERLOADED);
    }
  }

  /** Ends the release stage of the traces of one batch. */
  void onReleased(List<Request> requests) {
    long nowNanos = loop.nanoTime();
    requests.forEach(request -> request.releasedNanos = nowNanos);
  }

  /**
   * Completes receipts. The header's signature is verified before it enters the log; the wallet
   * verifies it too, so its receipt need not wait for that.
   */
  @Override
  public void onCredits(CreditSegment segment, MerkleTree tree) {
    completeLatePayments(segment, tree);
    Deque<Waiter> queue = waiters.get(segment.getRecipientZone());
    while (!queue.isEmpty() && queue.getFirst().linkSequence <= segment.getLastLinkSequence()) {
      Waiter waiter = queue.remove();
      int offset = (int) (waiter.linkSequence - segment.firstLinkSequence());
      if (offset >= 0
          && segment
              .credits()
              .get(offset)
              .transferId()
              .equals(waiter.request.submission.transfer().id())) {
        send(
            waiter.request,
            new Outcome.Final(
                new Receipt(waiter.getDebit(), segment.getCountersignature(tree, offset))));
      } else {
        releases.runWhenReleased(
            () -> send(waiter.request, new Outcome.Pending(waiter.getDebit())));
      }
    }
  }

  @Override
  public void onCreditsRejected() {
    clients.onCreditsRejected(zone);
  }

  private void completeLatePayments(CreditSegment segment, MerkleTree tree) {
    Deque<LatePayment> queue = latePayments.get(segment.getRecipientZone());
    while (!queue.isEmpty() && queue.getFirst().linkSequence <= segment.getLastLinkSequence()) {
      LatePayment payment = queue.remove();
      metrics.lateCount++;
      metrics.recordFinal(loop.nanoTime() - payment.arrivalNanos);
      DebitEvidence debit = payment.debit;
      if (debit != null) {
        lateDebitCount--;
        int offset = (int) (payment.linkSequence - segment.firstLinkSequence());
        if (offset >= 0
            && segment.credits().get(offset).transferId().equals(debit.transfer().id())) {
          clients.onLateReceipt(
              zone, new Receipt(debit, segment.getCountersignature(tree, offset)));
        }
      }
    }
  }

  private void onRecorded(Request request, ProvenBlock block, int entryIndex) {
    Transfer terms = request.terms();
    if (block.getEntry(entryIndex) instanceof Entry.Refusal refusal) {
      releases.runWhenReleased(
          () ->
              send(request, new Outcome.Refused(refusal.reason(), block.getInclusion(entryIndex))));
    } else if (terms.isSameZone() || terms.isWithdrawal()) {
      releases.runWhenReleased(
          () ->
              send(
                  request,
                  Outcome.fromRecord(
                      request.submission.transfer().id(), block.getStateRecord(entryIndex))));
    } else {
      long linkSequence = ((Entry.Debit) block.getEntry(entryIndex)).linkSequence();
      waiters
          .get(terms.recipient().zone())
          .add(new Waiter(request, block, entryIndex, linkSequence, loop.nanoTime()));
    }
  }

  private void expireWaiters(Deque<Waiter> queue) {
    while (!queue.isEmpty()
        && loop.nanoTime() - queue.getFirst().commitNanos > ZoneLimits.FINALITY_TIMEOUT.toNanos()
        && queue.getFirst().block.getHeader().height() <= releases.getReleasedHeight()) {
      Waiter waiter = queue.remove();
      DebitEvidence debit = waiter.getDebit();
      boolean keepsDebit = lateDebitCount < ZoneLimits.MAX_LATE_DEBITS;
      lateDebitCount += keepsDebit ? 1 : 0;
      latePayments
          .get(debit.terms().recipient().zone())
          .add(
              new LatePayment(
                  waiter.linkSequence, waiter.request.arrivalNanos, keepsDebit ? debit : null));
      send(waiter.request, new Outcome.Pending(debit));
    }
  }

  private void send(Request request, Outcome outcome) {
    long nowNanos = loop.nanoTime();
    PaymentTrace trace = request.createTrace(nowNanos);
    slowPayments.recordPayment(request.submission.transfer(), trace);
    request.setTrace(trace);
    if (outcome instanceof Outcome.Final) {
      metrics.recordFinal(nowNanos - request.arrivalNanos);
    } else if (outcome instanceof Outcome.Refused refused) {
      metrics.refusedCountByReason.merge(refused.reason(), 1L, Long::sum);
    }

    request.succeed(outcome);
  }
}
