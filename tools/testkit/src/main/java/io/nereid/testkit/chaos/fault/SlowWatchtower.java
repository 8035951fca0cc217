package io.nereid.testkit.chaos.fault;

import io.nereid.protocol.core.Address;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.check.probe.DirectClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Pauses one of a zone's watchtowers for nine tenths of the time. Each variant takes another. */
public final class SlowWatchtower {
  private static final Duration PAUSE = Duration.ofMillis(450);
  private static final Duration RUN_TIME = Duration.ofMillis(50);
  private static final int PAUSE_COUNT = 12;
  private static final long MAX_P90_MILLIS = 100;

  private SlowWatchtower() {}

  public static void injectFault(Round round) {
    ChaosRun run = round.run();
    Address merchant = LoadPhases.getHotMerchant(run);
    List<NodeId> watchtowers = round.listWatchtowers(merchant.zone());
    NodeId target = watchtowers.get(round.variant() % watchtowers.size());
    NodeId leader = run.getCluster().waitForLeader(merchant.zone());
    DirectClient client = new DirectClient(run.getClients().getProbeContext());
    Histogram latencies = new Histogram(2);
    int failureCount = 0;
    try (var _ = run.beginFault("slow-watchtower", target)) {
      for (int index = 0; index < PAUSE_COUNT; index++) {
        run.getCluster().pause(target);
        for (long pauseTime = System.nanoTime();
            Waits.measureMillis(pauseTime) < PAUSE.toMillis(); ) {
          long startTime = System.nanoTime();
          boolean isAnswered =
              run.getClients()
                  .call(
                      _ ->
                          client.tryRead(
                              leader, client.createRead(merchant, "/evidence", Map.of())));
          failureCount += isAnswered ? 0 : 1;
          latencies.recordValue(Waits.measureMillis(startTime));
        }
        run.getCluster().resume(target);
        Waits.sleep(RUN_TIME);
      }
    }
    long p90 = latencies.getValueAtPercentile(90);
    run.recordMeasurement("read_p90_ms", p90);
    run.recordMeasurement("longest_read_ms", latencies.getMaxValue());
    run.requireTiming(
        failureCount == 0 && p90 <= MAX_P90_MILLIS,
        "ReadLatency",
        "%d reads failed and p90 is %d ms, expected none and at most %d"
            .formatted(failureCount, p90, MAX_P90_MILLIS));
  }
}
