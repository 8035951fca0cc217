package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Simulation;
import io.nereid.zone.leader.LinkUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The updates between two groups of four zones. */
class GroupLinksTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(8).withGroupSize(4));
  private final List<Account> accounts =
      IntStream.range(0, 8).mapToObj(zone -> new Account(cluster, zone, 10_000)).toList();
  private final NodeId firstLeader = cluster.waitForLeader(0);
  private final NodeId secondLeader = cluster.waitForLeader(4);

  /** From the first group's leader to the second's. */
  private final List<LinkUpdate> updates = new ArrayList<>();

  @BeforeEach
  void recordUpdates() {
    simulation.runFor(Duration.ofSeconds(1));
    simulation
        .getNetwork()
        .addMessageObserver(
            message -> {
              if (message.source().equals(firstLeader)
                  && message.destination().equals(secondLeader)) {
                message.decode(LinkUpdate.TOPIC).ifPresent(updates::add);
              }
            });
  }

  @Test
  void idleGroupSendsOnlyEmptyHeartbeats() {
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(updates).hasSizeBetween(30, 42).allMatch(update -> update.zones().isEmpty());
  }

  @Test
  void blockSendsOneHeaderForAllZonesOfAGroup() {
    Account payer = accounts.getFirst();
    List<Submission> pipeline = payer.signPipeline(accounts.subList(4, 8), 1);

    assertThat(cluster.await(payer.sendBatch(firstLeader, pipeline)))
        .hasSize(4)
        .allMatch(Outcome.Final.class::isInstance);
    assertThat(updates)
        .filteredOn(LinkUpdate::hasSegments)
        .singleElement()
        .satisfies(update -> assertThat(update.zones()).hasSize(1))
        .satisfies(update -> assertThat(update.listLinks()).hasSize(4));
  }

  @Test
  void lostUpdateIsNoticedAtTheNextHeartbeat() {
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.decode(LinkUpdate.TOPIC).filter(LinkUpdate::hasSegments).isPresent());
    Account payer = accounts.get(1);
    Duration start = simulation.getElapsedTime();

    assertThat(payer.submit(payer.sign(accounts.get(6), 1))).isInstanceOf(Outcome.Final.class);
    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofMillis(750));
    assertThat(updates).filteredOn(LinkUpdate::isComplete).hasSize(1);
  }

  @Test
  void groupCannotSpeakForAnotherGroupsZone() {
    LinkUpdate.ZoneUpdate full = new LinkUpdate.ZoneUpdate(1, true, 0, null, List.of());
    simulation
        .getHost(secondLeader)
        .getEnvironment()
        .network()
        .send(
            firstLeader, LinkUpdate.TOPIC, new LinkUpdate(0, 1, false, false, null, List.of(full)));
    simulation.runFor(Duration.ofMillis(50));
    Account payer = accounts.getFirst();

    assertThat(payer.submit(payer.sign(new Account(cluster, 1, 0), 1)))
        .isInstanceOf(Outcome.Final.class);
    assertThat(
            simulation
                .getHost(firstLeader)
                .getMetrics()
                .getValue("nereid_zone_recipient_queries_total", "zone", "0"))
        .isZero();
  }
}
