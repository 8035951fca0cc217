package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.peer.watchtower.ZoneSnapshot;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.replication.SnapshotPolicy;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.FileFault;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.zone.leader.ZoneOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** No file of a replica, and no snapshot on a watchtower, lets a zone sign from a wrong state. */
class ReplicaFilesTest extends ZoneFixture {
  @Override
  ZoneOptions getZoneOptions() {
    return new ZoneOptions(new SnapshotPolicy(12, 4_096), 4, 1_000);
  }

  @AfterEach
  void assertOneHeaderPerHeight() {
    assertThat(conflictingHeaders).isEmpty();
  }

  static Stream<Arguments> listFaults() {
    return Stream.of("/generation-1/snapshot-.*", "/generation-1/.*\\.log", "/generation")
        .flatMap(
            pathRegex ->
                Stream.of(FileFault.values())
                    .flatMap(
                        fault ->
                            Stream.of(false, true)
                                .map(isRunning -> Arguments.of(pathRegex, fault, isRunning))));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void aReplicaWithOneBadFileRepairsItselfAndLeads(
      String pathRegex, FileFault fault, boolean isRunning) {
    rebuildZone();
    Host target = waitForLeader(0);
    DiskImage earlier = target.getDrive().copyImage();
    Submission second = alice.sign(carol, 6_000);
    pay(alice, bob, 6_000);
    simulation.runFor(Duration.ofSeconds(3));

    if (!isRunning) {
      target.crash();
    }
    damageFile(target.getDrive(), pathRegex, fault, earlier);
    pay(bob, carol, 1);
    target.restart();
    makeLeader(target);

    assertThat(alice.submit(second)).isNotInstanceOf(Outcome.Final.class);
    pay(alice, bob, 1);
    assertThat(List.of(alice.readBalance(), bob.readBalance())).containsExactly(3_999L, 6_000L);
    assertThat(target.listIoFailures()).isEmpty();
  }

  @Test
  void aRebuildRejectsASnapshotWithAnOldChunkAndValidChecksums() {
    Host leader = waitForLeader(0);
    Host follower = replicas.stream().filter(host -> host != leader).findFirst().orElseThrow();
    WatchtowerClient client =
        new WatchtowerClient(follower.getEnvironment(), cluster.getTopology());
    ZoneSnapshot old = downloadSnapshot(client);
    Submission second = alice.sign(carol, 6_000);
    pay(alice, bob, 6_000);
    ZoneSnapshot current = downloadSnapshot(client);
    List<byte[]> chunks = new ArrayList<>(current.chunks());
    chunks.set(chunks.size() - 1, old.chunks().getLast());
    network.dropMessages(
        sent -> sent.source().equals(leader.getNodeId()) && sent.payload().size() > 100_000);
    simulation.runFor(Duration.ofSeconds(1));
    long height = downloadSnapshot(client).height() + 1;
    client.uploadSnapshot(0, height, chunks, () -> {});
    assertThat(downloadSnapshot(client).chunks()).containsExactlyElementsOf(chunks);
    leader.crash();
    network.dropMessages(_ -> false);
    replicas.forEach(Host::crash);

    rebuildZone();

    assertThat(alice.submit(second)).isNotInstanceOf(Outcome.Final.class);
    assertThat(List.of(alice.readBalance(), bob.readBalance())).containsExactly(4_000L, 6_000L);
  }

  @Test
  void aLeaderWithALongerChainOfOtherBlocksSignsNothing() {
    ReplicaFilesTest twin = new ReplicaFilesTest(); // The same seed, and so the same keys.
    twin.pay(twin.alice, twin.carol, 6_000);
    twin.simulation.runFor(Duration.ofSeconds(2));
    pay(alice, bob, 6_000);
    for (int index = 0; index < replicas.size(); index++) {
      replicas.get(index).crash();
      replicas.get(index).getDrive().restoreImage(twin.replicas.get(index).getDrive().copyImage());
    }
    simulation.runFor(Duration.ofSeconds(1));
    sentBlocks.clear();
    replicas.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(sentBlocks).isEmpty();
    assertThat(replicas).anyMatch(replica -> failsCheck(replica, "release_stalled"));
  }

  private ZoneSnapshot downloadSnapshot(WatchtowerClient client) {
    simulation.runFor(Duration.ofSeconds(2));
    CompletableFuture<ZoneSnapshot> snapshot = new CompletableFuture<>();
    client.downloadSnapshot(0, Long.MAX_VALUE, snapshot::complete);
    return cluster.await(snapshot);
  }

  private void damageFile(
      SimulatedDrive drive, String pathRegex, FileFault fault, DiskImage earlier) {
    String path =
        drive.listPaths().stream().filter(it -> it.matches(pathRegex)).findFirst().orElseThrow();
    if (fault == FileFault.UNREADABLE) {
      drive.makeUnreadable(path, 0);
      return;
    }
    DiskImage otherZone = cluster.listReplicas(1).getFirst().getDrive().copyImage();
    fault
        .computeContent(path, drive.copyImage(), earlier, otherZone, simulation.getRandom())
        .ifPresentOrElse(content -> drive.writeFile(path, content), () -> drive.deleteFile(path));
  }

  private void makeLeader(Host target) {
    for (int attempt = 0; attempt < 30 && waitForLeader(0) != target; attempt++) {
      simulation.runFor(Duration.ofSeconds(1));
      Host leader = waitForLeader(0);
      Host other =
          replicas.stream()
              .filter(host -> host != leader && host != target)
              .findFirst()
              .orElseThrow();
      // The third replica misses an entry, so that only the target can succeed the leader.
      network.isolate(other);
      simulation.runFor(Duration.ofMillis(350));
      network.heal();
      network.isolate(leader);
      simulation.runFor(Duration.ofSeconds(2));
      network.heal();
    }
    assertThat(waitForLeader(0)).isSameAs(target);
  }
}
