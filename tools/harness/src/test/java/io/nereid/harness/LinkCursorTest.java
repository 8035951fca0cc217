package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sender's watchtowers hold whole receipts, whichever watchtowers the recipient's zone has. */
class LinkCursorTest {
  private final Simulation simulation = new Simulation(1);

  @ParameterizedTest
  @CsvSource({"3, true", "4, false", "6, false"})
  void oneWatchtowerServesReceiptsAfterEveryOtherNodeIsLost(int watchtowerCount, boolean usesCursors) {
    List<Entry> entries = new ArrayList<>();
    simulation
        .getNetwork()
        .addMessageObserver(
            message ->
                message.decode(ReleaseTopics.BLOCKS).ifPresent(block -> entries.addAll(block.entries())));
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation, SimulatedCluster.Options.ofZones(2).withWatchtowers(watchtowerCount));
    Account payer = new Account(cluster, 0, 100);
    Account payee = new Account(cluster, 1, 1);
    List<Receipt> receipts = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      receipts.add(((Outcome.Final) payer.submit(payer.sign(payee, 1))).receipt());
      if (index == 2) {
        // The next leader starts from a cursor that lacks the last payment.
        Host leader = simulation.getHost(cluster.waitForLeader(0));
        leader.crash();
        leader.start();
      }
    }
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(entries.stream().anyMatch(Entry.Cursors.class::isInstance)).isEqualTo(usesCursors);
    assertThat(entries.stream().anyMatch(Entry.Confirmation.class::isInstance)).isEqualTo(!usesCursors);

    Host survivor = cluster.listWatchtowers(0).getFirst();
    for (int zone = 0; zone < 2; zone++) {
      cluster.listReplicas(zone).forEach(Host::pause);
      cluster.listWatchtowers(zone).stream().filter(host -> !host.equals(survivor)).forEach(Host::pause);
    }
    List<StateRecord> states =
        payer
            .readAt(survivor.getNodeId(), "/states", Map.of("consistency", "stale"))
            .decodeJson(StatePage.class)
            .states();
    assertThat(states).extracting(StateRecord::toReceipt).isEqualTo(receipts);
  }
}
