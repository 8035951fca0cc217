package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditResult;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.watchtower.acceptor.PeerTopics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A destroyed zone whose last blocks are on one watchtower, which cannot reach its peers. */
class LastBlocksTest extends ZoneFixture {
  private final Account dave = new Account(cluster, 1, 5_000);
  private final Account erin = new Account(cluster, 0, 1_000);
  private final Host holder = watchtowers.getFirst();
  private final List<Host> peers = watchtowers.subList(1, 3);
  private final List<Host> ledgerHosts = List.of(simulation.getHost(NodeId.LEDGER));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filedBlocksSurviveTheLossOfTheirOnlyHolder(boolean ledgerLosesPower) {
    long lastHeight = sealWithOneCopy();
    ledger.waitUntil("the last books", () -> ledger.readZone(0).booksHeight() >= lastHeight);
    network.partition(peers, ledgerHosts);
    wipeDisk(holder);
    if (ledgerLosesPower) {
      ledgerHosts.getFirst().losePower();
      ledgerHosts.getFirst().start();
    }
    network.heal();

    assertSettlement(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peersThatLackTheLastBlocksServeNoCurrentRead(boolean peersSeeTheCountdown) {
    Runnable cutOffPeers = () -> network.partition(peers, ledgerHosts);
    long lastHeight = sealWithOneCopy(peersSeeTheCountdown ? () -> {} : cutOffPeers);
    cutOffPeers.run();
    ledger.waitUntil("the release", () -> readMetric(holder, "released_height") == lastHeight);

    assertThat(readEvidenceStatus(peers.getFirst(), "current")).isEqualTo(503);

    wipeDisk(holder);
    network.heal();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(readEvidenceStatus(peers.getFirst(), "current")).isEqualTo(200);
    assertThat(readMetric(peers.getFirst(), "released_height")).isEqualTo(lastHeight);
  }

  @Test
  void auditSeesNoOverpaymentWhileTheHolderIsUnreachable() {
    sealWithOneCopy();
    ledger.waitForPayout(erin, 0);
    network.isolate(holder);

    assertSettlement(true);
  }

  /** While the peers stay away, no two attestations freeze the books. */
  @ParameterizedTest
  @ValueSource(ints = {WINDOW / 2, WINDOW - 3, 2 * WINDOW - 5})
  void blocksThatAreFiledLateAreStillChallenged(int blocksAfterSeal) {
    long lastHeight = sealWithOneCopy(() -> watchtowers.forEach(Host::pause));
    waitUntilAfterSeal(blocksAfterSeal);
    holder.resume();
    ledger.waitUntil("the last books", () -> ledger.readZone(0).booksHeight() >= lastHeight);
    wipeDisk(holder);
    ledger.runForBlocks(WINDOW / 2 - 1);
    peers.forEach(Host::resume);
    network.heal();
    assertSettlement(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blocksThatReturnAfterTwoAttestationsAreVoid(boolean restarts) {
    sealWithOneCopy(restarts ? holder::crash : holder::pause);
    waitUntilAfterSeal(WINDOW + 10);
    network.heal();
    holder.resume();
    holder.start();

    assertSettlement(false);
    for (Host watchtower : watchtowers) {
      assertThat(readMetric(watchtower, "synced_height"))
          .isEqualTo(readMetric(watchtower, "released_height"))
          .isEqualTo(ledger.readZone(0).booksHeight());
    }
  }

  /** Whichever side of the attestations the claim reaches, all of the blocks count or none. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void returnAtTheFreezePaysNothingTwice(int blocksAfterSeal) {
    long lastHeight = sealWithOneCopy(holder::pause);
    waitUntilAfterSeal(blocksAfterSeal);
    network.heal();
    holder.resume();
    ledger.runForBlocks(10);

    assertSettlement(ledger.readZone(0).booksHeight() >= lastHeight);
  }

  @Test
  void watchtowerThatLacksASealedZonesBlocksDefersToItsPeers() {
    Host lagging = peers.getLast();
    Claim exit = ledger.signExit(erin);
    network.dropMessages(
        message ->
            message.destination().equals(lagging.getNodeId())
                && (message.decode(ReleaseTopics.BLOCKS).isPresent()
                    || message.decode(PeerTopics.REPAIR_RESPONSES).isPresent()));
    pay(alice, bob, 5);
    replicas.forEach(ZoneFixture::wipeDisk);
    cluster.submitClaim(exit);
    ledger.waitUntil("the seal", () -> ledger.readZone(0).isSealed());
    ledger.runForBlocks(2);
    assertThat(readEvidenceStatus(lagging, "current")).isEqualTo(503);
    assertThat(readEvidenceStatus(lagging, "stale")).isEqualTo(503);
    assertThat(readEvidenceStatus(holder, "current")).isEqualTo(200);

    // Old evidence still allows an exit, so a watchtower that is alone serves what it has.
    network.partition(List.of(lagging), List.of(holder, peers.getFirst()));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(readEvidenceStatus(lagging, "current")).isEqualTo(503);
    assertThat(readEvidenceStatus(lagging, "stale")).isEqualTo(200);
  }

  private int readEvidenceStatus(Host watchtower, String consistency) {
    return cluster
        .fetch(
            watchtower.getNodeId(),
            alice.createRead("/evidence", Map.of("consistency", consistency), alice.key, null))
        .status();
  }

  private long sealWithOneCopy() {
    return sealWithOneCopy(() -> {});
  }

  /**
   * Stores a transfer out of zone 0, one into it and one inside it on {@code holder} alone, and
   * destroys the zone. Its owners exit with earlier evidence. Returns the last block's height.
   */
  private long sealWithOneCopy(Runnable beforeSeal) {
    List<Claim> exits = List.of(ledger.signExit(alice), ledger.signExit(erin));
    Submission outgoing = alice.sign(carol, 700);
    Submission local = alice.signAfter(outgoing, erin, 200);
    Submission incoming = dave.sign(erin, 30);
    NodeId leader = cluster.waitForLeader(0);
    network.partition(peers, replicas);
    network.partition(peers, List.of(holder));
    var _ = alice.send(leader, outgoing);
    simulation.runFor(Duration.ofMillis(50));
    var _ = alice.send(leader, local);
    var _ = dave.send(cluster.waitForLeader(1), incoming);
    simulation.runFor(Duration.ofMillis(500));
    replicas.forEach(ZoneFixture::wipeDisk);
    simulation.runFor(Duration.ofMillis(100));
    long lastHeight = readMetric(holder, "synced_height");
    assertThat(peers).allMatch(peer -> readMetric(peer, "synced_height") < lastHeight);
    beforeSeal.run();
    exits.forEach(cluster::submitClaim);
    ledger.waitUntil("the seal", () -> ledger.readZone(0).isSealed());
    return lastHeight;
  }

  private void waitUntilAfterSeal(int blockCount) {
    long height = ledger.readZone(0).sealedAt() + blockCount;
    ledger.waitUntil("ledger block " + height, () -> ledger.readHead().getHeight() >= height);
  }

  /**
   * Checks that both of zone 0's transfers took effect or neither, that the one to it did, and that
   * no money is left over.
   */
  private void assertSettlement(boolean transfersCount) {
    ledger.runForBlocks(2L * WINDOW);
    assertThat(
            List.of(
                ledger.readBalance(alice),
                ledger.readBalance(erin),
                carol.readBalance(),
                dave.readBalance()))
        .as("the balances of alice, erin, carol and dave")
        .isEqualTo(
            transfersCount
                ? List.of(9_100L, 1_230L, 700L, 4_970L)
                : List.of(10_000L, 1_030L, 0L, 4_970L));
    assertThat(ledger.readZone(0).slice()).isEqualTo(Int128.ZERO);
    AuditResult audit = ledger.verifyNextCut(peers.getFirst().getNodeId().index());
    assertThat(audit.liabilities().transfersInFlight()).isEqualTo(Int128.ZERO);
  }

  private static long readMetric(Host watchtower, String name) {
    return watchtower.getMetrics().getValue("nereid_watchtower_" + name, "zone", "0");
  }
}
