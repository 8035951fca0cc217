package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.runtime.config.Topology;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.StoreFixture.Leader;
import io.nereid.watchtower.history.read.ZoneArchive;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Watchtower 1 is replaced, but its old process runs on with an unrevoked certificate. Watchtower 2
 * never hears the new one, which recovers from the leader.
 */
class ReplacedProcessTest {
  private static final Duration PROPAGATION_TIME = Duration.ofSeconds(2);

  private final StoreFixture fixture = new StoreFixture(1);
  private final Simulation simulation = fixture.simulation;
  private final Leader leader = fixture.startLeader();
  private final ZoneArchive oldArchive = fixture.getArchive(1, 0);
  private final Host oldHost = fixture.watchtowers.get(1);
  private final List<Host> oldSide = List.of(oldHost, fixture.watchtowers.get(2));
  private final Host newHost = fixture.startReplacement(1, 2);
  private final List<Host> newSide = List.of(newHost, fixture.watchtowers.getFirst());

  ReplacedProcessTest() {
    simulation.getNetwork().partition(oldSide, newSide);
    simulation.runUntil(() -> !fixture.getStatus(1).recovering(), StoreFixture.TIMEOUT);
    simulation.runFor(PROPAGATION_TIME);
  }

  @Test
  void oldProcessSupportsNoCutOnceTheNewKeyIsRegistered() {
    SigningKey key = SigningKey.generate(simulation.getRandom());
    fixture.submitOrder(new OperatorOrder.RegisterWatchtower(1, 2, key.getPublicKey()), _ -> true);
    simulation.runFor(PROPAGATION_TIME);

    assertOldSideSupportsNoCutBelowAReleasedBlock();
  }

  @Test
  void oldProcessSupportsNoCutBeforeTheNewKeyIsRegistered() {
    assertOldSideSupportsNoCutBelowAReleasedBlock();
  }

  @Test
  void peerReleasesNoBlockThatOnlyTheOldProcessAlsoHolds() {
    simulation.getNetwork().partition(List.of(leader.host), newSide);
    fixture.moveAddress(oldHost);

    leader.appendBlocks(1);
    simulation.runFor(PROPAGATION_TIME);

    assertThat(fixture.getStatus(2).actionableHeight()).isEqualTo(leader.releasedHeight);
  }

  /** The operator takes a head that two recovered watchtowers report after the retirement. */
  private void assertOldSideSupportsNoCutBelowAReleasedBlock() {
    simulation.getNetwork().partition(List.of(leader.host), oldSide);
    leader.releaseBlocks(1);
    fixture.moveAddress(oldHost);
    fixture.retireKey();
    simulation.runUntil(() -> oldArchive.getStatus().retired(), StoreFixture.TIMEOUT);

    assertThat(List.of(oldArchive.getStatus(), fixture.getStatus(2)))
        .filteredOn(
            status ->
                status.retired()
                    && !status.recovering()
                    && status.stored().height() < leader.releasedHeight)
        .hasSizeLessThan(Topology.WATCHTOWER_QUORUM);
  }
}
