package io.nereid.testkit.chaos.fault;

import io.nereid.client.submit.SubmitterOptions;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.NodeProcesses;
import io.nereid.testkit.chaos.PaymentMonitor;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Waits;
import java.time.Duration;

/**
 * Confines the cluster to two CPUs, measures its capacity there, and offers three times as much for
 * the workload's duration, from clients that retry and poll without backoff.
 *
 * <p>In the first overload the clients queue every payment, and prolong the overload until that
 * backlog is gone. In the second they obey the submitter's backpressure, and recovery counts from
 * the moment that the offered rate falls.
 */
public final class Overload implements Scenario {
  static final long MAX_MEMORY_MIB = 1_024;

  private static final int CLUSTER_CPU_COUNT = 2;
  private static final int WARM_UP_PHASE_COUNT = 3;
  private static final int MAX_CAPACITY_PHASE_COUNT = 20;
  private static final Duration PHASE = Duration.ofSeconds(10);

  private static final Duration CONTROL_PERIOD = Duration.ofMillis(20);

  /** Enough outstanding payments to keep the cluster busy, and too few to make it shed any. */
  private static final int SATURATING_WINDOW = 2_048;

  private static final double MAX_STABLE_RATIO = 1.05;
  private static final double MIN_STABLE_RATIO = 0.8;

  /** The share of the cluster's CPUs that its JIT compilers may use while capacity is measured. */
  private static final double MAX_COMPILER_SHARE = 0.05;

  private static final double NORMAL_UTILIZATION = 0.25;
  private static final String BACKPRESSURE_PREFIX = "backpressure_";

  @Override
  public SubmitterOptions getSubmitterOptions() {
    return SubmitterOptions.DEFAULT.withoutBackoff();
  }

  @Override
  public void run(ChaosRun run) {
    run.waitUntilHealthy();
    run.printProgress("Warming up");
    // A fixed rate would overload a small machine, and its backlog would count against capacity.
    for (int phase = 0; phase < WARM_UP_PHASE_COUNT; phase++) {
      measureCapacity(run);
    }
    try (var _ =
        CpuConfinement.confineNodes(run, run.getCluster().listNodes(), CLUSTER_CPU_COUNT)) {
      runConfined(run);
    }
    requireBoundedMemory(run);
  }

  private static void runConfined(ChaosRun run) {
    long capacity = measureWarmCapacity(run);
    run.recordMeasurement("capacity_per_second", capacity);
    LoadPhases.setRate(run, capacity * NORMAL_UTILIZATION);
    LoadPhases.waitForBacklog(run);
    Waits.sleep(Duration.ofSeconds(2));
    long normalLatency = LoadPhases.measureLatency(run, "p99_before_ms");

    try (var _ = run.beginFault("overload", 3 * capacity + " payments a second")) {
      checkGoodput(run, capacity, "");
      // The clients' retries keep the cluster overloaded until their backlog is gone.
      LoadPhases.setRate(run, capacity * NORMAL_UTILIZATION);
      run.recordMeasurement("backlog_drain_ms", LoadPhases.waitForBacklog(run));
    }
    LoadPhases.checkRecovery(run, normalLatency, "");

    run.getClients().enableBackpressure();
    try (var _ =
        run.beginFault("overload", 3 * capacity + " payments a second, with backpressure")) {
      checkGoodput(run, capacity, BACKPRESSURE_PREFIX);
      LoadPhases.setRate(run, capacity * NORMAL_UTILIZATION);
    }
    LoadPhases.checkRecovery(run, normalLatency, BACKPRESSURE_PREFIX);
  }

  static void requireBoundedMemory(ChaosRun run) {
    run.waitUntilHealthy();
    for (NodeId node : run.getCluster().listNodes()) {
      long peak = NodeProcesses.readPeakMemory(run.getCluster(), node);
      run.recordMeasurement("peak_memory_mib", peak);
      run.require(
          peak <= MAX_MEMORY_MIB,
          "BoundedMemory",
          node + " reached " + peak + " MiB, expected at most " + MAX_MEMORY_MIB);
    }
  }

