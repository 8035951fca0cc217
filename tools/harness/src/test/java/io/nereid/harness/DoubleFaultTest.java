package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.simulator.Host;
import java.time.Duration;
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

  private void assertZoneResumes() {
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(replicas.stream().flatMap(host -> cluster.findStatus(host.getNodeId()).stream()))
        .anyMatch(ReplicaStatus::leader);
    pay(alice, bob, 1);
    assertThat(conflictingHeaders).isEmpty();
  }
}
