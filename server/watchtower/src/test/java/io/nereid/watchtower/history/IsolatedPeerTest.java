package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.StoreFixture.Leader;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A second process of watchtower 1 starts while watchtower 2 hears only the first. */
class IsolatedPeerTest {
  private static final Duration PROPAGATION_TIME = Duration.ofSeconds(2);

  private final StoreFixture fixture = new StoreFixture(1);
  private final Simulation simulation = fixture.simulation;
  private final SimulatedNetwork network = simulation.getNetwork();
  private final Leader leader = fixture.startLeader();
  private final Host peer = fixture.watchtowers.getFirst();
  private final Host oldHost = fixture.watchtowers.get(1);
  private final Host isolatedPeer = fixture.watchtowers.getLast();

  @Test
  void replacementCountsOnlyOnceBothPeersRefuseTheOldProcess() {
    startBesideOnePeer(2);
    assertThat(tryRelease()).isFalse();

    network.heal();
    assertThat(tryRelease()).isTrue();
  }

  @Test
  void establishedReplacementRestartsWithAnEmptyDiskBesideOnePeer() {
    Host newHost = fixture.startReplacement(1, 2);
    simulation.runFor(PROPAGATION_TIME);
    isolatedPeer.losePower();
    peer.losePower();
    newHost.losePower();
    newHost.getDrive().wipe();
    peer.start();
    newHost.start();
    assertThat(tryRelease()).isTrue();
  }

  @Test
  void supersededProcessRecoversWhatItsCopyHasAcknowledged() {
    oldHost.pause();
    Host copy = fixture.startReplacement(1, 1);
    simulation.runFor(PROPAGATION_TIME);
    network.isolate(isolatedPeer);
    leader.releaseBlocks(1);
    copy.crash();
    network.heal();
    network.isolate(peer);
    network.isolate(leader.host);
    fixture.moveAddress(oldHost);
    oldHost.resume();
    simulation.runFor(PROPAGATION_TIME);

    assertThat(oldHost.getMetrics().getValue("nereid_watchtower_recovering", "zone", "0")).isOne();
    network.heal();
    simulation.runFor(PROPAGATION_TIME);
    assertThat(oldHost.getMetrics().getValue("nereid_watchtower_active", "zone", "0")).isOne();
  }

  /** To the other nodes, this is a restart just after the loss of watchtower 2. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/bug-replaced-watchtower-still-runs.md",
      withExceptions = AssertionError.class)
  void copyWithTheSameKeyCountsOnlyOnceBothPeersRefuseTheOldProcess() {
    startBesideOnePeer(1);
    assertThat(tryRelease()).isFalse();
  }

  private void startBesideOnePeer(int keyGeneration) {
    Host newHost = fixture.startReplacement(1, keyGeneration);
    network.partition(List.of(oldHost, isolatedPeer), List.of(newHost, peer, leader.host));
  }

  private boolean tryRelease() {
    leader.appendBlocks(1);
    return simulation.tryRunUntil(
        () -> leader.releasedHeight == leader.zone.getHeight(), Duration.ofSeconds(5));
  }
}
