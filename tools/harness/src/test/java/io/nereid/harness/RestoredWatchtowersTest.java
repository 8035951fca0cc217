package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All of a zone's watchtowers return from old backups, while its replicas are intact. */
class RestoredWatchtowersTest extends ZoneFixture {
  private final Claim staleExit = ledger.signExit(alice);
  private final List<DiskImage> backups = copyDisks();

  @Test
  void replicasSupplyTheLostBlocks() {
    pay(alice, bob, 700);
    ledger.runForBlocks(8);

    restoreBackups(backups);

    assertZoneIsWhole(700);
  }

  @Test
  void serveNoCurrentReadUntilALeaderConfirmsTheirChains() {
    simulation.runFor(Duration.ofSeconds(3));
    List<DiskImage> recentBackups = copyDisks();
    // The ledger's books would expose the restore.
    network.partition(
        Stream.concat(replicas.stream(), watchtowers.stream()).toList(),
        List.of(simulation.getHost(NodeId.LEDGER)));
    pay(alice, bob, 700);
    replicas.forEach(Host::pause);
    restoreBackups(recentBackups);
    network.heal();
    simulation.runFor(Duration.ofSeconds(2));

    for (Host watchtower : watchtowers) {
      assertThat(alice.readAt(watchtower.getNodeId(), "/states", Map.of()).status()).isEqualTo(503);
    }

    replicas.forEach(Host::resume);
    simulation.runFor(Duration.ofSeconds(3));
    for (Host watchtower : watchtowers) {
      HttpResponse page = alice.readAt(watchtower.getNodeId(), "/states", Map.of());
      assertThat(page.decodeJson(StatePage.class).headSequence()).isOne();
    }
  }

  @Test
  void journalsOfCrashedLeadersLeaveNoGap() {
    for (int round = 0; round < 4; round++) {
      pay(alice, bob, 100);
      pay(alice, bob, 100);
      Host leader = waitForLeader(0);
      leader.losePower();
      simulation.runFor(Duration.ofSeconds(2));
      leader.start();
      simulation.runFor(Duration.ofSeconds(2));
    }
    replicas.forEach(Host::losePower);

    restoreBackups(backups);
    replicas.forEach(Host::start);

    assertZoneIsWhole(800);
  }

  @Test
  void journalsHoldTheUnreleasedBlocksBelowAKeyChangesCut() {
    pay(alice, bob, 300);
    network.dropMessages(message -> message.decode(ReleaseTopics.ACKNOWLEDGEMENTS).isPresent());
    ledger.runForBlocks(2);
    rebuildZone();
    network.heal();
    simulation.runFor(Duration.ofSeconds(2));
    pay(alice, bob, 400);

    restoreBackups(backups);

    assertZoneIsWhole(700);
  }

  @Test
  void nextLeaderJournalsTheBlocksThatAStalledDiskLost() {
    Host leader = waitForLeader(0);
    leader.getDrive().setLatency(Duration.ofSeconds(60));
    for (int count = 0; count < 300; count++) {
      pay(alice, bob, 1);
    }
    assertThat(waitForLeader(0)).isEqualTo(leader);
    leader.losePower();
    leader.getDrive().setLatency(SimulatedDrive.DEFAULT_LATENCY);
    leader.start();
    simulation.runFor(Duration.ofSeconds(3));

    restoreBackups(backups);

    assertZoneIsWhole(300);
  }

  @Test
  void replicasWithNewDisksCopyTheBlocksOfTheLostJournals() {
    pay(alice, bob, 700);
    // The checkpoints exceed one range of the backfill.
    ledger.runForBlocks(1_100);
    for (Host replica : replicas) {
      wipeDisk(replica);
      replica.start();
      simulation.runFor(Duration.ofSeconds(4));
    }
    replicas.forEach(Host::losePower);

    restoreBackups(backups);
    replicas.forEach(Host::start);

    assertZoneIsWhole(700);
  }

  @Test
  void unfinishedBackfillSurvivesARestart() {
    ledger.runForBlocks(1_100);
    List<DiskImage> recentBackups = copyDisks();
    pay(alice, bob, 700);
    ledger.runForBlocks(8);
    replaceDisksWithoutFinishingTheBackfill();
    replicas.forEach(Host::losePower);

    restoreBackups(recentBackups);
    network.heal();
    replicas.forEach(Host::start);

    assertZoneIsWhole(700);
  }

  @Test
  void resumedBackfillCopiesOnlyTheMissingBlocks() {
    pay(alice, bob, 700);
    ledger.runForBlocks(1_100);
    replaceDisksWithoutFinishingTheBackfill();
    long initialBytes = measureBackfillBytes();

    network.heal();
    replicas.forEach(Host::restart);
    simulation.runFor(Duration.ofSeconds(6));

    assertThat(measureBackfillBytes()).isLessThan(initialBytes * 3 / 2);
    replicas.forEach(Host::losePower);
    restoreBackups(backups);
    replicas.forEach(Host::start);
    assertZoneIsWhole(700);
  }

