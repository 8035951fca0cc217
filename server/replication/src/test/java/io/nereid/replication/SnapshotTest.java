package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.SimulatedDrive;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTest extends RunningGroupFixture {
  @ParameterizedTest
  @ValueSource(ints = {16, 4096})
  void boundsTheDiskByEntryCountAndByBytes(int commandBytes) {
    startGroup(
        1,
        commandBytes == 16 ? new SnapshotPolicy(100, 16_384) : new SnapshotPolicy(100_000, 65_536));
    group.commandBytes = commandBytes;
    group.proposalInterval = Duration.ofMillis(1);
    group.waitForProgress(5000);
    for (Host host : group.hosts) {
      assertThat(getMetric(host, "snapshots_total")).isGreaterThan(30);
      assertThat(host.getDrive().getUsedBytes()).isLessThan(commandBytes == 16 ? 60_000 : 300_000);
      assertThat(group.getReplica(host).restoreCount).isZero();
    }
  }

  @Test
  void replaysLongLogsAfterPowerLosses() {
    startGroup(1, SnapshotPolicy.DEFAULT);
    group.proposalInterval = Duration.ofNanos(500_000);
    for (int round = 0; round < 3; round++) {
      group.waitForProgress(8000);
      group.hosts.forEach(Host::losePower);
      group.hosts.forEach(Host::start);
    }
    group.waitForProgress(8000);
  }

  @Test
  void finishesATransferWhileTheLeaderTakesNewerSnapshots() {
    startGroup(1, new SnapshotPolicy(100, 1 << 20));
    group.snapshotPaddingBytes = 12 << 20;
    group.waitForProgress(200);
    long initialSnapshotCount = getMetric(leader, "snapshots_total");
    Duration delay = Duration.ofMillis(180);
    network.setConditions(leader, follower, NetworkConditions.RELIABLE.withDelay(delay, delay));
    network.setConditions(follower, leader, NetworkConditions.RELIABLE.withDelay(delay, delay));
    replaceDisk(follower);
    simulation.runUntil(() -> group.isCaughtUp(follower), ReplicaGroup.TIMEOUT);
    assertThat(getMetric(leader, "snapshots_total")).isGreaterThan(initialSnapshotCount + 1);
    assertThat(group.getReplica(follower).restoreCount).isEqualTo(1);
  }

  /** On a slow link, the leader's later messages wait behind each reply. */
  @Test
  void requestsEachChunkOnceOnASlowLink() {
    startGroup(1, new SnapshotPolicy(100, 1 << 20));
    group.snapshotPaddingBytes = 6 << 20;
    group.waitForProgress(300);
    group.stopLoad();
    Duration delay = Duration.ofSeconds(3);
    NetworkConditions slowLink = NetworkConditions.RELIABLE.withDelay(delay, delay);
    network.addMessageObserver(
        sent -> {
          if (sent.destination().equals(follower.getNodeId())) {
            boolean isLarge = ReplicaGroup.decode(sent) instanceof Message.ChunkReply;
            network.setConditions(
                leader, follower, isLarge ? slowLink : NetworkConditions.RELIABLE);
          }
        });
    List<Message.ChunkRequest> requests = recordMessages(Message.ChunkRequest.class);

    replaceDisk(follower);
    simulation.runUntil(() -> group.isCaughtUp(follower), ReplicaGroup.TIMEOUT);

    assertThat(requests).hasSizeGreaterThan(2).doesNotHaveDuplicates();
  }

  @Test
  void repeatsARequestWhoseReplyIsLost() {
    startGroup(1, new SnapshotPolicy(100, 1 << 20));
    group.waitForProgress(2000);
    group.stopLoad();
    List<Message.ChunkRequest> requests = recordMessages(Message.ChunkRequest.class);
    network.dropMessages(
        sent -> ReplicaGroup.decode(sent) instanceof Message.ChunkReply && requests.size() < 3);

    replaceDisk(follower);
    simulation.runUntil(() -> group.isCaughtUp(follower), Duration.ofSeconds(5));

    assertThat(requests).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {SnapshotFile.NAME_PREFIX, ".log"})
  void setsCorruptFilesAsideAndRecoversFromTheLeader(String namePart) {
    startGroup(1, new SnapshotPolicy(100, 1 << 20));
    group.waitForProgress(150);
    follower.crash();
    SimulatedDrive drive = follower.getDrive();
    String path =
        drive.listPaths().stream().filter(p -> p.contains(namePart)).findFirst().orElseThrow();
    drive.corruptByte(path, path.endsWith(".log") ? 200 : 10);
    follower.start();
    group.waitForProgress(10);
    assertThat(drive.listPaths())
        .anyMatch(p -> p.contains(RecoveredState.CORRUPT_PREFIX) && p.contains(namePart));
  }
}
