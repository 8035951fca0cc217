package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Wrong clocks of replicas and of the ledger. */
class ClockSkewTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(1));
  private final Account alice = new Account(cluster, 0, 10_000);
  private final Account bob = new Account(cluster, 0, 0);

  @Test
  void aClockThatIsADayAheadDoesNotMoveTheZonesTime() {
    Host leader = simulation.getHost(cluster.waitForLeader(0));
    Submission payment = alice.sign(bob, 1);
    leader.setClockSkew(Duration.ofDays(1));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(alice.submit(payment)).isInstanceOf(Outcome.Final.class);
    leader.setClockSkew(Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(alice.readView().zoneTime()).isBetween(alice.getTime() - 1_000, alice.getTime());
    assertThat(alice.submit(alice.sign(bob, 1))).isInstanceOf(Outcome.Final.class);
  }

  @Test
  void twoClocksThatWereAnHourAheadDoNotMoveTheZonesTime() {
    List<Host> skewed = cluster.listReplicas(0).subList(0, 2);
    skewed.forEach(replica -> replica.setClockSkew(Duration.ofHours(1)));
    simulation.runFor(Duration.ofSeconds(3));
    skewed.forEach(replica -> replica.setClockSkew(Duration.ZERO));
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(alice.readView().zoneTime()).isLessThan(alice.getTime() + 30_000);
  }

  @Test
  void paymentsContinueWhileTwoClocksAreAnHourAhead() {
    cluster.listReplicas(0).subList(1, 3).forEach(it -> it.setClockSkew(Duration.ofHours(1)));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(alice.readView().zoneTime()).isLessThanOrEqualTo(alice.getTime() + 5_000);
    assertThat(alice.submit(alice.sign(bob, 1))).isInstanceOf(Outcome.Final.class);
  }

  @Test
  void aLedgerClockThatIsBehindDoesNotDelayTheZonesTime() {
    simulation.getHost(NodeId.LEDGER).setClockSkew(Duration.ofHours(-1));
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(alice.submit(alice.sign(bob, 1))).isInstanceOf(Outcome.Final.class);
    assertThat(alice.readView().zoneTime()).isBetween(alice.getTime() - 1_000, alice.getTime());
  }

  @Test
  void aSlowClockThatTheLedgerSharesWithAReplicaDoesNotDelayTheZonesTime() {
    simulation.getHost(NodeId.LEDGER).setClockSkew(Duration.ofHours(-1));
    cluster.listReplicas(0).getFirst().setClockSkew(Duration.ofHours(-1));
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(alice.readAt(cluster.waitForLeader(0), "", Map.of()).status()).isEqualTo(200);
    assertThat(alice.submit(alice.sign(bob, 1))).isInstanceOf(Outcome.Final.class);
    assertThat(alice.readView().zoneTime()).isBetween(alice.getTime() - 1_000, alice.getTime());
  }

  @Test
  void aRestartWithTwoSlowClocksDoesNotDelayTheZonesTime() {
    simulation.getHost(NodeId.LEDGER).setClockSkew(Duration.ofHours(-1));
    cluster.listReplicas(0).getFirst().setClockSkew(Duration.ofHours(-1));
    cluster.listReplicas(0).forEach(Host::crash);
    simulation.runFor(Duration.ofSeconds(15));
    cluster.listReplicas(0).forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(alice.submit(alice.sign(bob, 1))).isInstanceOf(Outcome.Final.class);
  }

  @Test
  void aRestartThatOutlastsTheErrorOfASharedClockDoesNotDelayTheZonesTime() {
    restartWithLedgerOnFirstHost();
    simulation.getHost(NodeId.LEDGER).setClockSkew(Duration.ofSeconds(-40));
    cluster.listReplicas(0).getFirst().setClockSkew(Duration.ofSeconds(-40));

    restartReplicas(Duration.ofMinutes(1));

    assertThat(alice.submit(alice.sign(bob, 1))).isInstanceOf(Outcome.Final.class);
    assertThat(alice.readView().zoneTime()).isBetween(alice.getTime() - 1_000, alice.getTime());
  }

  @Test
  void aLedgerOnAReplicasHostLimitsTwoClocksThatJumpAhead() {
    restartWithLedgerOnFirstHost();

    paymentsContinueWhileTwoClocksAreAnHourAhead();
  }

  @Test
  void aRestartWithTwoClocksAheadDoesNotMoveTheZonesTime() {
    cluster.listReplicas(0).subList(1, 3).forEach(it -> it.setClockSkew(Duration.ofHours(1)));
    simulation.runFor(Duration.ofSeconds(3));

    restartReplicas(Duration.ofSeconds(1));

    assertThat(alice.submit(alice.sign(bob, 1))).isInstanceOf(Outcome.Final.class);
    assertThat(alice.readView().zoneTime()).isLessThanOrEqualTo(alice.getTime() + 5_000);
  }

  @ParameterizedTest
  @CsvSource({"-300, false", "300, false", "-300, true", "300, true"})
  void oneWrongHostHasNoEffectAfterRestartsBesideALostReplica(int skewSeconds, boolean hasLedger) {
    List<Host> replicas = cluster.listReplicas(0);
    if (hasLedger) {
      restartWithLedgerOnFirstHost();
      simulation.getHost(NodeId.LEDGER).setClockSkew(Duration.ofSeconds(skewSeconds));
    }
    replicas.getFirst().setClockSkew(Duration.ofSeconds(skewSeconds));
    restartBesideALostReplica();
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(alice.submit(alice.sign(bob, 1))).isInstanceOf(Outcome.Final.class);
    long maxLag = hasLedger ? 10_000 : 1_000;
    assertThat(alice.readView().zoneTime())
        .isBetween(alice.getTime() - maxLag, alice.getTime() + 1_000);
  }

  @Test
  void twoClocksThatJumpAheadBesideALostReplicaDoNotMoveTheZonesTime() {
    restartBesideALostReplica();
    simulation.runFor(Duration.ofSeconds(5));

    simulation.getHost(NodeId.LEDGER).setClockSkew(Duration.ofDays(1));
    cluster.listReplicas(0).getFirst().setClockSkew(Duration.ofDays(1));
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(alice.submit(alice.sign(bob, 1))).isInstanceOf(Outcome.Final.class);
    assertThat(alice.readView().zoneTime()).isLessThanOrEqualTo(alice.getTime() + 5_000);
  }

  private void restartBesideALostReplica() {
    cluster.listReplicas(0).getLast().crash();
    simulation.runFor(Duration.ofSeconds(2));
    for (Host replica : cluster.listReplicas(0).subList(0, 2)) {
      cluster.shutDownReplica(replica);
      simulation.runUntil(() -> !replica.isRunning(), Duration.ofMinutes(1));
      replica.start();
      simulation.runFor(Duration.ofSeconds(3));
    }
  }

  private void restartWithLedgerOnFirstHost() {
    Topology topology = cluster.getTopology();
    Topology.Node ledger = topology.getNode(NodeId.LEDGER);
    String host = topology.getNode(NodeId.ofReplica(0, 0)).host();
    List<Topology.Node> nodes = new ArrayList<>(topology.nodes());
    nodes.set(
        nodes.indexOf(ledger),
        new Topology.Node(NodeId.LEDGER, host, ledger.peerPort(), ledger.url()));
    NodeId.listReplicas(0).forEach(it -> cluster.installTopology(it, topology.withNodes(nodes)));
    restartReplicas(Duration.ZERO);
  }

  private void restartReplicas(Duration downtime) {
    cluster.listReplicas(0).forEach(Host::crash);
    simulation.runFor(downtime);
    cluster.listReplicas(0).forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(5));
  }

  @Test
  void theNextLeaderAcceptsATransferThatIsDatedByItsView() {
    // Without new ledger blocks, the zone writes no checkpoint.
    simulation.getHost(NodeId.LEDGER).pause();
    simulation.runFor(Duration.ofSeconds(1));
    Host leader = simulation.getHost(cluster.waitForLeader(0));
    leader.setClockSkew(Duration.ofSeconds(50));
    ChannelView view = alice.readView();
    leader.crash();
    simulation.getHost(NodeId.LEDGER).resume();

    Submission payment =
        alice.sign(bob.address, 700, 1, view.stateHash(), view.totals(), view.zoneTime() + 20_000);

    assertThat(alice.submit(payment)).isInstanceOf(Outcome.Final.class);
  }
}
