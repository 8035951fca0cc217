package io.nereid.watchtower.duty;

import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneDisputes;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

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
  private final IntFunction<BitSet> uncheckedExits;
  private final long samplePeriod;
  private final Map<Integer, BitSet> priorSamples = new HashMap<>();
  private long nextSampleHeight;

  /** {@code uncheckedExits} returns the indices of a sealed zone's exits that are not checked. */
  HoldDuty(DutyContext context, IntFunction<BitSet> uncheckedExits) {
    this.context = context;
    this.uncheckedExits = uncheckedExits;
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
        requestHolds(zone, uncheckedExits.apply(zone));
      }
    }
  }

  private void requestHolds(int zone, BitSet unchecked) {
    BitSet overdue = priorSamples.put(zone, unchecked);
    if (overdue != null && overdue.intersects(unchecked)) {
      overdue.and(unchecked);
      context.ledger().holdExits(zone, overdue);
    }
  }
}
