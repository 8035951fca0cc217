package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.Network;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartupGuardTest extends RunningGroupFixture {
  @BeforeEach
  void startDefaultGroup() {
    startGroup(1, SnapshotPolicy.DEFAULT);
  }

  @Test
  void waitsForBothPeers() {
    otherFollower.crash();
    follower.restart();
    runMillis(5000);
    assertThat(group.isCaughtUp(follower)).isFalse();
    otherFollower.start();
    group.waitForProgress(10);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void needsOnePeerAfterACleanShutdown(boolean isLeader, boolean losesDisk) {
    Host target = isLeader ? leader : follower;
    otherFollower.crash();
    runMillis(100);
    shutDown(target);
    runMillis(100);

    if (losesDisk) {
      replaceDisk(target);
    } else {
      target.restart();
    }

    group.waitForCommands(10);
    assertThat(group.isCaughtUp(target)).isTrue();
  }

  @Test
  void announcesItsShutdownToTheRunningPeerJustAfterTheLeadersCrash() {
    leader.crash();
    runMillis(5);
    shutDown(follower);
    runMillis(100);

    follower.restart();

    group.waitForCommands(10);
    assertThat(group.isCaughtUp(follower)).isTrue();
  }

  @Test
  void completesAShutdownThatNoPeerAnswers() {
    network.isolate(follower);
    AtomicInteger completionCount = new AtomicInteger();
    ReplicatedLog log = group.getReplica(follower).log;
    follower.getLoop().execute(() -> log.prepareShutdown(completionCount::incrementAndGet));
    runMillis(1_000);
    assertThat(completionCount).hasValue(1);
  }

  @Test
  void doesNotElectALogBehindItsAnnouncedShutdown() {
    network.dropMessages(sent -> sent.destination().equals(otherFollower.getNodeId()));
    group.waitForCommands(10);
    leader.crash();
    network.dropMessages(sent -> ReplicaGroup.decode(sent) instanceof Message.RequestVote);
    runMillis(1_100);
    shutDown(follower);
    runMillis(100);
    List<Message.ProbeReply> replies = recordMessages(Message.ProbeReply.class);
    replaceDisk(follower);
    network.dropMessages(_ -> false);

    runMillis(5_000);

    assertThat(replies).anyMatch(reply -> reply.heldRecord() != null);
    assertThat(group.hosts).noneMatch(group::isLeading);
    leader.start();
    group.waitForProgress(10);
  }

  @Test
  void usesAnAnnouncedShutdownOnlyUntilTheOtherPeerIsReadmitted() {
    shutDown(follower);
    runMillis(100);
    follower.restart();
    group.waitForProgress(10);

    network.isolate(leader);
    follower.restart();
    runMillis(5_000);
    assertThat(group.isCaughtUp(follower)).isFalse();

    network.heal();
    group.waitForProgress(10);
    network.isolate(otherFollower);
    follower.restart();
    runMillis(5_000);
    assertThat(group.isCaughtUp(follower)).isFalse();
  }

  @Test
  void answersAProbeOnlyAfterASync() {
    leader.getDrive().setLatency(Duration.ofDays(1));
    group.waitForCommands(10);
    follower.restart();
    runMillis(300);
    assertThat(group.isCaughtUp(follower)).isFalse();
  }

  @Test
  void doesNotElectALogThatLacksAForgottenCommit() {
    network.isolate(otherFollower);
    group.waitForCommands(10);
    replaceDisk(follower);
    network.heal();
    network.dropMessages(sent -> ReplicaGroup.decode(sent) instanceof Message.Append);
    runMillis(10);
    network.isolate(leader);
    runMillis(5000);
    assertThat(group.hosts).noneMatch(group::isLeading);
    network.heal();
    group.waitForProgress(10);
  }

  @Test
  void discardsAnAcknowledgementThatTheLeaderHasCounted() {
    group.stopLoad();
    network.isolate(otherFollower);
    leader.getDrive().setLatency(Duration.ofMillis(150));
    int initialCount = group.getCommandCount();
    propose(16);
    runMillis(3);
    replaceDisk(follower);
    runMillis(1000);
    assertThat(group.getCommandCount()).isEqualTo(initialCount);
  }

  @Test
  void discardsAnAcknowledgementInFlightEvenAfterADelayedProbe() {
    List<SentMessage> delayed = new ArrayList<>();
    network.addMessageObserver(
        sent -> {
          if (sent.source().equals(follower.getNodeId())) {
            delayed.add(sent);
          }
        });
    follower.restart();
    group.waitForProgress(10);
    group.stopLoad();
    network.isolate(otherFollower);
    network.dropMessages(sent -> ReplicaGroup.decode(sent) instanceof Message.Ack);
    int initialCount = group.getCommandCount();
    propose(16);
    runMillis(10);
    List<SentMessage> oldMessages = List.copyOf(delayed);

    replaceDisk(follower);
    runMillis(10);
    network.dropMessages(_ -> false);
    Network followerNetwork = follower.getEnvironment().network();
    for (SentMessage sent : oldMessages) {
      followerNetwork.sendBytes(sent.destination(), sent.topicId(), sent.payload().array());
    }
    runMillis(1000);
    assertThat(group.getCommandCount()).isEqualTo(initialCount);
  }

  @Test
  void doesNotVoteAgainInATermThatAPeerHasReached() {
    group.stopLoad();
    int term = (int) getMetric(leader, "term");
    network.dropMessages(sent -> ReplicaGroup.decode(sent) instanceof Message.Append);
    replaceDisk(follower);
    runMillis(10);
    List<Message.Vote> votes = recordMessages(Message.Vote.class);
    sendAs(
        otherFollower,
        follower,
        new Message.RequestVote(Message.VoteKind.TRANSFER, term, new LogPosition(term, 1000)));
    runMillis(10);
    assertThat(votes).containsOnly(new Message.Vote(false, term, false));
  }
}
