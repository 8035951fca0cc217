package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.acceptor.PeerTopics;
import io.nereid.watchtower.history.StoreFixture.Leader;
import io.nereid.watchtower.history.log.StoreOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A watchtower returns after its peers have stored about 2.3 MB of each of twelve zones. */
class CatchUpTest {
  private static final int RETURNING_INDEX = 2;

  private final StoreFixture fixture = new StoreFixture(1, StoreOptions.DEFAULT, 12);
  private final Simulation simulation = fixture.simulation;
  private final Host returning = fixture.watchtowers.get(RETURNING_INDEX);
  private final List<Leader> leaders =
      fixture.zones.stream().map(zone -> fixture.new Leader(zone, 0, 0)).toList();

  CatchUpTest() {
    leaders.forEach(leader -> leader.releaseBlocks(1));
    fixture.zones.forEach(fixture::waitUntilConverged);
    simulation.getNetwork().isolate(returning);
    for (Leader leader : leaders) {
      for (int i = 0; i < 300; i++) {
        leader.releaser.append(leader.zone.signPayments(24).getBlock());
      }
      leader.releaseBlocks(0);
    }
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().heal();
  }

  private boolean hasCaughtUp() {
    return fixture.zones.stream()
        .allMatch(
            zone ->
                fixture.getArchive(RETURNING_INDEX, zone.zone).getStatus().actionableHeight()
                    == zone.getHeight());
  }

  @Test
  void peersShareTheRequestsAndGetFewAtATime() {
    Map<NodeId, Integer> openCounts = new HashMap<>();
    List<Integer> observedCounts = new ArrayList<>();
    simulation
        .getNetwork()
        .addMessageObserver(
            message -> {
              if (message.topicId() == PeerTopics.REPAIR_RESPONSES.id()) {
                openCounts.merge(message.source(), -1, Integer::sum);
              }
              message
                  .decode(PeerTopics.REPAIR_REQUESTS)
                  .ifPresent(
                      request -> {
                        int openCount = openCounts.merge(message.destination(), 1, Integer::sum);
                        // Only a zone's first request is for a full batch.
                        if (request.fromHeight() == 2) {
                          observedCounts.add(openCount);
                        }
                      });
            });

    simulation.runUntil(this::hasCaughtUp, Duration.ofSeconds(2));

    assertThat(openCounts).containsOnlyKeys(NodeId.ofWatchtower(0), NodeId.ofWatchtower(1));
    assertThat(observedCounts).hasSameSizeAs(leaders).allMatch(count -> count <= 2);
  }

  @Test
  void slowHistoryBoundsTheCopiedBlocks() {
    returning.setExecutorDelay(Duration.ofSeconds(1));

    simulation.runUntil(
        () -> {
          assertThat(returning.getMetrics().getValue("nereid_watchtower_history_lag_bytes"))
              .isLessThan(9L << 20);
          return hasCaughtUp();
        },
        StoreFixture.TIMEOUT);
  }

  @Test
  void peerThatNeverAnswersDoesNotHoldTheZonesUpInTurn() {
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.topicId() == PeerTopics.REPAIR_RESPONSES.id()
                    && message.source().equals(NodeId.ofWatchtower(0)));

    // Six timeouts in turn would take 3 s.
    simulation.runUntil(this::hasCaughtUp, Duration.ofSeconds(2));
  }

  @Test
  void blockBehindALongGapIsCopiedLater() {
    Leader leader = leaders.getFirst();
    List<Long> lastHeights = new ArrayList<>();
    simulation
        .getNetwork()
        .addMessageObserver(
            message ->
                message
                    .decode(PeerTopics.REPAIR_REQUESTS)
                    .filter(request -> request.zone() == 0)
                    .ifPresent(request -> lastHeights.add(request.toHeight())));

    leader.releaseBlocks(1);
    simulation.runUntil(this::hasCaughtUp, Duration.ofSeconds(2));

    // A request ends before the first block that waits in the inbox.
    assertThat(lastHeights).containsOnly(Long.MAX_VALUE);
  }
}
