package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.runtime.membership.ProcessNumbers;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.Topologies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RaftLogTest extends RunningGroupFixture {
  private static final Duration STALLED = Duration.ofDays(1);

  @BeforeEach
  void startDefaultGroup() {
    startGroup(1, SnapshotPolicy.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({"true,false,false,1", "false,true,false,1", "true,true,false,0", "false,true,true,0"})
  void appliesOnlyWhatTwoReplicasHaveSynced(
      boolean leaderStalled, boolean followerStalled, boolean otherStalled, int expectedCount) {
    group.stopLoad();
    int initialCount = group.getCommandCount();
    Map.of(leader, leaderStalled, follower, followerStalled, otherFollower, otherStalled)
        .forEach(
            (host, stalled) ->
                host.getDrive().setLatency(stalled ? STALLED : Duration.ofMillis(1)));
    propose(16);
    runMillis(2000);
    assertThat(group.getCommandCount() - initialCount).isEqualTo(expectedCount);
    assertThat(group.isLeading(leader)).isTrue();
  }

  @Test
  void sendsOneMessageAndOneAckForEachEntryAndFollower() {
    List<Message> messages = recordMessages(Message.class);
    Duration startTime = simulation.getElapsedTime();
    group.waitForCommands(100);
    messages.removeIf(Message.Status.class::isInstance);
    // Each of the six directions has a heartbeat every 200 ms, whatever the number of entries.
    long periodCount =
        Math.ceilDiv(simulation.getElapsedTime().minus(startTime).toNanos(), 200_000_000L);
    assertThat(messages)
        .filteredOn(Message.Heartbeat.class::isInstance)
        .hasSizeBetween(6 * (int) (periodCount - 1), 6 * (int) periodCount);
    messages.removeIf(Message.Heartbeat.class::isInstance);
    assertThat(messages.size()).isBetween(396, 404);
  }

  @Test
  void splitsLargeCommandsIntoSeparateMessages() {
    group.stopLoad();
    network.isolate(follower);
    for (int i = 0; i < 6; i++) {
      propose(4 << 20);
    }
    group.waitForCommands(6);
    List<Message.Append> appends = recordMessages(Message.Append.class);
    network.heal();
    group.waitForProgress(0);
    assertThat(appends.stream().map(append -> append.entries().size())).containsOnly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, (4 << 20) + 1})
  void rejectsACommandOfInvalidSize(int byteCount) {
    assertThatThrownBy(() -> group.getReplica(leader).log.propose(new byte[byteCount]))
        .hasMessage("command has " + byteCount + " bytes, expected 1 to 4194304");
  }

  @Test
  void findsAFollowersLastEntryWithOneRejection() {
    follower.crash();
    group.waitForCommands(1000);
    List<Message.Reject> rejections = recordMessages(Message.Reject.class);
    follower.start();
    group.waitForProgress(10);
    assertThat(rejections).hasSize(1);
  }

  @Test
  void electsANewLeaderSoonAfterAFailure() {
    List<Long> failoverMillis = new ArrayList<>();
    for (int seed = 0; seed < 200; seed++) {
      startGroup(seed, SnapshotPolicy.DEFAULT);
      network.isolate(leader);
      Duration start = simulation.getElapsedTime();
      simulation.runUntil(
          () -> group.isLeading(follower) || group.isLeading(otherFollower), ReplicaGroup.TIMEOUT);
      failoverMillis.add(simulation.getElapsedTime().minus(start).toMillis());
      runMillis(100);
      assertThat(group.isLeading(leader)).isFalse();
    }
    Collections.sort(failoverMillis);
    assertThat(failoverMillis.get(189)).as("95th percentile").isLessThan(600);
  }

  @Test
  void electsWithoutATimeoutWhenTheLeadersProcessEnds() {
    for (int seed = 0; seed < 200; seed++) {
      startGroup(seed, SnapshotPolicy.DEFAULT);
      leader.crash();
      runMillis(30);
      assertThat(List.of(follower, otherFollower)).as("seed %d", seed).anyMatch(group::isLeading);
    }
  }

  @Test
  void splitsNoVoteWhenATickFallsIntoThePreVote() {
    long tickNanos = RaftLog.TICK.toNanos();
    for (int leadMicros = 0; leadMicros < 2_000; leadMicros += 10) {
      startGroup(leadMicros, SnapshotPolicy.DEFAULT);
      long nanosToTick = 2 * tickNanos - simulation.getElapsedTime().toNanos() % tickNanos;
      simulation.runFor(Duration.ofNanos(nanosToTick - 1_000L * leadMicros));
      leader.crash();
      runMillis(30);
      assertThat(List.of(follower, otherFollower))
          .as("a crash %d us before a tick", leadMicros)
          .anyMatch(group::isLeading);
    }
  }

  @Test
  void keepsTheLeaderWhenOneConnectionCloses() {
    long term = getMetric(leader, "term");
    for (Host host : List.of(follower, otherFollower)) {
      network.partition(List.of(leader), List.of(host));
      runMillis(200);
      network.heal();
      network.closeConnection(leader, host);
      runMillis(1000);
    }
    assertThat(group.hosts).allMatch(host -> getMetric(host, "term") == term);
  }

  @Test
  void keepsTheLeaderWhenAFollowerOrTheWholeMachinePauses() {
    long term = getMetric(leader, "term");
    for (List<Host> paused : List.of(List.of(follower), group.hosts)) {
      paused.forEach(Host::pause);
      runMillis(3000);
      for (Host host : paused) {
        host.resume();
        runMillis(30);
      }
      group.waitForProgress(100);
    }
    assertThat(group.isLeading(leader)).isTrue();
    assertThat(getMetric(leader, "term")).isEqualTo(term);
  }

  @Test
  void keepsALeaderWhoseStallsGrowBeyondTheMinimumTimeout() {
    long term = getMetric(leader, "term");
    for (int stallMillis : List.of(300, 500, 800, 1_000, 1_000)) {
      stallLeader(stallMillis);
    }
    assertThat(group.isLeading(leader)).isTrue();
    assertThat(getMetric(leader, "term")).isEqualTo(term);
  }

  @Test
  void keepsLeadingWhenBothFollowersStallAgainForLonger() {
    long term = getMetric(leader, "term");
    for (int stallMillis : List.of(300, 1_000)) {
      group.listOthers(leader).forEach(Host::pause);
      runMillis(stallMillis);
      group.listOthers(leader).forEach(Host::resume);
      runMillis(200);
    }
    assertThat(group.isLeading(leader)).isTrue();
    assertThat(getMetric(leader, "term")).isEqualTo(term);
  }

  @Test
  void keepsTheNextLeaderAfterAFalseSuspicion() {
    stallLeader(700);
    assertThat(group.isLeading(leader)).isFalse();
    leader = group.waitForLeader();
    long term = getMetric(leader, "term");
    stallLeader(700);
    assertThat(getMetric(leader, "term")).isEqualTo(term);
  }

  @ParameterizedTest
  @CsvSource({"0,1700", "12000,600"})
  void replacesACrashedLeaderAfterStalls(int healthyMillis, int maxFailoverMillis) {
    List.of(300, 500, 800).forEach(this::stallLeader);
    runMillis(healthyMillis);
    leader.crash();
    runMillis(maxFailoverMillis);
    assertThat(group.isLeading(follower) || group.isLeading(otherFollower)).isTrue();
  }

  @Test
  void replacesACrashedLeaderSoonAfterOneShortPause() {
    stallLeader(250);
    leader.crash();
    runMillis(750);
    assertThat(group.isLeading(follower) || group.isLeading(otherFollower)).isTrue();
  }

  @Test
  void aLeaderWhoseSyncHangsHandsOverAndIsNotReady() {
    leader.getDrive().setLatency(STALLED);
    runMillis(6_000);
    assertThat(group.waitForLeader()).isNotSameAs(leader);
    assertThat(group.hosts.stream().filter(group::isCaughtUp))
        .containsExactlyInAnyOrder(follower, otherFollower);
  }

  @Test
  void theTimeIgnoresOneWrongClock() {
    leader.setClockSkew(Duration.ofDays(1));
    follower.setClockSkew(Duration.ofDays(-1));
    runMillis(2_000);
    long expected = otherFollower.getLoop().currentTimeMillis();
    for (Host host : group.hosts) {
      assertThat(group.getReplica(host).log.getTimeMillis()).isBetween(expected - 10, expected + 1);
    }
  }

  private void stallLeader(int millis) {
    leader.pause();
    runMillis(millis);
    leader.resume();
    runMillis(200);
  }

  @Test
  void electsALeaderDespiteSlowDisksAndLinks() {
    Duration delay = Duration.ofMillis(40);
    network.setConditions(NetworkConditions.RELIABLE.withDelay(delay, delay));
    group.hosts.forEach(host -> host.getDrive().setLatency(Duration.ofMillis(450)));
    leader.crash();
    group.waitForCommands(10);
    assertThat(group.waitForLeader()).isNotSameAs(leader);
  }

  @Test
  void transfersLeadershipToTheReachableFollower() {
    network.isolate(follower);
    runMillis(100);
    List<NodeId> leaders = requestTransfer();
    runMillis(20);
    assertThat(leaders).containsExactly(otherFollower.getNodeId());
    assertThat(group.isLeading(otherFollower)).isTrue();
  }

  @Test
  void resumesProposalsAfterATransferTimesOut() {
    network.dropMessages(sent -> ReplicaGroup.decode(sent) instanceof Message.TimeoutNow);
    List<NodeId> leaders = requestTransfer();
    group.waitForProgress(10);
    assertThat(leaders).containsExactly(leader.getNodeId());
  }

  @Test
  void transfersLeadershipWhenTheLeadersDiskStalls() {
    group.commandBytes = 400_000;
    leader.getDrive().setLatency(STALLED);
    group.waitForCommands(60);
    assertThat(group.waitForLeader()).isNotSameAs(leader);
  }

  @Test
  void handsOverToThePreferredLeaderOnceItIsStable() {
    group.readyToLead = true;
    group.getReplica(leader).log.setPreferredLeader(otherFollower.getNodeId());
    runMillis(20_000);
    otherFollower.restart();
    runMillis(20_000);
    assertThat(group.waitForLeader()).isSameAs(leader);
    runMillis(12_000);
    assertThat(group.waitForLeader()).isSameAs(otherFollower);
    group.waitForProgress(10);
  }

  @Test
  void neverHandsOverToAPreferredLeaderWhoseDiskStalls() {
    group.readyToLead = true;
    group.getReplica(leader).log.setPreferredLeader(otherFollower.getNodeId());
    otherFollower.getDrive().setLatency(Duration.ofSeconds(2));
    int initialCount = group.getCommandCount();
    runMillis(40_000);
    assertThat(group.waitForLeader()).isSameAs(leader);
    assertThat(group.getCommandCount() - initialCount).isGreaterThan(3_950);
  }

  @Test
  void neverHandsOverToAPreferredLeaderThatCannotServe() {
    group.readyToLead = true;
    group.getReplica(leader).log.setPreferredLeader(otherFollower.getNodeId());
    runMillis(20_000);
    group.readyToLead = false;
    runMillis(60_000);
    assertThat(group.waitForLeader()).isSameAs(leader);
  }

  @Test
  void movesOffALeaderWithSlowSyncsUntilTheyAreFastAgain() {
    preferCurrentLeader();
    long term = getMetric(leader, "term");
    leader.getDrive().setLatency(Duration.ofMillis(100));
    runMillis(4_000);
    assertThat(group.waitForLeader()).isNotSameAs(leader);

    runMillis(100_000);
    assertThat(getMetric(leader, "term")).isEqualTo(term + 1);

    leader.getDrive().setLatency(Duration.ofMillis(1));
    runMillis(35_000);
    assertThat(group.waitForLeader()).isSameAs(leader);
  }

  @Test
  void movesOffAStarvedLeaderAndWaitsLongerBeforeEachReturn() {
    preferCurrentLeader();
    starveLeader(4_000);
    assertThat(group.waitForLeader()).isNotSameAs(leader);
    runMillis(95_000);
    assertThat(group.waitForLeader()).isSameAs(leader);

    starveLeader(4_000);
    runMillis(150_000);
    assertThat(group.waitForLeader()).isNotSameAs(leader);
  }

  @Test
  void movesOffAStarvedLeaderAlthoughBothFollowersWereSlowBefore() {
    waitForWarmUp();
    group.readyToLead = true;
    for (int round = 0; round < 3; round++) {
      runMillis(3_000);
      leader = group.waitForLeader();
      starveLeader(4_000);
      assertThat(group.waitForLeader()).as("round %d", round).isNotSameAs(leader);
    }
  }

  @Test
  void stopsHandingOverWhenEveryReplicaIsStarvedAsALeader() {
    waitForWarmUp();
    group.readyToLead = true;
    long term = getMetric(leader, "term");
    for (int second = 0; second < 50; second++) {
      leader = group.waitForLeader();
      starveLeader(1_000);
    }
    assertThat(getMetric(leader, "term")).isEqualTo(term + 3);
  }

  @Test
  void handsOverAtOncePastAFollowerThatIsShuttingDown() {
    group.stopLoad();
    runMillis(100);
    shutDown(follower);
    runMillis(5);

    List<NodeId> leaders = requestTransfer();
    runMillis(20);

    assertThat(leaders).containsExactly(otherFollower.getNodeId());
  }

  @Test
  void aCandidateThatWinsDuringItsShutdownHandsOverAgain() {
    List<Message.RequestVote> requests = recordMessages(Message.RequestVote.class);
    network.partition(List.of(leader), List.of(otherFollower));
    runMillis(250);
    requestTransfer();
    group.simulation.runUntil(() -> !requests.isEmpty(), Duration.ofSeconds(1));
    shutDown(follower);
    network.heal();

    runMillis(150);

    assertThat(group.listOthers(follower)).anyMatch(group::isLeading);
  }

  @Test
  void keepsASlowLeaderDuringItsWarmUp() {
    group.readyToLead = true;
    starveLeader(25_000);
    assertThat(group.waitForLeader()).isSameAs(leader);

    starveLeader(9_000);
    assertThat(group.waitForLeader()).isNotSameAs(leader);
  }

  @Test
  void keepsALeaderThatIsSlowBrieflyOrWithItsPeers() {
    preferCurrentLeader();
    long term = getMetric(leader, "term");
    starveLeader(1_500);
    runMillis(3_000);
    group.hosts.forEach(host -> host.getDrive().setLatency(Duration.ofMillis(100)));
    runMillis(30_000);

    assertThat(getMetric(leader, "term")).isEqualTo(term);
  }

  @Test
  void keepsALeaderWhoseProcessIsSlowFromItsOwnLoad() {
    preferCurrentLeader();
    group.isSaturated = true;
    starveLeader(10_000);
    assertThat(group.waitForLeader()).isSameAs(leader);

    group.isSaturated = false;
    starveLeader(4_000);
    assertThat(group.waitForLeader()).isNotSameAs(leader);
  }

  @Test
  void movesOffASlowLeaderToTheServerThatLeadsFewerGroups() {
    for (Host busy : List.of(follower, otherFollower)) {
      Host idle = busy == follower ? otherFollower : follower;
      preferCurrentLeader();
      setOtherLeader(busy, true);
      setOtherLeader(idle, false);
      runMillis(2_000);
      starveLeader(4_000);
      assertThat(group.waitForLeader()).isSameAs(idle);
      runMillis(100_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPreferredLeaderLetsItsServersOtherLeaderLeaveFirst(boolean hasOtherLeader) {
    preferCurrentLeader();
    setOtherLeader(leader, hasOtherLeader);
    starveLeader(3_200);
    assertThat(group.waitForLeader() == leader).isEqualTo(hasOtherLeader);

    starveLeader(1_300);
    assertThat(group.waitForLeader()).isNotSameAs(leader);
  }

  @Test
  void aServerThatWinsSeveralElectionsAtItsStartHandsOverWithinSeconds() {
    group.readyToLead = true;
    group.getReplica(leader).log.setPreferredLeader(follower.getNodeId());
    runMillis(5_000);
    assertThat(group.waitForLeader()).isSameAs(leader);

    setOtherLeader(leader, true);
    runMillis(500);
    assertThat(group.waitForLeader()).isSameAs(follower);
  }

  @Test
  void keepsALeaderWhoseLoopIsLateOnAMachineLikeItsPeersUnlessItsDiskIsSlow() {
    group.hostLatenessNanos = OptionalLong.of(Duration.ofMillis(2).toNanos());
    preferCurrentLeader();
    starveLeader(10_000);
    assertThat(group.waitForLeader()).isSameAs(leader);

    leader.getDrive().setLatency(Duration.ofMillis(100));
    runMillis(4_000);
    assertThat(group.waitForLeader()).isNotSameAs(leader);
  }

  @Test
  void handsOverOnlyToAReplicaThatHasAppliedItsLog() {
    group.readyToLead = true;
    group.getReplica(leader).log.setPreferredLeader(follower.getNodeId());
    network.dropMessages(
        sent ->
            ReplicaGroup.decode(sent) instanceof Message.Status status
                && sent.source().equals(follower.getNodeId())
                && status.appliedIndex() > 1);
    var lagging = new Message.Status(0, 1, List.of(), false, 0, 0, 0, 0);
    for (int second = 0; second < 40; second++) {
      sendAs(follower, leader, lagging);
      runMillis(1_000);
    }
    assertThat(group.waitForLeader()).isSameAs(leader);

    network.heal();
    runMillis(32_000);
    assertThat(group.waitForLeader()).isSameAs(follower);
  }

  @ParameterizedTest
  @CsvSource({"true, false, true", "true, true, false", "false, false, false"})
  void aWarmReplicaRelievesAServerWithTwoLeadersAfterTenSeconds(
      boolean hasOtherLeader, boolean isRestarted, boolean isExpected) {
    network.isolate(follower);
    waitForWarmUp();
    group.readyToLead = true;
    group.getReplica(leader).log.setPreferredLeader(follower.getNodeId());
    setOtherLeader(leader, hasOtherLeader);
    network.heal();
    if (isRestarted) {
      follower.restart();
    }
    runMillis(9_000);
    assertThat(group.waitForLeader()).isSameAs(leader);

    runMillis(4_000);
    assertThat(group.waitForLeader()).isSameAs(isExpected ? follower : leader);
  }

  @Test
  void aReplicaThatIsCutOffAgainRelievesNoServerASecondTime() {
    waitForWarmUp();
    group.readyToLead = true;
    group.getReplica(leader).log.setPreferredLeader(follower.getNodeId());
    setOtherLeader(leader, true);
    runMillis(13_000);
    assertThat(group.waitForLeader()).isSameAs(follower);

    network.isolate(follower);
    runMillis(2_000);
    if (group.waitForLeader() != leader) {
      otherFollower
          .getLoop()
          .execute(() -> group.getReplica(otherFollower).log.transferLeadership(() -> {}));
    }
    runMillis(1_000);
    network.heal();
    runMillis(25_000);
    assertThat(group.waitForLeader()).isSameAs(leader);
  }

  private void setOtherLeader(Host host, boolean isLeading) {
    group.servers.get(host.getNodeId().index()).setLeading(NodeId.ofReplica(1, 0), isLeading);
  }

  private void waitForWarmUp() {
    group.simulation.runFor(ServiceTimes.WARM_UP);
  }

  private void preferCurrentLeader() {
    waitForWarmUp();
    group.readyToLead = true;
    group
        .listOthers(leader)
        .forEach(host -> group.getReplica(host).log.setPreferredLeader(leader.getNodeId()));
    runMillis(2_000);
  }

  /** Takes 80% of the leader's CPU. */
  private void starveLeader(int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 100) {
      leader.pause();
      runMillis(80);
      leader.resume();
      runMillis(20);
    }
  }

  @Test
  void doesNotVoteBeforeTheVoteIsSynced() {
    group.stopLoad();
    otherFollower.getDrive().setLatency(STALLED);
    leader.crash();
    List<Message.Append> appends = recordMessages(Message.Append.class);
    runMillis(5000);
    assertThat(appends).as("messages from an elected leader").isEmpty();
  }

  private List<NodeId> requestTransfer() {
    List<NodeId> leaders = new ArrayList<>();
    ReplicatedLog log = group.getReplica(leader).log;
    leader.getLoop().execute(() -> log.transferLeadership(() -> leaders.add(log.getLeader())));
    return leaders;
  }

  @Test
  void stopsTheNodeWhenTheStateMachineThrows() {
    group.getReplica(follower).onApply =
        () -> {
          throw new IllegalStateException("invalid command");
        };
    assertThatThrownBy(() -> runMillis(100)).hasRootCauseMessage("invalid command");
  }

  @Test
  void stopsTheNodeWhenItsDiskIsFull() {
    group.commandBytes = 10_000;
    leader.getDrive().setFull(true);
    group.waitForCommands(100);
    assertThat(leader.isRunning()).isFalse();
    assertThat(leader.listIoFailures()).hasSize(1);
  }

  @Test
  void startsANewGenerationThatIgnoresTheOldOne() {
    ReplicaGroup.Replica oldLeader = group.getReplica(leader);
    oldLeader.onApply = oldLeader.log::stop;
    group.waitForCommands(1);
    int finalCount = oldLeader.count;
    leader.getLoop().execute(() -> group.startReplica(leader.getEnvironment(), 1));
    group.waitForCommands(100);
    assertThat(oldLeader.count).isEqualTo(finalCount);
    assertThat(group.getReplica(leader).count).isZero();

    group.listOthers(leader).forEach(host -> group.getReplica(host).log.stop());
    group.clearHistory();
    for (Host host : group.listOthers(leader)) {
      host.getLoop().execute(() -> group.startReplica(host.getEnvironment(), 1));
    }
    runMillis(1);
    group.waitForProgress(10);
  }

  @Test
  void ignoresAReplicaOfAnotherZone() {
    List<Message.ProbeReply> replies = recordMessages(Message.ProbeReply.class);
    var probe =
        new PeerSessions.Packet(ReplicaGroup.LOG_HASH, ProcessNumbers.NONE, new Message.Probe());
    simulation.addNode(
        Topologies.createNode(NodeId.ofReplica(1, 0)),
        env -> env.network().send(leader.getNodeId(), PeerSessions.TOPIC, probe));
    runMillis(100);
    assertThat(replies).isEmpty();
  }
}
