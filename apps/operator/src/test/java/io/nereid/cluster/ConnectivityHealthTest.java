package io.nereid.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.operator.RollingRestart;
import io.nereid.harness.SimulatedCluster;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.HealthProbe;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.metrics.HealthChecks;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Partitions in which every node answers the probe and stays current, on a simulated network. */
class ConnectivityHealthTest {
  /** The probe starts this long after a fault, and watches it for 5 s more. */
  private static final Duration FAULT_DURATION = Duration.ofSeconds(6);

  private final Simulation simulation = new Simulation(11);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2).withGateways(2));
  private final Topology topology = cluster.getTopology();
  private final Host gateway = simulation.getHost(NodeId.ofGateway(0));
  private final List<Host> watchtowers = cluster.listWatchtowers(0);
  private final List<Host> replicas =
      Stream.concat(cluster.listReplicas(0).stream(), cluster.listReplicas(1).stream()).toList();

  @BeforeEach
  void startHealthy() {
    cluster.waitForLeader(0);
    cluster.waitForLeader(1);
    assertThat(assessNetwork().problems()).isEmpty();
  }

  @Test
  void gatewayThatMissesOneLeaderFailsStatusAndStaysReady() {
    simulation.getNetwork().partition(List.of(gateway), cluster.listReplicas(1));

    assertThat(listChecks()).containsExactly("gateway-0 disconnected");
    assertThat(listUnstoppableProcesses()).containsExactly("gateway-1");
    assertThat(listGatewayFailures()).isEmpty();

    simulation.getNetwork().heal();
    assertThat(listChecks()).isEmpty();
  }

  @Test
  void gatewayThatMissesTheLedgerFailsStatusAndStaysReadyForPayments() {
    simulation.getNetwork().partition(List.of(gateway), List.of(simulation.getHost(NodeId.LEDGER)));

    assertThat(listChecks()).containsExactly("gateway-0 disconnected");
    assertThat(listUnstoppableProcesses()).containsExactly("gateway-1");
    assertThat(listGatewayFailures()).isEmpty();
    simulation.getNetwork().heal();
    assertThat(listChecks()).isEmpty();
  }

  @Test
  void gatewayThatMissesEveryLeaderIsNotReady() {
    simulation.getNetwork().partition(List.of(gateway), replicas);
    assertThat(listGatewayFailures()).containsExactly("disconnected");

    simulation.getNetwork().heal();
    assertThat(listGatewayFailures()).isEmpty();
  }

  @Test
  void gatewayStaysReadyForExitsWhileAllZonesAreDownUnlessItMissesTheLedger() {
    replicas.forEach(Host::crash);
    for (int second = 0; second < 60; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(gateway.getMetrics().getHealthChecks().listFailures()).isEmpty();
    }

    simulation.getNetwork().partition(List.of(gateway), List.of(simulation.getHost(NodeId.LEDGER)));
    assertThat(listGatewayFailures()).containsExactly("disconnected");
  }

  @Test
  void watchtowerThatOnlyCopiesFromItsPeersKeepsThemRunning() {
    simulation.getNetwork().partition(watchtowers.subList(0, 1), cluster.listReplicas(0));

    assertThat(listChecks()).containsExactly("watchtower-0 disconnected");
    assertThat(listUnstoppableProcesses()).containsExactly("watchtower-1", "watchtower-2");

    simulation.getNetwork().heal();
    assertThat(listChecks()).isEmpty();
  }

  @Test
  void watchtowersThatFormNoQuorumKeepTheThirdRunning() {
    // The leaders or the third would pass the new process's number on, which makes a quorum.
    simulation
        .getNetwork()
        .dropMessages(
            sent ->
                sent.decode(ReleaseTopics.NOTICES).orElse(null) instanceof ReleaseTopics.ProcessSeen
                    || (sent.source().equals(watchtowers.getLast().getNodeId())
                        && sent.destination().equals(watchtowers.get(1).getNodeId())));
    simulation.getNetwork().partition(watchtowers.subList(0, 1), watchtowers.subList(1, 2));
    watchtowers.getFirst().restart();

    assertThat(listUnstoppableProcesses()).contains("watchtower-2");

    simulation.getNetwork().heal();
    assertThat(listChecks()).isEmpty();
  }

  @Test
  void thirdWatchtowerMayStopOnlyBecauseItsSeparatedPeersFormAQuorum() {
    simulation.getNetwork().partition(watchtowers.subList(0, 1), watchtowers.subList(1, 2));
    watchtowers.getFirst().restart();
    assertThat(listUnstoppableProcesses()).doesNotContain("watchtower-2");

    watchtowers.getLast().crash();

    Host leader = simulation.getHost(cluster.waitForLeader(0));
    long priorHeight = cluster.getMachine(leader, 0).getReleasedHeight();
    cluster.deposit(new Address(0, SigningKey.generate(simulation.getRandom()).getPublicKey()), 1);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getMachine(leader, 0).getReleasedHeight()).isGreaterThan(priorHeight + 1);
  }

  @Test
  void followersThatMissEachOtherKeepTheLeaderRunning() {
    NodeId leader = cluster.waitForLeader(0);
    List<Host> followers = new ArrayList<>(cluster.listReplicas(0));
    followers.remove(simulation.getHost(leader));
    simulation.getNetwork().partition(followers.subList(0, 1), followers.subList(1, 2));

    assertThat(listUnstoppableProcesses()).contains(leader.toString());
  }

  @Test
  void followerThatMissesAnotherZonesLeaderKeepsItsPeersRunning() {
    NodeId leader = cluster.waitForLeader(0);
    Host follower = cluster.listReplicas(0).get((leader.index() + 1) % 3);
    simulation
        .getNetwork()
        .partition(List.of(follower), List.of(simulation.getHost(cluster.waitForLeader(1))));

    assertThat(listChecks()).containsExactly(follower.getNodeId() + " disconnected");
    assertThat(listUnstoppableProcesses()).hasSize(2).contains(leader.toString());
    simulation.getNetwork().heal();
    assertThat(listChecks()).isEmpty();
  }

  @Test
  void leaderThatHandsOverForLackOfAGatewayIsStillReported() {
    NodeId leader = cluster.waitForLeader(0);
    simulation.getNetwork().partition(List.of(simulation.getHost(leader)), List.of(gateway));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(listChecks()).containsExactly(leader + " disconnected");
    assertThat(cluster.waitForLeader(0)).isNotEqualTo(leader);

    simulation.getNetwork().heal();
    assertThat(listChecks()).isEmpty();
  }

  @Test
  void replicaThatMissesAWholeZoneIsTheOnlyProblem() {
    Host leader = simulation.getHost(cluster.waitForLeader(0));
    simulation.getNetwork().partition(List.of(leader), cluster.listReplicas(1));

    assertThat(listChecks())
        .filteredOn(check -> check.endsWith("disconnected"))
        .containsExactly(leader.getNodeId() + " disconnected");
  }

  @Test
  void isolatedLeaderIsReportedWithinTwelveSeconds() {
    Host leader = simulation.getHost(cluster.waitForLeader(0));
    List<Host> others =
        new ArrayList<>(topology.listNames().stream().map(simulation::getHost).toList());
    others.remove(leader);
    simulation.getNetwork().partition(List.of(leader), others);
    long startNanos = leader.getLoop().nanoTime();

    assertThat(listChecks()).containsExactly(leader.getNodeId() + " disconnected");
    assertThat(Duration.ofNanos(leader.getLoop().nanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(12));
  }

  @Test
  void gatewayThatMissesTheWatchtowersFailsStatus() {
    simulation.getNetwork().partition(List.of(gateway), watchtowers);
    simulation.runFor(Duration.ofSeconds(25));

    assertThat(listChecks()).containsExactly("gateway-0 disconnected");
    simulation.getNetwork().heal();
    assertThat(listChecks()).isEmpty();
  }

  @Test
  void watchtowersThatMissEachOtherFailStatus() {
    watchtowers.forEach(
        watchtower ->
            simulation
                .getNetwork()
                .partition(
                    List.of(watchtower),
                    watchtowers.stream().filter(other -> !other.equals(watchtower)).toList()));
    simulation.runFor(Duration.ofSeconds(25));

    assertThat(listChecks())
        .containsExactly(
            "watchtower-0 disconnected", "watchtower-1 disconnected", "watchtower-2 disconnected");
  }

  private List<String> listGatewayFailures() {
    simulation.runFor(Duration.ofSeconds(25));
    return gateway.getMetrics().getHealthChecks().listFailures().stream()
        .map(HealthChecks.Failure::check)
        .toList();
  }

  private List<String> listUnstoppableProcesses() {
    NetworkHealth health = assessNetwork();
    return topology.getProcesses().keySet().stream()
        .filter(process -> !RollingRestart.listBlockers(topology, health, process).isEmpty())
        .toList();
  }

  private List<String> listChecks() {
    return assessNetwork().problems().stream().map(it -> it.node() + " " + it.check()).toList();
  }

  private NetworkHealth assessNetwork() {
    simulation.runFor(FAULT_DURATION);
    Host host = cluster.getClientHost();
    return cluster.await(
        new HealthProbe(
                host.getLoop(),
                host.getHttpClient(),
                cluster.getGenesis(),
                topology,
                Duration.ofSeconds(1))
            .assessNetwork());
  }
}
