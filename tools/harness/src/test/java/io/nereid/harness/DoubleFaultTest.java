package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Processes restart while one of their peers is down. */
class DoubleFaultTest extends ZoneFixture {
  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(2);

  private enum DiskState {
    CURRENT,
    OLD,
    EMPTY
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/bug-crashed-replica-waits-for-both-peers.md",
      withExceptions = AssertionError.class)
  void zoneResumesAfterACrashOfOneReplicaWhileAnotherIsDown() {
    pay(alice, bob, 300);
    replicas.getFirst().losePower();
    replicas.getLast().restart();

    assertZoneResumes();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/bug-restarted-watchtower-waits-for-both-peers.md",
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
    restoreTwoReplicasBesideALaggingOne();
    assertNoReplicaSigns();
  }

  @Test
  void recordOfARestoredReplicaLetsNoLaggingHolderSign() {
    List<Host> restored = restoreTwoReplicasBesideALaggingOne();
    simulation.runFor(FAULT_INTERVAL);
    restored.getFirst().losePower();
    simulation.runFor(FAULT_INTERVAL);
    restored.getLast().restart();
    assertNoReplicaSigns();
  }

  @ParameterizedTest
  @CsvSource({
    "CURRENT, 0",
    "CURRENT, 1",
    "CURRENT, 2",
    "OLD, 0",
    "OLD, 1",
    "OLD, 2",
    "EMPTY, 0",
    "EMPTY, 1",
    "EMPTY, 2"
  })
  void zoneResumesAfterEachPowerLossInTwoSitesWhileTheThirdIsLost(DiskState disk, int lostSite) {
    pay(alice, bob, 300);
    Map<Host, DiskImage> backups = new HashMap<>();
    Stream.concat(replicas.stream(), watchtowers.stream())
        .forEach(host -> backups.put(host, host.getDrive().copyImage()));
    pay(alice, bob, 1);
    replicas.get(lostSite).losePower();
    watchtowers.get(lostSite).losePower();
    simulation.runFor(FAULT_INTERVAL);

    for (int site : List.of((lostSite + 1) % 3, (lostSite + 2) % 3)) {
      Host replica = replicas.get(site);
      Host watchtower = watchtowers.get(site);
      for (List<Host> hosts :
          List.of(List.of(replica), List.of(watchtower), List.of(replica, watchtower))) {
        hosts.forEach(Host::losePower);
        for (Host host : hosts) {
          switch (disk) {
            case CURRENT -> {}
            case OLD -> host.getDrive().restoreImage(backups.get(host));
            case EMPTY -> host.getDrive().wipe();
          }
          host.start();
        }
        simulation.runFor(FAULT_INTERVAL);
        assertZonePays();
      }
    }
  }

  @Test
  void zoneResumesAfterRestartsOfAllReplicasInTurnWhileOneWatchtowerIsLostAndAnotherIsDown() {
    pay(alice, bob, 300);
    wipeDisk(watchtowers.getFirst());
    simulation.runFor(FAULT_INTERVAL);
    watchtowers.getLast().crash();
    for (Host replica : replicas) {
      simulation.runFor(FAULT_INTERVAL);
      replica.restart();
    }
    watchtowers.getLast().start();
    assertZoneResumes();
  }

  /** Returns the restored replicas. Of the watchtowers, one is lost and one has an empty disk. */
  private List<Host> restoreTwoReplicasBesideALaggingOne() {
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
    return restored;
  }

  private void assertNoReplicaSigns() {
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(replicas)
        .filteredOn(Host::isRunning)
        .allMatch(host -> host.getMetrics().getValue("nereid_zone_serving") == 0);
    assertThat(conflictingHeaders).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/bug-crashed-replica-waits-for-both-peers.md",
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
      value = "journal/bugs/bug-restarted-watchtower-waits-for-both-peers.md",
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
    assertZonePays();
  }

  private void assertZonePays() {
    assertThat(replicas.stream().flatMap(host -> cluster.findStatus(host.getNodeId()).stream()))
        .anyMatch(ReplicaStatus::leader);
    pay(alice, bob, 1);
    assertThat(conflictingHeaders).isEmpty();
  }
}
