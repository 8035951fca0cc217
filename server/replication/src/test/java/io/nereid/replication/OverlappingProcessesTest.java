package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.simulator.Host;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The follower's identity runs on two hosts, and its address moves between them. {@link
 * ReplicaGroup} throws if a replica applies a command in the place of a committed one.
 */
class OverlappingProcessesTest extends RunningGroupFixture {
  private Host spare;

  @BeforeEach
  void startGroupWithSpareHost() {
    startGroup(1, SnapshotPolicy.DEFAULT);
    spare = simulation.addSpareHost(follower.getNodeId(), env -> group.startReplica(env, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheCommitsOfAProcessThatPausedDuringItsStart(boolean isFirstProcessStarting) {
    if (isFirstProcessStarting) {
      follower.losePower();
      runBesideOnePeer(follower, otherFollower);
    }
    follower.pause();
    runBesideOnePeer(spare, leader);
    spare.pause();
    runBesideOnePeer(follower, leader);
    follower.crash();
    assertRefusedBesideOnePeer(spare, otherFollower);
    spare.crash();

    assertRestartKeepsCommits(follower, leader);
  }

  @Test
  void keepsTheCommitsOfAProcessThatResumedAfterItsReplacementCrashed() {
    replacePausedFollower();
    spare.crash();
    leader.restart();
    runBesideOnePeer(follower, leader);
    assertRefusedBesideOnePeer(follower, leader);
    follower.crash();

    assertRestartKeepsCommits(spare, otherFollower);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheCommitsOfAReplacementAfterTheReplacedProcessResumes(boolean restartsPeer) {
    replacePausedFollower();
    if (restartsPeer) {
      otherFollower.restart();
      runMillis(5_000);
    }
    commitBesideOnePeer(spare, leader);
    spare.crash();

    assertRestartKeepsCommits(follower, otherFollower);
    group.waitForProgress(10);
  }

  @Test
  void keepsTheCommitsOfAReplacementAfterAStartingProcessResumes() {
    follower.crash();
    runBesideOnePeer(follower, leader);
    network.heal();
    replacePausedFollower();
    commitBesideOnePeer(spare, leader);
    spare.crash();

    assertRestartKeepsCommits(follower, otherFollower);
  }

  private void replacePausedFollower() {
    follower.pause();
    runWithAddress(spare);
    assertThat(group.isCaughtUp(spare)).isTrue();
  }

  /** Only the other peer holds the last commits, so {@code host} and {@code peer} must wait. */
  private void assertRestartKeepsCommits(Host host, Host peer) {
    isolateOtherPeer(peer);
    runWithAddress(host);
    assertThat(group.isLeading(host) || group.isLeading(peer)).isFalse();
    network.heal();
    group.waitForCommands(10);
  }

  private void commitBesideOnePeer(Host host, Host peer) {
    isolateOtherPeer(peer);
    runWithAddress(host);
    group.waitForCommands(10);
  }

  /** A later process has run, so {@code host} needs both peers again and commits nothing. */
  private void assertRefusedBesideOnePeer(Host host, Host peer) {
    isolateOtherPeer(peer);
    runWithAddress(host);
    int commandCount = group.getCommandCount();
    runMillis(30_000);
    assertThat(group.getCommandCount()).isEqualTo(commandCount);
    assertThat(group.isCaughtUp(host)).isFalse();
  }

  /** The two peers still reach each other. */
  private void runBesideOnePeer(Host host, Host peer) {
    network.heal();
    network.partition(List.of(host), List.of(getOtherPeer(peer)));
    runWithAddress(host);
  }

  private void isolateOtherPeer(Host peer) {
    network.heal();
    network.isolate(getOtherPeer(peer));
  }

  private Host getOtherPeer(Host peer) {
    return peer.equals(leader) ? otherFollower : leader;
  }

  private void runWithAddress(Host host) {
    moveAddress(host);
    runMillis(5_000);
  }
}
