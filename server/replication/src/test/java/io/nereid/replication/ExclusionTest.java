package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restarts beside a lost replica. {@link ReplicaGroup} throws if a commit is replaced. */
class ExclusionTest extends RunningGroupFixture {
  private static final int EXCLUSION_MILLIS = 1_300;

  private enum DiskState {
    CURRENT,
    OLD,
    EMPTY
  }

  @BeforeEach
  void startDefaultGroup() {
    startGroup(1, SnapshotPolicy.DEFAULT);
  }

  static Stream<Arguments> listLossesAndDisks() {
    return Stream.of(false, true)
        .flatMap(
            losesLeader -> Stream.of(DiskState.values()).map(it -> Arguments.of(losesLeader, it)));
  }

  @ParameterizedTest
  @MethodSource("listLossesAndDisks")
  void bothSurvivorsLosePowerInTurnAndTheLostReplicaReturns(boolean losesLeader, DiskState disk) {
    Host lost = losesLeader ? leader : follower;
    List<Host> survivors = group.listOthers(lost);
    List<DiskImage> backups = survivors.stream().map(it -> it.getDrive().copyImage()).toList();
    lost.losePower();
    runMillis(EXCLUSION_MILLIS);

    for (int index : List.of(0, 0, 1, 0, 1, 1)) {
      Host host = survivors.get(index);
      host.losePower();
      runMillis(3_000);
      switch (disk) {
        case CURRENT -> {}
        case OLD -> host.getDrive().restoreImage(backups.get(index));
        case EMPTY -> host.getDrive().wipe();
      }
      host.start();
      group.waitForCommands(20);
      assertThat(survivors).allMatch(group::isCaughtUp);
    }

    lost.start();
    group.waitForProgress(10);
    network.isolate(survivors.getFirst());
    group.waitForCommands(50);
  }

  @Test
  void survivorsThatRestartTogetherWaitForTheLostReplica() {
    leader.losePower();
    runMillis(EXCLUSION_MILLIS);
    follower.restart();
    otherFollower.restart();
    assertNoLeaderUntil(leader::start);
  }

  @Test
  void aReturningReplicaWaitsForTheHolderOrItsReplacement() {
    network.isolate(follower);
    runMillis(EXCLUSION_MILLIS);
    otherFollower.losePower();
    network.heal();
    assertNoLeaderUntil(() -> replaceDisk(otherFollower));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/bug-returning-replica-waits-for-readmission.md",
      withExceptions = AssertionError.class)
  void aReturningReplicaFormsAQuorumAtOnce() {
    network.isolate(follower);
    runMillis(EXCLUSION_MILLIS);
    network.heal();
    leader.pause();
    assertThat(group.tryWaitForCommands(10)).isTrue();
  }

