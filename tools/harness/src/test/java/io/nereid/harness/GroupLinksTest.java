package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Simulation;
import io.nereid.zone.leader.LinkUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** The second segment can enter the next round while the first one is verified. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 120})
  void linkRecoversFromConsecutiveInvalidSegments(int gapMicros) {
    AtomicBoolean isDropping = new AtomicBoolean(true);
    simulation
        .getNetwork()
        .dropMessages(message -> isDropping.get() && message.decode(LinkUpdate.TOPIC).isPresent());
    Account payer = accounts.getFirst();
    Account payee = accounts.get(4);
    for (int count = 0; count < 2; count++) {
      var _ = payer.sendBatch(firstLeader, payer.signPipeline(Collections.nCopies(40, payee), 1));
      simulation.runFor(Duration.ofMillis(30));
    }
    List<LinkUpdate> dropped = updates.stream().filter(LinkUpdate::hasSegments).toList();
    assertThat(dropped).hasSize(2);
    isDropping.set(false);

    for (LinkUpdate update : dropped) {
      SignedHeader block = Objects.requireNonNull(update.zones().getLast().block());
      SignedHeader forged = block.header().sign(payer.key);
      DebitSegment segment =
          Objects.requireNonNull(update.listLinks().getFirst().debits()).toSegment(forged);
      simulation
          .getHost(firstLeader)
          .getEnvironment()
          .network()
          .send(secondLeader, LinkUpdate.TOPIC, BlockForger.createLinkUpdate(0, 4, segment));
      simulation.runFor(Duration.ofNanos(gapMicros * 1_000L));
    }
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(payee.readBalance()).isEqualTo(10_080);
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
