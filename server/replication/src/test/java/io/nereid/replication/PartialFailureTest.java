package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.MultiplexedNetwork;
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
    assertReplacedHolderLetsNoEmptyReplicaJoin(Host::pause, true);
  }

  /** A replica that reaches a revoked holder has not fetched the revocations yet. */
  @Test
  void revokedHolderOfAWithdrawnRecordLetsNoEmptyReplicaJoin() {
    assertReplacedHolderLetsNoEmptyReplicaJoin(_ -> {}, false);
  }

  /** Outside the fault model: two processes run with one certificate, which nobody has revoked. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/bug-replaced-process-resumes.md",
      withExceptions = AssertionError.class)
  void clonedHolderOfAWithdrawnRecordLetsNoEmptyReplicaJoin() {
    assertReplacedHolderLetsNoEmptyReplicaJoin(_ -> {}, true);
  }

  @Test
  void replicaJoinsByItsRecordOnceItHasTheRevocations() {
    network.isolate(follower);
    runMillis(2_000);
    replaceDisk(otherFollower);
    setHasCurrentRevocations(otherFollower, false);
    runMillis(5_000);
    assertThat(group.isCaughtUp(otherFollower)).isFalse();

    setHasCurrentRevocations(otherFollower, true);
    group.waitForCommands(10);
  }

  @Test
  void replicaWithoutTheRevocationsJoinsByBothPeersAndWithdrawsItsRecord() {
    shutDown(follower);
    runMillis(500);
    follower.restart();
    setHasCurrentRevocations(follower, false);
    runMillis(5_000);
    assertThat(group.isCaughtUp(follower)).isTrue();

    for (Host peer : List.of(leader, otherFollower)) {
      List<Message.ProbeReply> replies = recordMessages(Message.ProbeReply.class);
      sendAs(follower, peer, new Message.Probe());
      runMillis(100);
      assertThat(replies).isNotEmpty().allMatch(reply -> reply.heldRecord() == null);
    }
  }

  private static void setHasCurrentRevocations(Host host, boolean hasCurrentRevocations) {
    ((MultiplexedNetwork) host.getEnvironment().network())
        .setHasCurrentRevocations(hasCurrentRevocations);
  }

  private void assertReplacedHolderLetsNoEmptyReplicaJoin(
      Consumer<Host> holderFault, boolean hasCurrentRevocations) {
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
    setHasCurrentRevocations(leader, hasCurrentRevocations);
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
