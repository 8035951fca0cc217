package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.RestartMemory;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentMessage;
import io.nereid.simulator.SimulatedRestartMemory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that crashes needs only one peer, unless its disk or its record may be old. */
class RestartRecordTest extends RunningGroupFixture {
  private static final int FLAG = 7;

  @BeforeEach
  void startDefaultGroup() {
    startGroup(1, SnapshotPolicy.DEFAULT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void needsOnePeerAfterEachCrash(boolean isLeader) {
    Host target = isLeader ? leader : follower;
    otherFollower.crash();
    for (int crashCount = 0; crashCount < 3; crashCount++) {
      target.restart();
      runMillis(2_000);
      group.waitForCommands(10);
      assertThat(group.isCaughtUp(target)).isTrue();
    }
  }

  @Test
  void needsOnePeerAfterCrashesAtEachStepOfTheStart() {
    otherFollower.crash();
    for (int millis = 0; millis < 20; millis++) {
      leader.restart();
      runMillis(millis);
    }
    runMillis(2_000);
    group.waitForCommands(10);
  }

  @Test
  void needsOnePeerIfTheAnnouncedShutdownIsLost() {
    otherFollower.crash();
    network.dropMessages(sent -> ReplicaGroup.decode(sent) instanceof Message.Shutdown);
    shutDown(follower);
    runMillis(100);
    follower.restart();
    group.waitForCommands(10);
    assertThat(group.isCaughtUp(follower)).isTrue();
  }

  @Test
  void waitsWithAnOldDisk() {
    DiskImage backup = follower.getDrive().copyImage();
    commitWithoutOtherFollower();
    follower.crash();
    follower.getDrive().restoreImage(backup);

    assertStartWaitsForLeader();
  }

  @Test
  void waitsWithAnEmptyDisk() {
    commitWithoutOtherFollower();
    follower.crash();
    follower.getDrive().wipe();

    assertStartWaitsForLeader();
  }

  @Test
  void waitsWithAnUnreadableRecord() {
    commitWithoutOtherFollower();
    follower.crash();
    follower.getRestartMemory().write(Bytes.parse("02ff"));

    assertStartWaitsForLeader();
  }

  @Test
  void waitsOnItsFormerHostEvenAfterDelayedProbesFromThere() {
    List<SentMessage> probes = new ArrayList<>();
    network.addMessageObserver(
        sent -> {
          if (sent.source().equals(follower.getNodeId())
              && ReplicaGroup.decode(sent) instanceof Message.Probe) {
            probes.add(sent);
          }
        });
    follower.restart();
    group.waitForProgress(10);
    List<SentMessage> oldProbes = List.copyOf(probes);
    Runnable moveBack = moveFollower();
    group.waitForProgress(10);
    commitWithoutOtherFollower();
    network.heal();
    network.isolate(leader);
    for (SentMessage sent : oldProbes) {
      follower
          .getEnvironment()
          .network()
          .sendBytes(sent.destination(), sent.topicId(), sent.payload().array());
    }
    runMillis(1);
    moveBack.run();

    assertStartWaitsForLeader();
  }

  /** The start on the other host needs only the leader, so the other follower never notices it. */
  @Test
  void waitsOnTheHostThatItLeftWithACleanShutdown() {
    commitWithoutOtherFollower();
    shutDown(follower);
    runMillis(100);
    Runnable moveBack = moveFollower();
    group.waitForCommands(10);
    moveBack.run();

    assertStartWaitsForLeader();
  }

  @Test
  void leavesNoRecordUntilItHasCaughtUpFromAnEmptyDisk() {
    commitWithoutOtherFollower();
    network.heal();
    network.dropMessages(sent -> ReplicaGroup.decode(sent) instanceof Message.Append);
    replaceDisk(follower);
    runMillis(10);
    follower.crash();

    assertStartWaitsForLeader();
  }

  @Test
  void waitsIfASecondProcessHasUsedItsIdentity() {
    var probe = new PeerSessions.Packet(ReplicaGroup.LOG_HASH, 0, new Message.Probe(1));
    follower.getEnvironment().network().send(otherFollower.getNodeId(), PeerSessions.TOPIC, probe);
    runMillis(3_000);
    follower.crash();

    assertStartWaitsForLeader();
  }

  @Test
  void waitsWithTheRecordOfAnEarlierProcessThatThePeerHasSeenReplaced() {
    follower.crash();
    Bytes record = follower.getRestartMemory().read();
    DiskImage backup = follower.getDrive().copyImage();
    follower.start();
    runMillis(3_000);
    commitWithoutOtherFollower();
    follower.crash();
    follower.getRestartMemory().write(record);
    follower.getDrive().restoreImage(backup);

    assertStartWaitsForLeader();
  }

  @Test
  void keepsAFlagOnlyWhileItsDiskIsProvenCurrent() {
    follower.getLoop().execute(() -> group.getReplica(follower).log.setFlag(FLAG));
    runMillis(1);
    follower.restart();
    group.waitForProgress(10);
    assertThat(group.getReplica(follower).log.hasFlag(FLAG)).isTrue();

    replaceDisk(follower);
    group.waitForProgress(10);
    follower.restart();
    group.waitForProgress(10);
    assertThat(group.getReplica(follower).log.hasFlag(FLAG)).isFalse();
  }

  private void commitWithoutOtherFollower() {
    network.isolate(otherFollower);
    group.waitForCommands(10);
  }

  /** Starts the follower on another host with a copy of its disk. The result stops it there. */
  private Runnable moveFollower() {
    follower.crash();
    DiskImage disk = follower.getDrive().copyImage();
    RestartMemory memory = follower.getRestartMemory();
    follower.setRestartMemory(new SimulatedRestartMemory());
    follower.start();
    return () -> {
      follower.crash();
      follower.getDrive().restoreImage(disk);
      follower.setRestartMemory(memory);
    };
  }

  private void assertStartWaitsForLeader() {
    network.heal();
    network.isolate(leader);
    follower.start();
    runMillis(5_000);
    assertThat(group.hosts).noneMatch(group::isLeading);
    assertThat(group.getReplica(follower).log.getCommonVersion()).isZero();
    network.heal();
    group.waitForProgress(10);
  }
}
