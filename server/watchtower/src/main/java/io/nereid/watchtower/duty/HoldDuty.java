package io.nereid.watchtower.duty;

import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneDisputes;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Asks the ledger to hold the exits that have waited for a while to be checked, so that slow reads
 * of history delay a payout of the fallback instead of letting a stale exit collect it.
 */
final class HoldDuty {
  /** The ledger accepts a request in the second half of a window, so some of these can be lost. */
  private static final int SAMPLES_PER_WINDOW = 8;

  /** A check without a backlog ends within this many steps of the schedule. */
  private static final int MIN_SAMPLE_STEPS = 5;

  private final DutyContext context;
  private final ExitDuty exits;
  private final ReceiptDuty receipts;
  private final long samplePeriod;
  private final Map<Integer, BitSet> priorSamples = new HashMap<>();
  private long nextSampleHeight;
  private boolean isAwaitingUpdate;

  /** Whether the update that the previous sample requested has arrived. */
  private boolean isUpdatedSinceSample;

  HoldDuty(DutyContext context, ExitDuty exits, ReceiptDuty receipts) {
    this.context = context;
    this.exits = exits;
    this.receipts = receipts;
    this.samplePeriod =
        Math.max(
            context.genesis().challengeWindow() / SAMPLES_PER_WINDOW,
            MIN_SAMPLE_STEPS * context.schedule().getStepBlocks());
  }

  void checkDue() {
    LedgerHead head = context.getLedgerHead();
    if (head.getHeight() < nextSampleHeight) {
      return;
    }
    nextSampleHeight = head.getHeight() + samplePeriod;
    for (int zone = 0; head.hasZone(zone); zone++) {
      ZoneDisputes disputes = head.getDisputes(zone);
      if (head.isSealed(zone) && disputes.approvedExitCount() < disputes.exitCount()) {
        requestHolds(
            zone, zone == context.zone() ? sampleOwnExits() : receipts.findUnchecked(zone));
      }
    }
  }

  /**
   * The acceptor copies blocks after the seal too, so each sample requests an update. One that
   * arrives after the next sample is as old as its request, so history is then still behind.
   */
  private BitSet sampleOwnExits() {
    boolean isHistoryBehind = !isUpdatedSinceSample || !context.archive().getStatus().sealed();
    isUpdatedSinceSample = false;
    if (!isAwaitingUpdate) {
      isAwaitingUpdate = true;
      long deadlineHeight = nextSampleHeight;
      context
          .archive()
          .awaitUpdate(
              () -> {
                isAwaitingUpdate = false;
                isUpdatedSinceSample = nextSampleHeight == deadlineHeight;
              });
    }
    return exits.findUnchecked(isHistoryBehind);
  }

  private void requestHolds(int zone, BitSet unchecked) {
    BitSet overdue = Objects.requireNonNullElseGet(priorSamples.put(zone, unchecked), BitSet::new);
    overdue.and(unchecked);
    // A finished scan is reported too, since it voids the requests of a peer that cannot finish.
    int checkedCount = receipts.getCheckedCount(zone);
    if (!overdue.isEmpty() || checkedCount > 0) {
      context.ledger().holdExits(zone, context.zone(), checkedCount, overdue);
    }
  }
}
