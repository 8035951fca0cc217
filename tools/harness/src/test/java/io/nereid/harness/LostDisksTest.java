package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A zone whose three disks are all old or empty must not sign a height a second time. */
class LostDisksTest extends ZoneFixture {
  @AfterEach
  void assertOneHeaderPerHeight() {
    assertThat(conflictingHeaders).isEmpty();
  }

  @Test
  void ignoresTheAnswerOfOneWatchtowerThatLostItsDiskToo() {
    pay(alice, bob, 300);
    replicas.forEach(ZoneFixture::wipeDisk);
    wipeDisk(watchtowers.getFirst());
    watchtowers.subList(1, 3).forEach(Host::crash);
    watchtowers.getFirst().start();
    replicas.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(10));
  }

  @Test
  void checksAgainWhenAFollowerOfTheOldLogIsElected() {
    List<DiskImage> images = replicas.stream().map(host -> host.getDrive().copyImage()).toList();
    pay(alice, bob, 300);
    replicas.forEach(Host::losePower);
    for (int index = 0; index < replicas.size(); index++) {
      replicas.get(index).getDrive().restoreImage(images.get(index));
    }
    replicas.forEach(Host::start);
    for (Host replica : replicas) {
      simulation.runFor(Duration.ofSeconds(2));
      replica.pause();
      simulation.runFor(Duration.ofSeconds(2));
      replica.resume();
    }

    assertThat(replicas).anyMatch(replica -> failsCheck(replica, "diverged"));
  }

  @Test
  void doesNotRebuildFromTheSameCutTwice() {
    rebuildZone();
    pay(alice, bob, 300);
    replicas.forEach(ZoneFixture::wipeDisk);
    replicas.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(5));
  }

  @Test
  void signsTheSameBlockAfterTheCutIfNoWatchtowerStoredIt() {
    pay(alice, bob, 300);
    network.dropMessages(
        message ->
            message.decode(ReleaseTopics.BLOCKS).stream()
                .anyMatch(block -> block.header().generation() == 1));
    rebuildZone();
    assertThat(sentBlocks.lastEntry().getValue().header().generation()).isEqualTo(1);

    replicas.forEach(ZoneFixture::wipeDisk);
    network.heal();
    replicas.forEach(Host::start);
    ledger.runForBlocks(8);

    pay(alice, bob, 5);
    assertThat(bob.readBalance()).isEqualTo(305);
  }

  @Test
  void leaderWithoutTheLedgerSignsNoSecondBlockBeforeTheFirstIsReleased() {
    pay(alice, bob, 300);
    network.dropMessages(
        message ->
            message.decode(ReleaseTopics.BLOCKS).stream()
                .anyMatch(block -> block.header().generation() == 1));
    rebuildZone();
    assertThat(sentBlocks.lastEntry().getValue().header().generation()).isEqualTo(1);
    network.partition(replicas, List.of(simulation.getHost(NodeId.LEDGER)));
    replicas.forEach(Host::restart);
    simulation.runFor(Duration.ofSeconds(3));

    replicas.forEach(ZoneFixture::wipeDisk);
    network.heal();
    replicas.forEach(Host::start);
    ledger.runForBlocks(8);

    pay(alice, bob, 5);
    assertThat(bob.readBalance()).isEqualTo(305);
  }

  /** Outside the fault model: nothing distinguishes these disks from current ones. */
  @Test
  void releasesOneOfTwoSuccessorsIfThreeOldDisksLackOnlyUnstoredBlocks() {
    Submission first = alice.sign(carol, 10_000);
    Submission second = alice.sign(bob, 10_000);
    network.dropMessages(message -> message.topicId() == ReleaseTopics.BLOCKS.id());
    simulation.runFor(Duration.ofMillis(50));
    List<DiskImage> images = replicas.stream().map(host -> host.getDrive().copyImage()).toList();
    var response = alice.send(cluster.waitForLeader(0), first);
    simulation.runFor(Duration.ofMillis(200));
    assertThat(response).isNotDone();
    assertThat(sentBlocks.values())
        .flatExtracting(SignedBlock::entries)
        .anyMatch(Entry.Debit.class::isInstance);
    for (int index = 0; index < replicas.size(); index++) {
      replicas.get(index).losePower();
      replicas.get(index).getDrive().restoreImage(images.get(index));
    }
    network.heal();
    replicas.forEach(Host::start);
    ledger.runForBlocks(8);

    assertThat(alice.submit(second)).isInstanceOf(Outcome.Final.class);
    assertThat(alice.submit(first)).isNotInstanceOf(Outcome.Final.class);
    assertThat(carol.readBalance()).isZero();
    assertThat(conflictingHeaders).isNotEmpty();
    conflictingHeaders.clear();
  }

  @Test
  void keepsARefusalAcrossARebuildWithClocksSetBack() {
    ChannelView view = bob.readView();
    pay(alice, bob, 100);
    Submission refused =
        bob.sign(
            alice.address,
            500,
            1,
            view.stateHash(),
            view.totals().addCredit(500),
            bob.getTime() + 29_000);
    assertThat(bob.submit(refused)).isInstanceOf(Outcome.Refused.class);
    pay(alice, bob, 400);
    replicas.forEach(host -> host.setClockSkew(Duration.ofMinutes(-1)));
    replicas.forEach(ZoneFixture::wipeDisk);
    rebuildZone();

    for (int attempt = 0; attempt < 30; attempt++) {
      assertThat(bob.submit(refused)).isInstanceOf(Outcome.Refused.class);
      simulation.runFor(Duration.ofSeconds(2));
    }
  }

  @Test
  void ignoresAnEmptyWatchtowerBesideALaggingOne() {
    rebuildZone();
    network.isolate(watchtowers.get(2));
    Submission second = alice.sign(bob, 10_000);
    pay(alice, carol, 10_000);

    replicas.forEach(ZoneFixture::wipeDisk);
    wipeDisk(watchtowers.getFirst());
    network.heal();
    network.isolate(watchtowers.get(1));
    watchtowers.getFirst().start();
    replicas.forEach(Host::start);
    sentBlocks.clear();
    simulation.runFor(Duration.ofSeconds(10));
    replicas.forEach(replica -> alice.send(replica.getNodeId(), second));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(sentBlocks).isEmpty();
  }

  /** The lagging replica never restarted, but one such replica does not prove the log current. */
  @Test
  void ignoresOneContinuousReplicaBesideTwoRolledBackOnes() {
    pay(alice, bob, 1);
    Host leader = waitForLeader(0);
    Host lagging = replicas.get((replicas.indexOf(leader) + 1) % replicas.size());
    List<Host> rolledBack = replicas.stream().filter(host -> !host.equals(lagging)).toList();
    network.isolate(lagging);
    network.isolate(watchtowers.get(2));
    List<DiskImage> images = rolledBack.stream().map(host -> host.getDrive().copyImage()).toList();
    pay(alice, bob, 300);
    for (int index = 0; index < rolledBack.size(); index++) {
      rolledBack.get(index).losePower();
      rolledBack.get(index).getDrive().restoreImage(images.get(index));
    }
    wipeDisk(watchtowers.getFirst());
    watchtowers.get(1).crash();
    simulation.runFor(Duration.ofSeconds(1));
    network.heal();

    watchtowers.getFirst().start();
    rolledBack.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(replicas)
        .allSatisfy(host -> assertThat(host.getMetrics().getValue("nereid_zone_serving")).isZero());
  }
}
