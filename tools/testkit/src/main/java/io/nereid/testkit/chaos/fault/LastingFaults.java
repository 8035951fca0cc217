package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.StatusClient;
import io.nereid.cluster.operator.RollingRestart;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.PeerProxies;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.check.probe.DirectClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Faults that last while every process answers. Each must fail {@code nereid status}, the node's
 * readiness and the metric behind its alert, and keep a rolling restart from stopping a peer.
 */
public final class LastingFaults implements Scenario {
  /** Of 30 s, Prometheus needs one scrape interval. */
  private static final long MAX_DETECTION_MILLIS = 25_000;

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

  @Override
  public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
    return Agents.install(DiskAgent.class, NetworkFaults.addWatchtowers(options), directory);
  }

  @Override
  public boolean needsProxy(NodeId source, NodeId destination) {
    return true;
  }

  @Override
  public void run(ChaosRun run) {
    Round round = new Round(run, 0, 0, true, run.getRandom());
    PeerProxies proxies = run.getProxies();
    List<NodeId> replicas = round.listReplicas();
    List<NodeId> watchtowers = round.listWatchtowers(round.zone());
    List<NodeId> peerWatchtowers = round.listWatchtowers(round.getPeerZone());
    List<NodeId> peerSite =
        Stream.concat(NodeId.listReplicas(round.getPeerZone()).stream(), peerWatchtowers.stream())
            .toList();
    run.waitUntilHealthy();
    run.waitUntilChecksPass();

    for (NodeId node : List.of(round.findLeader(), watchtowers.getFirst())) {
      var hungSyncs = new DiskAgent.Faults(Integer.MAX_VALUE, null);
      expectFailure(
          round,
          HealthCheck.DISK_STALLED,
          List.of(node),
          () -> Agents.writeSetting(DiskAgent.class, round, node, hungSyncs),
          () -> Agents.writeSetting(DiskAgent.class, round, node, DiskAgent.Faults.NONE));
    }
    List<NodeId> leader = List.of(round.findLeader());
    List<NodeId> follower = Round.excludeNodes(replicas, leader).subList(0, 1);
    expectFailure(
        round,
        HealthCheck.LAGGING,
        follower,
        () -> proxies.blockTraffic(leader, follower),
        proxies::healAll);
    expectFailure(
        round,
        HealthCheck.TRANSFER_OVERDUE,
        replicas,
        () -> proxies.partitionNodes(replicas, peerSite),
        proxies::healAll);
    expectFailure(
        round,
        HealthCheck.RELEASE_STALLED,
        replicas,
        () -> proxies.blockTraffic(watchtowers, replicas),
        proxies::healAll);
    expectFailure(
        round,
        HealthCheck.AUDIT_STALE,
        watchtowers,
        () -> proxies.partitionNodes(watchtowers, peerWatchtowers),
        proxies::healAll);
  }

  /** Requires that one of {@code nodes} fails {@code check} from {@code fault} to {@code heal}. */
  private static void expectFailure(
      Round round, HealthCheck check, List<NodeId> nodes, Runnable fault, Runnable heal) {
    ChaosRun run = round.run();
    try (var _ = run.beginFault(check.getLabel(), nodes);
        StatusClient client =
            new StatusClient(round.getCluster().getClientConfig(), STATUS_TIMEOUT)) {
      long startTime = System.nanoTime();
      fault.run();
      List<NodeId> failing = new ArrayList<>();
      Waits.waitUntil(
          "one of " + nodes + " fails " + check.getLabel() + " in its metrics and its readiness",
          () -> failing.addAll(nodes.stream().filter(it -> isFailing(run, it, check)).toList()));
      long millis = Waits.measureMillis(startTime);
      run.recordMeasurement(check.getLabel() + "_ms", millis);
      run.requireTiming(
          millis <= MAX_DETECTION_MILLIS, "Health", check + " failed after " + millis + " ms");
      expectStatus(round, client, failing.getFirst(), check);
      heal.run();
    }
    run.waitUntilHealthy();
    run.waitUntilChecksPass();
  }

  private static boolean isFailing(ChaosRun run, NodeId node, HealthCheck check) {
    DirectClient client = new DirectClient(run.getClients().getProbeContext());
    String series = "nereid_health_check_failed{check=\"" + check.getLabel() + "\"";
    Waits.sleep(Duration.ofMillis(100));
    return !run.getClients().call(_ -> client.tryRead(node, HttpRequest.ofGet("/v1/ready")))
        && run.getClients()
            .call(_ -> client.readMetrics(node))
            .lines()
            .anyMatch(line -> line.startsWith(series) && line.endsWith(" 1"));
  }

  private static void expectStatus(
      Round round, StatusClient client, NodeId node, HealthCheck check) {
    var health = client.assessNetwork();
    List<Problem> problems = health.problems();
    round
        .run()
        .require(
            problems.stream()
                .anyMatch(it -> node.equals(it.node()) && it.check().equals(check.getLabel())),
            "Health",
            "status lacks " + check + " of " + node + ", and has " + problems);
    if (check.isDisqualifying()) {
      Topology topology = round.getCluster().getClientConfig().topology();
      List<NodeId> quorum =
          node.role() == NodeId.Role.ZONE
              ? round.listReplicas()
              : round.listWatchtowers(round.zone());
      for (NodeId peer : Round.excludeNodes(quorum, List.of(node))) {
        String process = topology.getNode(peer).getProcessName();
        round
            .run()
            .require(
                !RollingRestart.listBlockers(topology, health, process).isEmpty(),
                "Health",
                "a rolling restart would stop " + process + " while " + node + " fails " + check);
      }
    }
  }
}
