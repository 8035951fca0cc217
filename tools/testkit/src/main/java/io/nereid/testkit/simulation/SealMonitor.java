package io.nereid.testkit.simulation;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * P4: a seal is permanent, so a zone that had the time to answer the ledger must not get one. Every
 * other check accepts a sealed zone whose owners exit.
 */
final class SealMonitor {
  /** A countdown that overlaps this much time without a fault must be answered. */
  private static final Duration RECOVERY_BOUND = Duration.ofMillis(2_900);

  static final Duration PERIOD = Duration.ofMillis(50);

  private final RunContext context;
  private final int zone;
  private final IntPredicate hasFault;
  private long countdownStart;
  private Duration faultFreeTime = Duration.ZERO;
  private Duration maxFaultFreeTime = Duration.ZERO;

  /** {@code hasFault} returns whether anything may keep {@code zone} from answering now. */
  SealMonitor(RunContext context, int zone, IntPredicate hasFault) {
    this.context = context;
    this.zone = zone;
    this.hasFault = hasFault;
  }

  void start() {
    context.schedule(PERIOD, this::sampleLedger);
  }

  private void sampleLedger() {
    if (!context.getLedgerHost().isRunning()) {
      faultFreeTime = Duration.ZERO;
    } else if (readGauge("sealed") == 1) {
      checkSeal();
      return;
    } else {
      updateCountdown();
    }
    context.schedule(PERIOD, this::sampleLedger);
  }

  private void updateCountdown() {
    long age = readGauge("unacknowledged_blocks");
    long start = context.getLedgerHost().getMetrics().getValue("nereid_ledger_height") - age;
    if (start != countdownStart) {
      countdownStart = start;
      faultFreeTime = Duration.ZERO;
      maxFaultFreeTime = Duration.ZERO;
    }
    faultFreeTime = hasFault.test(zone) ? Duration.ZERO : faultFreeTime.plus(PERIOD);
    maxFaultFreeTime = Collections.max(List.of(maxFaultFreeTime, faultFreeTime));
  }

  private void checkSeal() {
    context.traceEvent("zone " + zone + " is sealed");
    if (maxFaultFreeTime.compareTo(RECOVERY_BOUND) >= 0) {
      context.reportViolation(
          "P4",
          "NoAvoidableSeal",
          "zone %d was sealed, although its countdown from block %d had %d ms without a fault"
              .formatted(zone, countdownStart, maxFaultFreeTime.toMillis()));
    }
  }

  private long readGauge(String name) {
    return context
        .getLedgerHost()
        .getMetrics()
        .getValue("nereid_ledger_zone_" + name, "zone", Integer.toString(zone));
  }
}
