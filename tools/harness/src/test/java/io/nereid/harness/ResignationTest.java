package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that cannot serve, while its followers could. */
class ResignationTest extends ZoneFixture {
  private static final Duration RESIGN_BOUND = Duration.ofSeconds(6);

  private final Host leader = waitForLeader(0);

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void leaderThatAloneLosesItsWatchtowersHandsOver(int lostCount) {
    network.partition(List.of(leader), watchtowers.subList(0, lostCount));
    simulation.runFor(RESIGN_BOUND);
    assertThat(waitForLeader(0)).isNotSameAs(leader);
    pay(alice, carol, 5);
  }

  @Test
  void leaderThatAloneLosesTheLedgerHandsOverBeforeTheSeal() {
    Claim exit = ledger.signExit(alice);
    network.partition(List.of(leader), List.of(simulation.getHost(NodeId.LEDGER)));
    cluster.submitClaim(exit);
    ledger.runForBlocks(WINDOW + 1);
    assertThat(ledger.readZone(0).isSealed()).isFalse();
    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(10_000);
  }

  /** The outages start and end at different phases of the replicas' probes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outageOfAllReplicasCausesNoElection(boolean losesLedger) {
    long term = readTerm();
    List<Host> lost = losesLedger ? List.of(simulation.getHost(NodeId.LEDGER)) : watchtowers;
    for (int millis = 1_000; millis < 8_000; millis += 730) {
      network.partition(replicas, lost);
      simulation.runFor(Duration.ofMillis(millis));
      network.heal();
      simulation.runFor(Duration.ofSeconds(4));
    }
    assertThat(readTerm()).isEqualTo(term);
    pay(alice, carol, 5);
  }

  @Test
  void leaderWithTwoWatchtowersStays() {
    long term = readTerm();
    network.partition(List.of(leader), watchtowers.subList(0, 1));
    simulation.runFor(RESIGN_BOUND.multipliedBy(2));
    assertThat(readTerm()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneOfTwoLeadersWithoutARouteHandsOverAndStaysAway(boolean isOneWay) {
    Host otherLeader = waitForLeader(1);
    simulation.runFor(Duration.ofSeconds(8));
    long term = readTerm();
    network.partitionOneWay(List.of(otherLeader), List.of(leader));
    if (!isOneWay) {
      network.partitionOneWay(List.of(leader), List.of(otherLeader));
    }

    simulation.runFor(Duration.ofSeconds(isOneWay ? 9 : 7));

    Host successor = waitForLeader(1);
    assertThat(successor).isNotSameAs(otherLeader);
    simulation.runFor(Duration.ofSeconds(2));
    pay(alice, carol, 5);
    simulation.runFor(Duration.ofSeconds(70));
    assertThat(waitForLeader(1)).isSameAs(successor);
    assertThat(readTerm()).isEqualTo(term);
  }

  @Test
  void leaderThatAloneLosesAnotherGroupHandsOver() {
    simulation.runFor(Duration.ofSeconds(8));
    network.partition(List.of(leader), cluster.listReplicas(1));
    simulation.runFor(Duration.ofSeconds(7));
    assertThat(waitForLeader(0)).isNotSameAs(leader);
    simulation.runFor(Duration.ofSeconds(2));
    pay(alice, carol, 5);
  }

  @Test
  void outagesOfAnotherGroupAndOfARouteToAFollowerCauseNoElection() {
    long term = readTerm();
    List<Host> otherGroup = cluster.listReplicas(1);
    for (int millis = 1_000; millis < 14_000; millis += 1_730) {
      network.partition(replicas, otherGroup);
      simulation.runFor(Duration.ofMillis(millis));
      network.heal();
      simulation.runFor(Duration.ofSeconds(4));
    }
    Host otherLeader = waitForLeader(1);
    network.partition(
        List.of(leader), otherGroup.stream().filter(it -> it != otherLeader).toList());
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(readTerm()).isEqualTo(term);
  }

  @Test
  void leaderThatReconnectsThreeSecondsAfterItsFollowersStays() {
    long term = readTerm();
    List<Host> otherGroup = cluster.listReplicas(1);
    network.partition(replicas, otherGroup);
    simulation.runFor(Duration.ofSeconds(12));
    network.heal();
    network.partition(List.of(leader), otherGroup);
    simulation.runFor(Duration.ofSeconds(3));
    network.heal();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(readTerm()).isEqualTo(term);
  }

  private long readTerm() {
    return leader.getMetrics().getValue("nereid_raft_term");
  }
}
