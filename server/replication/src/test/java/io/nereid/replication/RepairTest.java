package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.disk.ForeignDataException;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest extends RunningGroupFixture {
  private static final Hash OTHER_NETWORK = new Hash(0, 0, 0, 1);

  @BeforeEach
  void startGroupWithSnapshots() {
    startGroup(1, new SnapshotPolicy(1_000, 1 << 20));
    group.waitForProgress(1_300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatDiffersFromBothPeersCopiesTheirState(boolean isLeader) {
    Host divergent = isLeader ? leader : follower;
    group.getReplica(divergent).extraState = 1;
    runMillis(3_000);
    group.waitForProgress(10);
    assertThat(group.getReplica(divergent).extraState).isZero();
    assertThat(group.discardCount).isEqualTo(1);
  }

  @Test
  void twoReplicasThatDifferReportItAndKeepTheirStates() {
    otherFollower.crash();
    group.getReplica(follower).extraState = 1;
    runMillis(10_000);
    assertThat(group.getReplica(follower).log.isDivergent()).isTrue();
    assertThat(group.discardCount).isZero();
  }

  @Test
  void aSnapshotThatRestoresAnotherStateIsDiscardedBeforeAnyMessageArrives() {
    network.dropMessages(sent -> ReplicaGroup.decode(sent) instanceof Message.Status);
    group.getReplica(follower).extraState = 1; // A snapshot does not hold it.
    group.waitForProgress(1_300);
    network.isolate(follower);
    follower.restart();
    runMillis(100);
    assertThat(group.discardCount).isEqualTo(1);
    network.heal();
    group.waitForProgress(10);
  }

  @Test
  void aLeaderReplacesItsDamagedSnapshotBeforeItSendsIt() {
    group.stopLoad();
    leader.getDrive().listPaths().stream()
        .filter(path -> path.contains(SnapshotFile.NAME_PREFIX))
        .forEach(path -> leader.getDrive().corruptByte(path, 10));
    replaceDisk(follower);
    group.waitForProgress(0);
    assertThat(group.isLeading(leader)).isTrue();
    assertThat(group.discardCount).isZero();
  }

  @Test
  void aLeaderThatCannotReadAnUncommittedEntryLetsItsPeersContinue() {
    group.stopLoad();
    network.dropMessages(
        sent ->
            ReplicaGroup.decode(sent) instanceof Message.Append append
                && !append.entries().isEmpty());
    // The cache holds 256 entries, so the first of these is read from the disk.
    for (int index = 0; index < 300; index++) {
      propose(100);
    }
    runMillis(200);
    SimulatedDrive drive = leader.getDrive();
    drive.listPaths().stream()
        .filter(path -> path.endsWith(".log"))
        .forEach(path -> drive.writeFile(path, Bytes.EMPTY));
    runMillis(200);
    network.dropMessages(_ -> false);

    group.loadEnabled = true;
    group.waitForProgress(10);
    assertThat(group.discardCount).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {SnapshotFile.NAME_PREFIX, ".log"})
  void damageThatNobodyReadsIsFoundAndReplaced(String namePart) {
    group.stopLoad();
    long snapshotCount = getMetric(follower, "snapshots_total");
    SimulatedDrive drive = follower.getDrive();
    String path =
        drive.listPaths().stream().filter(p -> p.contains(namePart)).findFirst().orElseThrow();
    drive.makeUnreadable(path, path.endsWith(".log") ? 60_000 : 0);
    runMillis(70_000);
    assertThat(getMetric(follower, "snapshots_total")).isEqualTo(snapshotCount + 1);
    assertThat(
            follower.getMetrics().getValue("nereid_health_check_failed", "check", "data_damaged"))
        .isZero();
    assertThat(group.isCaughtUp(follower)).isTrue();
  }

  @Test
  void aReplicaThatStaysBehindIsNotReady() {
    network.dropMessages(
        sent ->
            sent.destination().equals(follower.getNodeId())
                && !(ReplicaGroup.decode(sent) instanceof Message.Status));
    runMillis(13_000);
    assertThat(group.isCaughtUp(follower)).isFalse();
    assertThat(follower.getMetrics().getValue("nereid_health_check_failed", "check", "lagging"))
        .isEqualTo(1);
    network.dropMessages(_ -> false);
    group.waitForProgress(10);
  }

  @Test
  void refusesTheFilesOfAnotherNetwork() {
    group.networkId = OTHER_NETWORK;
    assertThatThrownBy(follower::restart)
        .rootCause()
        .isInstanceOf(ForeignDataException.class)
        .hasMessageContainingAll("generation-0/", ".log");
  }

  @Test
  void anEmptyReplicaOfAnotherNetworkNeverCountsInTheQuorum() {
    group.networkId = OTHER_NETWORK;
    replaceDisk(follower);
    runMillis(2_000);
    otherFollower.crash();
    runMillis(100);
    int commandCount = group.getCommandCount();
    runMillis(5_000);
    assertThat(group.getCommandCount()).isEqualTo(commandCount);
    assertThat(group.isCaughtUp(follower)).isFalse();
  }
}
