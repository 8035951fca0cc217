package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Faults of zone servers and gateways. Each scenario adds those that its cluster lacks. */
public final class ServerFaults {
  private static final Duration PAUSE = Duration.ofMillis(80);
  private static final Duration RUN_TIME = Duration.ofMillis(20);
  private static final long RECOVERY_MILLIS = 5_000;
  private static final long OBSERVATION_MILLIS = 10_000;
  private static final long MAX_P99_MILLIS = 75;

  private ServerFaults() {}

  /**
   * Returns {@code options} with at least {@code serverCount} servers and {@code gatewayCount}
   * gateways.
   */
  public static ClusterOptions addProcesses(
      ClusterOptions options, int serverCount, int gatewayCount) {
    return options
        .withServers(Math.max(serverCount, options.serverCount()), options.hotZones())
        .withGateways(Math.max(gatewayCount, options.gatewayCount()));
  }

  public static Scenario repeatFault(Fault fault, int serverCount, int gatewayCount) {
    return new RepeatedFault(fault, 1) {
      @Override
      public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
        return addProcesses(options, serverCount, gatewayCount);
      }

      @Override
      public void checkResult(ChaosRun run) {
        run.requireNoMisses();
      }
    };
  }

  public static void killServer(Round round) {
    NodeId leader = round.findLeader();
    String server = round.getCluster().getNode(leader).getProcessName();
    try (var _ = round.run().beginFault("kill-server", server)) {
      round.getCluster().kill(leader);
      long killTime = System.nanoTime();
      round
          .getCluster()
          .getClientConfig()
          .topology()
          .listHostedNodes(server)
          .forEach(node -> round.expectFailover(killTime, node.zone()));
      round.getCluster().start(leader);
    }
  }

  /** Pauses a leader's server for four fifths of the time. */
  public static void slowServer(Round round) {
    ChaosRun run = round.run();
    NodeId target = round.findLeader();
    try (var _ =
        run.beginFault("slow-server", round.getCluster().getNode(target).getProcessName())) {
      throttleProcess(run, target, RECOVERY_MILLIS);
      NodeId successor = round.findLeader();
      run.getPayments().takeLatencies();
      throttleProcess(run, target, OBSERVATION_MILLIS);
      Histogram latencies = run.getPayments().takeLatencies();
      long p99 = latencies.getValueAtPercentile(99);
      NodeId lastLeader = round.findLeader();
      run.recordMeasurement("p99_after_5_s_ms", p99);
      run.require(latencies.getTotalCount() > 0, "Progress", "no payment became final");
      run.requireTiming(
          p99 <= MAX_P99_MILLIS && !successor.equals(target) && successor.equals(lastLeader),
          "SlowServer",
          "p99 is %d ms and the leaders were %s, expected at most %d ms and one change"
              .formatted(p99, List.of(target, successor, lastLeader), MAX_P99_MILLIS));
    }
  }

  /** Kills each gateway in turn, so that every client loses its own. */
  public static void killGateways(Round round) {
    ChaosRun run = round.run();
    for (NodeId gateway :
        round.getCluster().getClientConfig().topology().listNames(NodeId.Role.GATEWAY)) {
      try (var _ = run.beginFault("kill-gateway", gateway)) {
        round.getCluster().kill(gateway);
        round.expectFailover();
        long streamedCount = run.getClients().getStreamedCount();
        Waits.waitUntil(
            "a streamed element without " + gateway,
            () -> run.getClients().getStreamedCount() > streamedCount);
        round.getCluster().start(gateway);
      }
      run.waitUntilHealthy();
    }
  }

  private static void throttleProcess(ChaosRun run, NodeId node, long millis) {
    for (long start = System.nanoTime(); Waits.measureMillis(start) < millis; ) {
      run.getCluster().pause(node);
      Waits.sleep(PAUSE);
      run.getCluster().resume(node);
      Waits.sleep(RUN_TIME);
    }
  }
}