  private static void checkGoodput(ChaosRun run, long capacity, String keyPrefix) {
    PaymentMonitor payments = run.getPayments();
    long startTime = System.nanoTime();
    long offeredBefore = payments.getOfferedCount();
    long finalBefore = payments.getFinalCount();
    LoadPhases.setRate(run, 3.0 * capacity);
    long durationMillis = run.getOptions().workload().getDuration().toMillis();
    long phaseCount = Math.max(1, Math.ceilDiv(durationMillis, PHASE.toMillis()));
    for (long phase = 0; phase < phaseCount; phase++) {
      long phaseStartTime = System.nanoTime();
      long finalCount = payments.getFinalCount();
      Waits.sleep(PHASE);
      long rate = LoadPhases.computeRate(payments.getFinalCount() - finalCount, phaseStartTime);
      run.printProgress(rate + " payments a second became final");
    }
    long offered = LoadPhases.computeRate(payments.getOfferedCount() - offeredBefore, startTime);
    long goodput = LoadPhases.computeRate(payments.getFinalCount() - finalBefore, startTime);
    run.recordMeasurement(keyPrefix + "overload_offered_per_second", offered);
    run.recordMeasurement(keyPrefix + "goodput_per_second", goodput);
    run.requireTiming(
        offered >= 2.8 * capacity,
        "LoadGenerator",
        "it offered " + offered + " payments a second, expected " + 3 * capacity);
    run.requireTiming(
        goodput <= 0.9 * offered,
        "LoadGenerator",
        goodput + " of " + offered + " payments a second became final, which is no overload");
    run.requireTiming(
        goodput >= 0.8 * capacity,
        "Goodput",
        goodput + " payments a second became final, with a capacity of " + capacity);
  }

  /**
   * Measures until two phases in a row are near the highest rate so far, with idle JIT compilers.
   * The rate triples while they work, and has plateaus on the way. Three times an early figure
   * would be no overload.
   */
  private static long measureWarmCapacity(ChaosRun run) {
    long capacity = 0;
    int stablePhaseCount = 0;
    for (int phase = 0; phase < MAX_CAPACITY_PHASE_COUNT && stablePhaseCount < 2; phase++) {
      Duration priorCompilerTime = NodeProcesses.readCompilerTime(run.getCluster());
      long rate = measureCapacity(run);
      double compilerShare =
          NodeProcesses.readCompilerTime(run.getCluster()).minus(priorCompilerTime).toMillis()
              / (double) (CLUSTER_CPU_COUNT * PHASE.toMillis());
      run.printProgress(
          "%d payments a second became final; the compilers took %.0f%% of the CPUs"
              .formatted(rate, 100 * compilerShare));
      boolean isStable =
          compilerShare <= MAX_COMPILER_SHARE
              && rate >= capacity * MIN_STABLE_RATIO
              && rate <= capacity * MAX_STABLE_RATIO;
      stablePhaseCount = isStable ? stablePhaseCount + 1 : 0;
      capacity = Math.max(capacity, rate);
    }
    return capacity;
  }

  /** Returns the final payments per second of a closed loop. */
  private static long measureCapacity(ChaosRun run) {
    PaymentMonitor payments = run.getPayments();
    long startTime = System.nanoTime();
    long finalBefore = payments.getFinalCount();
    while (Waits.measureMillis(startTime) < PHASE.toMillis()) {
      long room = SATURATING_WINDOW - payments.getOutstandingCount();
      LoadPhases.setRate(run, room * 1e3 / CONTROL_PERIOD.toMillis());
      Waits.sleep(CONTROL_PERIOD);
    }
    return LoadPhases.computeRate(payments.getFinalCount() - finalBefore, startTime);
  }
}
