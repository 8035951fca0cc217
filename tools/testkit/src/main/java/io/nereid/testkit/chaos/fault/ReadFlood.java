package io.nereid.testkit.chaos.fault;

import io.nereid.protocol.core.Address;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.check.probe.DirectClient;
import io.nereid.testkit.check.probe.ProbeContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Reads the largest pages from every node of one zone, and kills that zone's leader meanwhile, so
 * that its links must recover through the flooded watchtowers.
 */
public final class ReadFlood implements Scenario {
  private static final int READERS_PER_NODE = 128;

  /** Keeps the refusals of followers from saturating the probes' own event loop. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final AtomicLong pageCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private volatile boolean isFlooding = true;

  @Override
  public void run(ChaosRun run) {
    run.waitUntilHealthy();
    Address merchant = LoadPhases.getHotMerchant(run);
    Round round = new Round(run, merchant.zone(), 0, true, run.getRandom());
    round.holdFault();
    long normalLatency = LoadPhases.measureLatency(run, "p99_before_ms");
    List<NodeId> nodes =
        Stream.concat(round.listReplicas().stream(), round.listWatchtowers(round.zone()).stream())
            .toList();
    try (var _ = run.beginFault("read-flood", nodes)) {
      run.getClients()
          .runOnLoop(
              () ->
                  nodes.forEach(
                      node -> {
                        for (int index = 0; index < READERS_PER_NODE; index++) {
                          repeatRead(run, node, merchant);
                        }
                      }));
      LoadPhases.checkGoodput(
          run,
          "goodput_per_second",
          LoadPhases.getWorkload(run.getOptions()).rate(),
          () -> {
            LoadPhases.auditForDuration(run);
            ProcessFaults.killLeader(round);
            round.holdFault();
          });
    } finally {
      isFlooding = false;
    }
    run.recordMeasurement("flood_pages", pageCount.get());
    run.recordMeasurement("flood_failures", failureCount.get());
    run.require(
        pageCount.get() > 0, "Availability", "none of " + failureCount + " reads was answered");
    LoadPhases.checkRecovery(run, normalLatency, "");
    run.waitUntilHealthy();
  }

  private void repeatRead(ChaosRun run, NodeId node, Address merchant) {
    ProbeContext context = run.getClients().getProbeContext();
    DirectClient client = new DirectClient(context);
    var _ =
        client
            .tryRead(node, client.createRead(merchant, "/credits", Map.of("limit", "1000")))
            .thenAccept(
                isAnswered -> {
                  (isAnswered ? pageCount : failureCount).incrementAndGet();
                  if (isFlooding) {
                    context
                        .network()
                        .getLoop()
                        .schedule(
                            isAnswered ? Duration.ZERO : RETRY_DELAY,
                            () -> repeatRead(run, node, merchant));
                  }
                });
  }
}
