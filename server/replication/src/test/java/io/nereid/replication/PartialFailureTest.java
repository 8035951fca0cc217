package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restarts beside a replica that still sends messages, but can take part in no quorum. */
class PartialFailureTest extends RunningGroupFixture {
  @BeforeEach
  void startDefaultGroup() {
    startGroup(1, SnapshotPolicy.DEFAULT);
  }

  @Test
  void commitsResumeAfterACrashBesideAReplicaThatReceivesNothing() {
    network.partitionOneWay(List.of(leader, otherFollower), List.of(follower));
    assertCommitsResumeAfterACrash();
  }

  @Test
  void commitsResumeAfterACrashBesideAReplicaWhoseSyncHangs() {
    follower.getDrive().setLatency(Duration.ofHours(1));
    assertCommitsResumeAfterACrash();
  }

  @Test
  void commitsResumeWhenAReplicaReturnsAfterItsPeersLinkHasBroken() {
    network.isolate(follower);
    runMillis(2_000);
    network.heal();
    network.partition(List.of(leader), List.of(otherFollower));
    runMillis(100);
    group.waitForCommands(10);
  }

  @Test
  void resumedHolderOfAWithdrawnRecordLetsNoEmptyReplicaJoin() {
    assertReplacedHolderLetsNoEmptyReplicaJoin(Host::pause);
  }

  /** Outside the fault model: the first holder still runs when a second replica loses its disk. */
  @Test
  @ExpectedToFail(
      value = "journal/bug-replaced-process-resumes.md",
      withExceptions = AssertionError.class)
  void isolatedHolderOfAWithdrawnRecordLetsNoEmptyReplicaJoin() {
    assertReplacedHolderLetsNoEmptyReplicaJoin(_ -> {});
  }

  private void assertReplacedHolderLetsNoEmptyReplicaJoin(Consumer<Host> holderFault) {
    Host holder = otherFollower;
    Host spare = simulation.addSpareHost(holder.getNodeId(), env -> group.startReplica(env, 0));
    network.isolate(follower);
    runMillis(2_000);
    holderFault.accept(holder);
    network.isolate(holder);
    moveAddress(spare);
    runMillis(1_000);
    network.heal();
    network.isolate(holder);
    runMillis(10_000);
    assertThat(List.of(leader, follower, spare)).allMatch(group::isCaughtUp);
    assertThat(getMetric(leader, "excludes_peer")).isZero();

    leader.losePower();
    runMillis(100);
    spare.crash();
    network.heal();
    network.isolate(follower);
    moveAddress(holder);
    replaceDisk(leader);
    runMillis(5_000);

    assertThat(List.of(leader, holder)).noneMatch(group::isLeading);
  }

  private void assertCommitsResumeAfterACrash() {
    runMillis(20_000);
    otherFollower.losePower();
    otherFollower.start();
    runMillis(100);
    group.waitForCommands(10);
  }
}