  /** The replicas get the newest range of the backfill, but not the one that starts at block 1. */
  private void replaceDisksWithoutFinishingTheBackfill() {
    network.dropMessages(
        message ->
            message.source().isReplicaOf(0)
                && message
                    .decode(QueryTopics.REQUESTS)
                    .filter(it -> it.query().equals(new QueryTopics.Blocks(1)))
                    .isPresent());
    for (Host replica : replicas) {
      wipeDisk(replica);
      replica.start();
      simulation.runFor(Duration.ofSeconds(4));
      assertThat(replica.getDrive().listPaths()).doesNotContain("/released/backfilled");
    }
  }

  private long measureBackfillBytes() {
    return replicas.getFirst().getDrive().copyImage().files().entrySet().stream()
        .filter(file -> file.getKey().startsWith("/released/backfill/"))
        .mapToLong(file -> file.getValue().size())
        .sum();
  }

  @Test
  void journalsOnSlowDisksSupplyTheLostBlocks() {
    for (int count = 0; count < 20; count++) {
      pay(alice, bob, 10);
    }
    ledger.runForBlocks(8);
    replicas.forEach(host -> host.getDrive().setReadLatency(Duration.ofMillis(50)));

    restoreBackups(backups);
    simulation.runFor(Duration.ofSeconds(25));

    assertZoneIsWhole(200);
  }

  @Test
  void replicasSupplyASettledBlockThatNoJournalHasSynced() {
    pay(alice, bob, 700);
    ledger.runForBlocks(8);
    List<NodeId> submitters = new ArrayList<>();
    simulation
        .getNetwork()
        .addMessageObserver(
            message -> {
              if (message.source().isReplicaOf(0)
                  && message.decode(LedgerTopics.REQUESTS).orElse(null)
                      instanceof LedgerTopics.SubmitClaims) {
                submitters.add(message.source());
              }
            });
    simulation.runUntil(() -> !submitters.isEmpty(), Duration.ofSeconds(10));
    simulation.runFor(Duration.ofMillis(5));

    replicas.forEach(Host::losePower);
    ledger.runForBlocks(2);
    restoreBackups(backups);
    replicas.forEach(Host::start);

    assertZoneIsWhole(700);
  }

  @Test
  void nextLeaderSuppliesAnAnnouncedBlockThatNoJournalHasSynced() {
    pay(alice, bob, 300);
    ledger.runForBlocks(8);
    Host leader = waitForLeader(0);
    pay(alice, bob, 400);
    leader.pause();
    leader.getDrive().setLatency(Duration.ofSeconds(10));
    List<Host> followers = replicas.stream().filter(host -> !host.equals(leader)).toList();
    followers.forEach(Host::crash);
    restoreBackups(backups);
    leader.resume();
    simulation.runFor(Duration.ofMillis(300));

    leader.losePower();
    leader.getDrive().setLatency(SimulatedDrive.DEFAULT_LATENCY);
    replicas.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(3));

    assertZoneIsWhole(700);
  }

  @Test
  void blocksThatNoNodeHoldsFailTheHealthCheck() {
    pay(alice, bob, 700);
    ledger.runForBlocks(8);
    for (Host replica : replicas) {
      replica.crash();
      replica.getDrive().listPaths().stream()
          .filter(path -> path.startsWith("/released/"))
          .forEach(replica.getDrive()::deleteFile);
    }

    restoreBackups(backups);
    replicas.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(watchtowers)
        .allSatisfy(
            host ->
                assertThat(
                        host.getMetrics()
                            .getValue(
                                "nereid_health_check_failed", "check", "lagging", "zone", "0"))
                    .isEqualTo(1));
  }

  @Test
  void zoneThatLostEveryDiskDoesNotStartItsChainAgain() {
    pay(alice, bob, 700);
    ledger.runForBlocks(8);
    replicas.forEach(ZoneFixture::wipeDisk);
    watchtowers.forEach(ZoneFixture::wipeDisk);
    sentBlocks.clear();

    watchtowers.forEach(Host::start);
    replicas.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(sentBlocks).isEmpty();
    assertThat(watchtowers)
        .allSatisfy(
            host ->
                assertThat(host.getMetrics().getValue("nereid_watchtower_recovering", "zone", "0"))
                    .isEqualTo(1));
  }

  private List<DiskImage> copyDisks() {
    return watchtowers.stream().map(host -> host.getDrive().copyImage()).toList();
  }

  private void restoreBackups(List<DiskImage> images) {
    watchtowers.forEach(Host::losePower);
    for (int index = 0; index < watchtowers.size(); index++) {
      watchtowers.get(index).getDrive().restoreImage(images.get(index));
    }
    watchtowers.forEach(Host::start);
  }

  /** The zone pays again, and its watchtowers alone then correct a stale exit. */
  private void assertZoneIsWhole(long paidAmount) {
    simulation.runFor(Duration.ofSeconds(3));
    pay(alice, bob, 1);
    assertThat(ledger.readZone(0).isSealed()).isFalse();

    replicas.forEach(ZoneFixture::wipeDisk);
    cluster.submitClaim(staleExit);
    ledger.runForBlocks(4L * WINDOW);

    assertThat(ledger.readBalance(alice)).isEqualTo(10_000 - paidAmount - 1);
    assertThat(conflictingHeaders).isEmpty();
  }
}