  @Test
  void aBrokenLinkEndsNeitherCommitsNorRestarts() {
    network.partition(List.of(follower), List.of(otherFollower));
    runMillis(EXCLUSION_MILLIS);
    for (Host host : List.of(follower, otherFollower, leader)) {
      replaceDisk(host);
      group.waitForCommands(50);
      assertThat(group.isCaughtUp(host)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingCommitsWithAnExcludedReplica(boolean restartsAuthor) {
    network.isolate(follower);
    runMillis(EXCLUSION_MILLIS);
    if (restartsAuthor) {
      leader.restart();
      group.waitForCommands(10);
    }
    network.heal();
    network.isolate(otherFollower);
    runMillis(20);
    int commandCount = group.getCommandCount();
    runMillis(5_000);
    assertThat(group.getCommandCount()).isEqualTo(commandCount);

    follower.losePower();
    network.heal();
    replaceDisk(leader);
    group.waitForCommands(10);
  }

  @Test
  void theRecordBoundsCommitsThatTheHolderLacks() {
    commitWithoutOtherFollowerAndExcludeLeader();
    replaceDisk(follower);
    network.dropMessages(_ -> false);
    assertNoLeaderUntil(network::heal);
  }

  @Test
  void aRecordForANewHolderIncludesTheBoundOfItsAuthorsStart() {
    commitWithoutOtherFollowerAndExcludeLeader();
    replaceDisk(follower);
    runMillis(EXCLUSION_MILLIS);
    otherFollower.restart();
    runMillis(EXCLUSION_MILLIS);
    follower.restart();
    network.dropMessages(_ -> false);
    assertNoLeaderUntil(network::heal);
  }

  @Test
  void theRecordBoundsATermThatTheHolderHasNotSeen() {
    int term = (int) getMetric(leader, "term") + 5;
    group.stopLoad();
    network.dropMessages(
        sent ->
            ReplicaGroup.decode(sent) instanceof Message.RequestVote request
                && request.term() != term);
    network.partition(List.of(leader), List.of(otherFollower));
    LogPosition last = new LogPosition(term - 1, 1_000);
    sendAs(leader, follower, new Message.RequestVote(Message.VoteKind.TRANSFER, term, last));
    runMillis(5);
    leader.losePower();
    runMillis(EXCLUSION_MILLIS);
    replaceDisk(follower);
    runMillis(10);
    assertThat(getMetric(otherFollower, "term")).isLessThan(term);

    List<Message.Vote> votes = recordMessages(Message.Vote.class);
    sendAs(otherFollower, follower, new Message.RequestVote(Message.VoteKind.TRANSFER, term, last));
    runMillis(10);

    assertThat(votes).containsOnly(new Message.Vote(false, term, false));
  }

  @Test
  void aReplacedProcessIsRefusedAfterThePeersCompactionAndPowerLoss() {
    startGroup(1, new SnapshotPolicy(20, 1024));
    Host spare = simulation.addSpareHost(follower.getNodeId(), env -> group.startReplica(env, 0));
    follower.pause();
    moveAddress(spare);
    group.waitForCommands(300);
    spare.crash();
    network.isolate(leader);
    otherFollower.losePower();
    otherFollower.start();

    moveAddress(follower);
    runMillis(1_000);

    assertThat(group.discardCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartedReplicaIsContinuousWhereTwoWere(boolean losesLeader) {
    markContinuous(losesLeader ? follower : leader, 0, 1);
    markContinuous(otherFollower, 1, 2);
    if (losesLeader) {
      leader.losePower();
      runMillis(2 * EXCLUSION_MILLIS);
    }
    replaceDisk(follower);
    runMillis(EXCLUSION_MILLIS);
    assertThat(listContinuousParts(follower)).containsExactly(1);
  }

  @Test
  void aHolderPassesNoContinuityOnFromAnEarlierExclusion() {
    markContinuous(follower, 0);
    markContinuous(otherFollower, 0);
    leader.losePower();
    runMillis(2 * EXCLUSION_MILLIS);
    follower.losePower();
    leader.start();
    follower.start();
    group.waitForProgress(10);
    leader.restart();
    follower.restart();
    runMillis(EXCLUSION_MILLIS);
    leader.losePower();
    runMillis(2 * EXCLUSION_MILLIS);
    assertThat(group.isCaughtUp(follower)).isTrue();
    assertThat(listContinuousParts(follower)).isEmpty();
  }

  @Test
  void aHolderThatLacksARecordedCommitPassesNoContinuityOn() {
    group.hosts.forEach(host -> markContinuous(host, 0));
    commitWithoutOtherFollowerAndExcludeLeader();
    runMillis(EXCLUSION_MILLIS);
    follower.restart();
    network.dropMessages(_ -> false);
    runMillis(EXCLUSION_MILLIS);
    assertThat(group.isCaughtUp(follower)).isTrue();
    assertThat(listContinuousParts(follower)).isEmpty();
  }

  private void markContinuous(Host host, int... parts) {
    IntStream.of(parts).forEach(group.getReplica(host).log::markContinuous);
  }

  private List<Integer> listContinuousParts(Host host) {
    return Stream.of(0, 1, 2).filter(group.getReplica(host).log::isContinuous).toList();
  }

  private void commitWithoutOtherFollowerAndExcludeLeader() {
    network.dropMessages(
        sent ->
            switch (ReplicaGroup.decode(sent)) {
              case Message.Append _ -> sent.destination().equals(otherFollower.getNodeId());
              case Message.RequestVote _ -> true;
              default -> false;
            });
    group.waitForCommands(10);
    network.isolate(leader);
    runMillis(EXCLUSION_MILLIS);
  }

  private void assertNoLeaderUntil(Runnable repair) {
    runMillis(5_000);
    assertThat(group.hosts).noneMatch(group::isLeading);
    repair.run();
    group.waitForProgress(10);
  }
}
