package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.acceptor.PeerTopics;
import io.nereid.watchtower.history.StoreFixture.Leader;
import io.nereid.watchtower.history.read.ArchiveStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two processes of watchtower 1 act in turn. No cut may omit a block that either has released. */
class OverlappingWatchtowersTest {
  private static final Duration PROPAGATION_TIME = Duration.ofSeconds(2);

  private final StoreFixture fixture = new StoreFixture(1);
  private final Simulation simulation = fixture.simulation;
  private final SimulatedNetwork network = simulation.getNetwork();
  private final Leader leader = fixture.startLeader();
  private final Host peer = fixture.watchtowers.getFirst();
  private final Host oldHost = fixture.watchtowers.get(1);
  private final Host otherPeer = fixture.watchtowers.getLast();

  @Test
  void replacementRecoversWhatTheOldProcessReleasedBeforeTheNewKeyWasEstablished() {
    Host nextLeaderHost = simulation.getHost(NodeId.ofReplica(0, 1));
    Host newHost = fixture.startReplacement(1, 2);
    network.partition(
        List.of(oldHost, otherPeer, nextLeaderHost), List.of(newHost, peer, leader.host));
    simulation.runFor(PROPAGATION_TIME); // The replacement gets the first leader's height.
    leader.releaser.stop();

    fixture.moveAddress(oldHost);
    Leader nextLeader = fixture.new Leader(leader.zone, 1, leader.releasedHeight);
    nextLeader.releaseBlocks(1);
    nextLeader.releaser.stop();
    oldHost.losePower();

    // Heartbeats establish the new key, and the block's holder is cut off before the backfill.
    fixture.moveAddress(newHost);
    network.heal();
    network.dropMessages(sent -> sent.topicId() == PeerTopics.REPAIR_RESPONSES.id());
    simulation.runFor(Duration.ofMillis(300));
    network.isolate(otherPeer);
    fixture.retireKey();
    simulation.runFor(PROPAGATION_TIME);

    assertThat(supportsCut() && fixture.getStatus(1).stored().height() < nextLeader.releasedHeight)
        .as("%s and %s support a cut below block 6", fixture.getStatus(0), fixture.getStatus(1))
        .isFalse();
  }

  @Test
  void supersededProcessReleasesNothingAboveTheCutThatItsCopySupported() {
    Host ledger = simulation.getHost(NodeId.LEDGER);
    oldHost.pause();
    network.partition(List.of(ledger), List.of(oldHost, otherPeer, leader.host));
    Host copy = fixture.startReplacement(1, 1);
    simulation.runFor(PROPAGATION_TIME);
    fixture.retireKey();
    simulation.runUntil(this::supportsCut, PROPAGATION_TIME);
    long cutHeight = fixture.getStatus(1).stored().height();
    copy.losePower();

    fixture.moveAddress(oldHost);
    oldHost.resume();
    leader.appendBlocks(1);
    simulation.runFor(PROPAGATION_TIME);

    assertThat(leader.releasedHeight).isEqualTo(cutHeight);
  }

  @Test
  void replacedProcessThatResumesConfirmsNoStaleRead() {
    oldHost.pause();
    Host newHost = fixture.startReplacement(1, 2);
    simulation.runFor(PROPAGATION_TIME);
    network.partition(List.of(otherPeer), List.of(peer, newHost, leader.host));
    leader.releaseBlocks(1);

    fixture.moveAddress(oldHost);
    simulation.schedule(Duration.ofMillis(5), oldHost::resume);
    boolean isCurrent =
        fixture.<Boolean>waitForResult(fixture.getReader(2, 0)::awaitCurrent).orElseThrow();

    assertThat(fixture.getStatus(2).actionableHeight()).isLessThan(leader.releasedHeight);
    assertThat(isCurrent).isFalse();
  }

  /** The operator's rule for watchtower 0 and the last started process of watchtower 1. */
  private boolean supportsCut() {
    ArchiveStatus first = fixture.getStatus(0);
    ArchiveStatus second = fixture.getStatus(1);
    return List.of(first, second).stream().allMatch(it -> it.retired() && !it.recovering())
        && first.stored().equals(second.stored())
        && first.incarnations().subList(0, 2).equals(second.incarnations().subList(0, 2));
  }
}
