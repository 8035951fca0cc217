package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Processes restart with intact disks while one of their peers is down. */
class DoubleFaultTest extends ZoneFixture {
  @Test
  @ExpectedToFail(
      value = "journal/bug-crashed-replica-waits-for-both-peers.md",
      withExceptions = AssertionError.class)
  void zoneResumesAfterACrashOfOneReplicaWhileAnotherIsDown() {
    pay(alice, bob, 300);
    replicas.getFirst().losePower();
    replicas.getLast().restart();

    assertZoneResumes();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-restarted-watchtower-waits-for-both-peers.md",
      withExceptions = AssertionError.class)
  void zoneResumesAfterRestartsOfTwoReplicasAndAWatchtowerWhileAnotherIsLost() {
    pay(alice, bob, 300);
    wipeDisk(watchtowers.getFirst());
    Host leader = waitForLeader(0);
    replicas.get((replicas.indexOf(leader) + 1) % replicas.size()).restart();
    leader.restart();
    watchtowers.getLast().restart();

    assertZoneResumes();
  }

  @Test
  void zoneResumesAfterCleanRestartsOfTwoReplicasAndAWatchtowerWhileAnotherIsLost() {
    pay(alice, bob, 300);
    wipeDisk(watchtowers.getFirst());
    watchtowers.getLast().crash();
    Host leader = waitForLeader(0);
    for (Host replica : List.of(listPeers(leader).getFirst(), leader)) {
      cluster.shutDownReplica(replica);
      simulation.runUntil(() -> !replica.isRunning(), Duration.ofSeconds(5));
      replica.start();
      simulation.runFor(Duration.ofMillis(500));
    }
    watchtowers.getLast().start();

    assertZoneResumes();
  }

  @Test
  void restoredReplicasDoNotSignBesideALaggingOneAndARestartedWatchtower() {
    pay(alice, bob, 1);
    Host lagging = listPeers(waitForLeader(0)).getFirst();
    List<Host> restored = listPeers(lagging);
    network.isolate(lagging);
    network.isolate(watchtowers.getLast());
    List<DiskImage> images = restored.stream().map(host -> host.getDrive().copyImage()).toList();
    pay(alice, bob, 300);
    for (int index = 0; index < restored.size(); index++) {
      restored.get(index).crash();
      restored.get(index).getDrive().restoreImage(images.get(index));
    }
    watchtowers.subList(0, 2).forEach(ZoneFixture::wipeDisk);
    simulation.runFor(Duration.ofSeconds(1));
    network.heal();
    watchtowers.getFirst().start();
    restored.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(replicas).allMatch(host -> host.getMetrics().getValue("nereid_zone_serving") == 0);
    assertThat(conflictingHeaders).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-crashed-replica-waits-for-both-peers.md",
      withExceptions = AssertionError.class)
  void zoneResumesAfterARebootOfOneReplicaWhileAnotherIsDown() {
    pay(alice, bob, 300);
    replicas.getFirst().losePower();
    replicas.getLast().losePower();
    replicas.getLast().start();

    assertZoneResumes();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-restarted-watchtower-waits-for-both-peers.md",
      withExceptions = AssertionError.class)
  void zoneResumesAfterCrashesOfAllReplicasAndAWatchtowerWhileAnotherIsLost() {
    pay(alice, bob, 300);
    wipeDisk(watchtowers.getFirst());
    replicas.forEach(Host::restart);
    watchtowers.getLast().restart();

    assertZoneResumes();
  }

  private List<Host> listPeers(Host replica) {
    return replicas.stream().filter(host -> !host.equals(replica)).toList();
  }

  private void assertZoneResumes() {
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(replicas.stream().flatMap(host -> cluster.findStatus(host.getNodeId()).stream()))
        .anyMatch(ReplicaStatus::leader);
    pay(alice, bob, 1);
    assertThat(conflictingHeaders).isEmpty();
  }
}
