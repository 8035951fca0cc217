package io.nereid.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.health.HealthProbe;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeReport;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.VersionRange;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Faults in which every node answers, on a simulated network. Each must show within 30 s. */
class HealthProbeTest {
  /** With the probe's own 5 s for a lagging watchtower, this stays below 30 s. */
  private static final Duration FAULT_DURATION = Duration.ofSeconds(20);

  private final Simulation simulation = new Simulation(5);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2));
  private final Host host = cluster.getClientHost();
  private final HealthProbe probe =
      new HealthProbe(
          host.getLoop(),
          host.getHttpClient(),
          cluster.getGenesis(),
          cluster.getTopology(),
          Duration.ofSeconds(1));

  @BeforeEach
  void startHealthy() {
    cluster.waitForLeader(0);
    cluster.waitForLeader(1);
    simulation.runFor(FAULT_DURATION);
    assertThat(assessNetwork().problems()).isEmpty();
  }

  @Test
  void followerThatAppliesNothingIsLaggingUntilItCatchesUp() {
    NodeId follower = NodeId.ofReplica(0, (cluster.waitForLeader(0).index() + 1) % 3);
    cutOff(simulation.getHost(follower), cluster.listReplicas(0));
    assertThat(listChecks()).containsOnly(follower + " lagging");

    simulation.getNetwork().heal();
    assertThat(listChecks()).isEmpty();
  }

  @Test
  void watchtowerThatStoresNothingIsLagging() {
    Host watchtower = cluster.listWatchtowers(0).getLast();
    List<Host> sources = new ArrayList<>(cluster.listReplicas(0));
    sources.addAll(cluster.listWatchtowers(0));
    cutOff(watchtower, sources);
    assertThat(listChecks()).containsOnly(watchtower.getNodeId() + " lagging");
  }

  @Test
  void zoneThatReachesNoWatchtowerIsNotHealthy() {
    simulation.getNetwork().partition(cluster.listReplicas(1), cluster.listWatchtowers(1));
    assertThat(listChecks()).isNotEmpty().allMatch(check -> !check.startsWith("zone-0"));
  }

  @Test
  void retiredKeyIsReportedAndASealedZoneIsIgnored() {
    cluster.submitClaim(
        new OperatorOrder(
                cluster.getGenesis().computeNetworkId(), 1, new OperatorOrder.RetireKey(0))
            .sign(cluster.getOperatorKey()));
    assertThat(assessNetwork().problems())
        .anyMatch(it -> it.check().equals("key_retired") && it.zone() == 1);

    long windowMillis =
        (long) cluster.getGenesis().challengeWindow() * cluster.getGenesis().blockIntervalMillis();
    simulation.runFor(Duration.ofMillis(windowMillis));
    cluster.listReplicas(1).forEach(Host::crash);
    assertThat(listChecks()).isEmpty();
    assertThat(assessNetwork().sealedZones()).containsExactly(1);
  }

  @Test
  void lostHistoryOfAZoneInTheFallbackIsAWarning() {
    List<Host> watchtowers = cluster.listWatchtowers(1);
    cluster.listReplicas(1).forEach(Host::crash);
    watchtowers.forEach(Host::crash);
    watchtowers.forEach(watchtower -> watchtower.getDrive().wipe());
    watchtowers.forEach(Host::start);
    cluster.submitClaim(
        new OperatorOrder(
                cluster.getGenesis().computeNetworkId(), 1, new OperatorOrder.RetireKey(0))
            .sign(cluster.getOperatorKey()));
    Duration blockInterval = Duration.ofMillis(cluster.getGenesis().blockIntervalMillis());
    simulation.runFor(blockInterval.multipliedBy(cluster.getGenesis().challengeWindow()));
    assertThat(listChecks()).contains("watchtower-0 lagging");

    simulation.runFor(blockInterval.multipliedBy(cluster.getFallbackWindow()));

    assertThat(listChecks()).isEmpty();
    assertThat(assessNetwork().warnings()).anyMatch(it -> it.contains("history of zone 1"));
    assertThat(watchtowers)
        .flatMap(watchtower -> watchtower.getMetrics().getHealthChecks().listFailures())
        .noneMatch(failure -> failure.disqualifying());
  }

  @Test
  void watchtowerThatIsDeclaredLostIsAWarning() {
    assertThat(assessNetwork().warnings()).isEmpty();
    NodeId lost = cluster.getTopology().getWatchtowers(0).getFirst();
    simulation.getHost(lost).crash();
    NetworkClient network =
        new NetworkClient(
            host.getLoop(), host.getHttpClient(), cluster.getGenesis(), cluster.getTopology());
    ZoneOperator operator = new ZoneOperator(network, cluster.getOperatorKey(), 0, _ -> {});
    for (int run = 0; run < 2; run++) {
      cluster.await(operator.declareLost(lost, FAULT_DURATION));
    }
    assertThat(assessNetwork().warnings())
        .singleElement()
        .asString()
        .contains(lost + " has no key on the ledger", "operator replace");
  }

  @Test
  void nodeWhoseChecksCannotBeReadIsNotHealthy() {
    addReportRoute(NodeId.LEDGER, exchange -> Responses.sendJson(exchange, Map.of()));

    assertThat(listChecks()).containsExactly("ledger health_unknown");
  }

  @Test
  void wrongClockIsAWarningUnlessItIsTheCallers() {
    for (NodeId node : cluster.getTopology().listNames(NodeId.Role.WATCHTOWER)) {
      EventLoop loop = simulation.getHost(node).getLoop();
      addReportRoute(
          node,
          exchange ->
              Responses.sendJson(
                  exchange,
                  new NodeReport(
                      0,
                      loop.currentTimeMillis(),
                      VersionRange.SUPPORTED,
                      2,
                      Hash.ZERO,
                      List.of())));
    }
    host.setClockSkew(Duration.ofHours(5));
    assertThat(assessNetwork().warnings()).isEmpty();

    simulation.getHost(NodeId.ofWatchtower(1)).setClockSkew(Duration.ofMinutes(-10));

    assertThat(assessNetwork().warnings())
        .singleElement()
        .asString()
        .contains("clock of watchtower-1", "behind");
  }

  /** Simulated processes serve no {@code /v1/node}. */
  private void addReportRoute(NodeId node, Consumer<HttpExchange> handler) {
    simulation
        .getHost(node)
        .getEnvironment()
        .router()
        .addRoute("GET", "/v1/node", (exchange, _) -> handler.accept(exchange));
  }

  private void cutOff(Host node, List<Host> peers) {
    simulation
        .getNetwork()
        .partition(List.of(node), peers.stream().filter(peer -> !peer.equals(node)).toList());
  }

  private List<String> listChecks() {
    simulation.runFor(FAULT_DURATION);
    return assessNetwork().problems().stream().map(it -> it.node() + " " + it.check()).toList();
  }

  private NetworkHealth assessNetwork() {
    return cluster.await(probe.assessNetwork());
  }
}
