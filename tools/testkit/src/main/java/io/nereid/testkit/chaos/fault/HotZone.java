package io.nereid.testkit.chaos.fault;

import io.nereid.protocol.api.Outcome;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosOptions;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.ScenarioFailure;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.Workload;
import java.time.Duration;
import org.HdrHistogram.Histogram;

/**
 * Confines one zone to one CPU, and raises the payments to one of its merchants until they exceed
 * what it can credit. Payments from that zone, and to the merchant's neighbors, must go on. They
 * have senders of their own, since a payment also waits for its sender's earlier ones.
 */
public final class HotZone implements Scenario {
  private static final double HOT_SHARE = 0.95;
  private static final int MAX_SPEED = 512;
  private static final Duration STEP = Duration.ofSeconds(3);
  private static final long MAX_PAYMENT_MILLIS = 3_000;
  private static final long MAX_NEIGHBOR_P99_MILLIS = 100;

  @Override
  public Workload createWorkload(ChaosOptions options) {
    GeneratedWorkload it = LoadPhases.getWorkload(options);
    Workload hot =
        new GeneratedWorkload(
            it.zones(),
            it.shoppers(),
            it.merchants(),
            it.rate(),
            HOT_SHARE * it.rate(),
            0,
            it.skew(),
            it.warmUp(),
            it.duration(),
            it.seed());
    return Scenario.super.createWorkload(
        new ChaosOptions(options.zoneCount(), hot, options.seed(), options.timingChecks()));
  }

  @Override
  public void run(ChaosRun run) {
    int zone = LoadPhases.getHotMerchant(run).zone();
    DirectPayer ownShopper = new DirectPayer(run, zone);
    DirectPayer remoteShopper = new DirectPayer(run, (zone + 1) % run.getOptions().zoneCount());
    run.waitUntilHealthy();
    run.getClients().enableBackpressure();
    long normalLatency = LoadPhases.measureLatency(run, "p99_before_ms");
    try (var _ = run.beginFault("hot-zone", zone);
        var _ = CpuConfinement.confineNodes(run, NodeId.listReplicas(zone), 1)) {
      raiseRateUntilOverloaded(run);
      long startTime = System.nanoTime();
      long finalBefore = run.getPayments().getFinalCount();
      Histogram latencies = new Histogram(3);
      while (Waits.measureMillis(startTime)
          < run.getOptions().workload().getDuration().toMillis()) {
        checkPayment(run, ownShopper, zone, "longest_own_payment_ms");
        checkPayment(run, remoteShopper, zone, "longest_neighbor_payment_ms");
        latencies.recordValue(ownShopper.getLastLatencyMillis());
        latencies.recordValue(remoteShopper.getLastLatencyMillis());
      }
      run.recordMeasurement(
          "goodput_per_second",
          LoadPhases.computeRate(run.getPayments().getFinalCount() - finalBefore, startTime));
      checkNeighborLatency(run, latencies);
      run.getClients().setSpeed(1);
      LoadPhases.waitForBacklog(run);
    }
    LoadPhases.checkRecovery(run, normalLatency, "");
  }

  private static void checkNeighborLatency(ChaosRun run, Histogram latencies) {
    long p99 = latencies.getValueAtPercentile(99);
    run.recordMeasurement("neighbor_payment_count", latencies.getTotalCount());
    run.recordMeasurement("neighbor_p50_ms", latencies.getValueAtPercentile(50));
    run.recordMeasurement("neighbor_p99_ms", p99);
    run.requireTiming(
        p99 <= MAX_NEIGHBOR_P99_MILLIS,
        "Fairness",
        "neighbor_p99_ms is %d, expected at most %d".formatted(p99, MAX_NEIGHBOR_P99_MILLIS));
  }

  private static void raiseRateUntilOverloaded(ChaosRun run) {
    double baseRate = LoadPhases.getWorkload(run.getOptions()).rate();
    for (int speed = 2; speed <= MAX_SPEED; speed *= 2) {
      run.getClients().setSpeed(speed);
      long startTime = System.nanoTime();
      long finalBefore = run.getPayments().getFinalCount();
      Waits.sleep(STEP);
      long goodput =
          LoadPhases.computeRate(run.getPayments().getFinalCount() - finalBefore, startTime);
      run.printProgress(
          "%d of %.0f payments a second became final".formatted(goodput, speed * baseRate));
      run.recordMeasurement("offered_per_second", (long) (speed * baseRate));
      if (2 * goodput <= speed * baseRate) {
        return;
      }
    }
    throw new ScenarioFailure(MAX_SPEED + " times --rate did not overload the zone");
  }

  private static void checkPayment(ChaosRun run, DirectPayer payer, int recipientZone, String key) {
    long startTime = System.nanoTime();
    Outcome outcome = payer.payNewChannel(recipientZone, 1);
    long millis = Waits.measureMillis(startTime);
    run.recordMeasurement(key, millis);
    run.require(
        outcome instanceof Outcome.Final,
        "Fairness",
        "the outcome of %s is %s, expected Final"
            .formatted(key, outcome.getClass().getSimpleName()));
    run.requireTiming(
        millis <= MAX_PAYMENT_MILLIS,
        "Fairness",
        "%s is %d, expected at most %d".formatted(key, millis, MAX_PAYMENT_MILLIS));
  }
}
