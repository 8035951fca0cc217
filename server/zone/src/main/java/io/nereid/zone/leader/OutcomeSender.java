package io.nereid.zone.leader;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.state.Decision;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the requests that a batch decided, each as soon as its evidence may be released. */
final class OutcomeSender {
  /** A debit that has no countersignature this long after its commit is answered as pending. */
  private static final Duration FINALITY_TIMEOUT = Duration.ofSeconds(2);

  private record Waiter(
      Request request, ProvenBlock block, int entryIndex, long linkSequence, long commitNanos) {
    DebitEvidence getDebit() {
      return block.getStateEvidence(entryIndex).debit();
    }
  }

  private final EventLoop loop;
  private final ZoneMetrics metrics;
  private final ReleaseQueue releases;
  private final Consumer<Request> onSequenceTaken;

  /** By peer zone, the cross-zone debits that await their countersignature, in link order. */
  private final List<Deque<Waiter>> waiters = new ArrayList<>();

  OutcomeSender(
      ZoneContext context,
      EventLoop loop,
      ReleaseQueue releases,
      Consumer<Request> onSequenceTaken) {
    this.loop = loop;
    this.metrics = context.metrics();
    this.releases = releases;
    this.onSequenceTaken = onSequenceTaken;
    for (int peer = 0; peer < context.getZoneCount(); peer++) {
      waiters.add(new ArrayDeque<>());
    }
    loop.scheduleRepeating(
        FINALITY_TIMEOUT.dividedBy(8), () -> waiters.forEach(this::expireWaiters));
  }

  /** Handles {@code decision}; {@code block} is the batch's last, if it has one. */
  void onDecision(Request request, Decision decision, @Nullable ProvenBlock block) {
    switch (decision) {
      case Decision.Recorded(int entryIndex) ->
          onRecorded(request, Objects.requireNonNull(block), entryIndex);
      case Decision.Skipped.SEQUENCE_TAKEN -> onSequenceTaken.accept(request);
      case Decision.Skipped.UNKNOWN_CHANNEL -> request.failUnknownChannel();
      case Decision.Skipped.UNKNOWN_PRIOR_STATE -> request.failUnknownPriorState();
      case Decision.Skipped.REFUSAL_TABLE_FULL -> request.fail(Admission.OVERLOADED);
    }
  }

  /**
   * Completes receipts. The header's signature is verified before it enters the log; the wallet
   * verifies it too, so its receipt need not wait for that.
   */
  void onCredits(CreditSegment segment, MerkleTree tree) {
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
        && loop.nanoTime() - queue.getFirst().commitNanos > FINALITY_TIMEOUT.toNanos()
        && queue.getFirst().block.getHeader().height() <= releases.getReleasedHeight()) {
      Waiter waiter = queue.remove();
      send(waiter.request, new Outcome.Pending(waiter.getDebit()));
    }
  }

  private void send(Request request, Outcome outcome) {
    if (outcome instanceof Outcome.Final) {
      metrics.finalCount++;
      metrics.paymentTime.accept(loop.nanoTime() - request.arrivalNanos);
    } else if (outcome instanceof Outcome.Refused refused) {
      metrics.refusedCountByReason.merge(refused.reason(), 1L, Long::sum);
    }
    request.succeed(outcome);
  }
}
