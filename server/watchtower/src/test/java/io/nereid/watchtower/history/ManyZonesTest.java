package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.watchtower.acceptor.PeerTopics;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Watchtowers that share more zones than a heartbeat repeats. */
class ManyZonesTest {
  private static final int ZONE_COUNT = 70;

  private final StoreFixture fixture =
      new StoreFixture(1, StoreFixture.UNTRIMMED_OPTIONS, ZONE_COUNT);

  @Test
  void emptyWatchtowerRecoversEveryIdleZoneFromShortLossyHeartbeats() {
    List<StoreFixture.Leader> leaders =
        fixture.zones.stream().map(zone -> fixture.new Leader(zone, 0, 0)).toList();
    leaders.forEach(leader -> leader.releaseBlocks(2));
    fixture.zones.forEach(fixture::waitUntilConverged);
    leaders.forEach(leader -> leader.releaser.stop());
    fixture.simulation.runFor(Duration.ofSeconds(1));
    IntSummaryStatistics reportCounts = new IntSummaryStatistics();
    Host host = fixture.watchtowers.getFirst();
    fixture
        .simulation
        .getNetwork()
        .addMessageObserver(
            message ->
                message
                    .decode(PeerTopics.HEARTBEATS)
                    .filter(_ -> !message.source().equals(host.getNodeId()))
                    .ifPresent(heartbeat -> reportCounts.accept(heartbeat.chains().size())));
    fixture.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE.withLoss(0.1));

    host.losePower();
    host.getDrive().wipe();
    host.start();

    fixture.zones.forEach(fixture::waitUntilConverged);
    assertThat(reportCounts.getMax()).isBetween(1, ZONE_COUNT / 2);
  }
}
