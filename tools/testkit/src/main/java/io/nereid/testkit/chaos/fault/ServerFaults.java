package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;

/** Faults of zone servers and gateways. Each scenario adds those that its cluster lacks. */
public final class ServerFaults {
  private static final Duration PAUSE = Duration.ofMillis(80);
  private static final Duration RUN_TIME = Duration.ofMillis(20);

  /** A leader stays for this long after its process starts, however slow it is. */
  private static final Duration WARM_UP = Duration.ofSeconds(30);

  private static final int SYNC_MILLIS = 100;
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

  /** Payments fail while only one server runs, so misses are allowed. */
  public static Scenario createDegradedRestart() {
    return new RepeatedFault(ServerFaults::restartBesideLostServer, 1) {
      @Override
      public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
        return addProcesses(options, 3, 0);
      }
    };
  }

  public static void killServer(Round round) {
    NodeId leader = round.findLeader();
    String server = round.getCluster().getNode(leader).getProcessName();
    try (var _ = round.run().beginReplicaFault("kill-server", server)) {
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

  /** With one server of a group down, restarts each of the other two cleanly. */
  private static void restartBesideLostServer(Round round) {
    LocalCluster cluster = round.getCluster();
    NodeId lost = round.chooseNode(round.listReplicas());
    try (var _ = round.run().beginReplicaFault("restart-beside-lost-server", lost)) {
      cluster.kill(lost);
      for (NodeId survivor : Round.excludeNodes(round.listReplicas(), List.of(lost))) {
        round.expectPayments();
        cluster.stop(survivor);
        cluster.start(survivor);
        Waits.waitUntil(
            survivor + "'s server is ready",
            () ->
                cluster.fetchStatuses(cluster.listPeersInProcess(survivor)).stream()
                    .allMatch(NodeStatus::isReady));
      }
      round.expectPayments();
      cluster.start(lost);
    }
  }

  /** The variants starve or slow the syncs of a leader's server, and then of a watchtower. */
  public static Scenario createSlowServer() {
    return new RepeatedFault(ServerFaults::slowDownMachine, 4) {
      @Override
      public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
        return Agents.install(DiskAgent.class, addProcesses(options, 3, 0), directory);
      }

      @Override
      public void checkResult(ChaosRun run) {
        run.requireNoMisses();
      }
    };
  }

  private static void slowDownMachine(Round round) {
    ChaosRun run = round.run();
    boolean isStarved = round.variant() % 2 == 0;
    if (round.variant() == 0) {
      Waits.sleep(WARM_UP);
    }
    long normalP99 = LoadPhases.measureLatency(run, "p99_before_ms");
    NodeId firstLeader = round.findLeader();
    NodeId target =
        round.variant() % 4 < 2
            ? firstLeader
            : round.chooseNode(round.listWatchtowers(round.zone()));
    LongConsumer holdFault =
        isStarved
            ? millis -> throttleProcess(run, target, millis)
            : millis -> Waits.sleep(Duration.ofMillis(millis));
    String process = round.getCluster().getNode(target).getProcessName();
    try (var _ = run.beginFault(isStarved ? "slow-cpu" : "slow-sync", process)) {
      Agents.writeSetting(
          DiskAgent.class, round, target, new DiskAgent.Faults(isStarved ? 0 : SYNC_MILLIS, null));
      holdFault.accept(RECOVERY_MILLIS);
      NodeId successor = round.findLeader();
      run.getPayments().takeLatencies();
      holdFault.accept(OBSERVATION_MILLIS);
      Histogram latencies = run.getPayments().takeLatencies();
      long p99 = latencies.getValueAtPercentile(99);
      NodeId lastLeader = round.findLeader();
      Agents.writeSetting(DiskAgent.class, round, target, DiskAgent.Faults.NONE);
      run.printProgress("p99 went from %d to %d ms".formatted(normalP99, p99));
      run.recordMeasurement("p99_after_5_s_ms", p99);
      run.require(latencies.getTotalCount() > 0, "Progress", "no payment became final");
      run.requireTiming(
          p99 <= MAX_P99_MILLIS && !successor.equals(target) && successor.equals(lastLeader),
          "SlowServer",
          "p99 is %d ms and the leaders were %s, expected at most %d ms and at most one change"
              .formatted(p99, List.of(firstLeader, successor, lastLeader), MAX_P99_MILLIS));
    }
  }

  /** Kills each gateway in turn, so that every client loses its own. */
  public static void killGateways(Round round) {
    ChaosRun run = round.run();
    for (NodeId gateway :
        round.getCluster().getClientConfig().topology().listNames(NodeId.Role.GATEWAY)) {
      try (var _ = run.beginReplicaFault("kill-gateway", gateway)) {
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
