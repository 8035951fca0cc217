package io.nereid.testkit.chaos.fault;

import io.nereid.protocol.core.Address;
import io.nereid.testkit.chaos.ChaosOptions;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.PaymentMonitor;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.load.GeneratedWorkload;
import java.time.Duration;
import java.util.Map;

/** Changes the offered rate, and measures what the cluster makes of it. */
final class LoadPhases {
  private static final Duration LATENCY_PHASE = Duration.ofSeconds(5);
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);
  private static final double MIN_RATE = 100;
  private static final int MAX_BACKLOG = 1_024;

  /** An audit of a cut that starts now takes about three ledger blocks. */
  private static final int MAX_AUDIT_BLOCKS = 10;

  private LoadPhases() {}

  static GeneratedWorkload getWorkload(ChaosOptions options) {
    if (!(options.workload() instanceof GeneratedWorkload workload)) {
      throw new IllegalArgumentException(
          "this scenario chooses its own rates, so it takes no --trace");
    }
    return workload;
  }

  /** Returns the merchant with the most payments. */
  static Address getHotMerchant(ChaosRun run) {
    return run.getClients()
        .getEngine()
        .getKeys()
        .getAddress(getWorkload(run.getOptions()).shoppers());
  }

  /** Runs {@code phase}, and requires that 80% of {@code rate} becomes final meanwhile. */
  static void checkGoodput(ChaosRun run, String key, double rate, Runnable phase) {
    long startTime = System.nanoTime();
    long finalBefore = run.getPayments().getFinalCount();
    phase.run();
    long goodput = computeRate(run.getPayments().getFinalCount() - finalBefore, startTime);
    run.recordMeasurement(key, goodput);
    run.requireTiming(
        goodput >= 0.8 * rate,
        "Goodput",
        "%s is %d, expected 80%% of %.0f".formatted(key, goodput, rate));
  }

  /** Requires one current audit after another, for the workload's duration. */
  static void auditForDuration(ChaosRun run) {
    long startTime = System.nanoTime();
    while (Waits.measureMillis(startTime) < run.getOptions().workload().getDuration().toMillis()) {
      long startHeight = run.getChecker().getLedgerHeight();
      run.getClients().readNextAudit();
      long blockCount = run.getChecker().getLedgerHeight() - startHeight;
      run.recordMeasurement("longest_audit_blocks", blockCount);
      run.requireTiming(
          blockCount < MAX_AUDIT_BLOCKS,
          "Audit",
          "an audit took "
              + blockCount
              + " ledger blocks, expected fewer than "
              + MAX_AUDIT_BLOCKS);
    }
  }

  static void setRate(ChaosRun run, double paymentsPerSecond) {
    run.getClients()
        .setSpeed(Math.max(MIN_RATE, paymentsPerSecond) / getWorkload(run.getOptions()).rate());
  }

  static long computeRate(long count, long startTime) {
    return count * 1_000 / Waits.measureMillis(startTime);
  }

  static long measureLatency(ChaosRun run, String key) {
    run.getPayments().takeLatencies();
    Waits.sleep(LATENCY_PHASE);
    long latency = run.getPayments().takeLatencies().getValueAtPercentile(99);
    run.recordMeasurement(key, latency);
    return latency;
  }

  static long waitForBacklog(ChaosRun run) {
    long startTime = System.nanoTime();
    Waits.waitUntil(
        "the clients' backlog is gone",
        () -> run.getPayments().getOutstandingCount() < MAX_BACKLOG);
    return Waits.measureMillis(startTime);
  }

  static void checkRecovery(ChaosRun run, long normalLatency, String keyPrefix) {
    Waits.sleep(RECOVERY_TIME);
    PaymentMonitor payments = run.getPayments();
    Map<String, Long> priorMisses = payments.getMissCounts();
    long offeredBefore = payments.getOfferedCount();
    long finalBefore = payments.getFinalCount();
    long latency = measureLatency(run, keyPrefix + "p99_after_ms");
    // Only a final payment has a latency, so declining or stalling must not look like recovery.
    Map<String, Long> misses = payments.getMissCounts();
    long offeredCount = payments.getOfferedCount() - offeredBefore;
    long finalCount = payments.getFinalCount() - finalBefore;
    run.requireTiming(
        misses.equals(priorMisses) && finalCount > 0.95 * offeredCount,
        "Recovery",
        "%d of %d payments became final 10 s after the overload, and the misses went from %s to %s"
            .formatted(finalCount, offeredCount, priorMisses, misses));
    run.requireTiming(
        latency <= 2 * normalLatency + 50,
        "Recovery",
        "p99 is " + latency + " ms 10 s after the overload, and was " + normalLatency + " ms");
  }
}
