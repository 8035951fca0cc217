package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.IncomingDebits;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.audit.HeadAttestation;
import io.nereid.protocol.audit.ZonePosition;
import io.nereid.protocol.audit.ZoneStatement;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Watchtowers that have a released block in the acceptor, but not in history. */
class LaggingHistoryTest extends ZoneFixture {
  private final int auditor = cluster.listWatchtowers(1).getFirst().getNodeId().index();

  @Test
  void auditReportsNoOverpaymentForACreditThatHistoryLacks() {
    Duration lag = Duration.ofSeconds(60);
    pay(alice, bob, 600);
    Claim exit = ledger.signExit(alice);
    submitWithLag(watchtowers, bob, bob.sign(alice, 500), lag);
    cluster.submitClaim(exit);
    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(9_900);

    for (int sample = 0; sample < 5; sample++) {
      ledger.runForBlocks(4);
      HttpResponse response = ledger.requestAudit(auditor, Map.of("after", "now"));
      if (response.status() == 200) {
        assertThat(getExits(response.decodeJson(AuditProof.class)).overpaidTotal())
            .isEqualTo(Int128.ZERO);
      }
    }

    simulation.runFor(lag);
    AuditProof proof = ledger.fetchProof(auditor, Map.of("after", "now"));
    ledger.verifyProof(proof);
    assertThat(getExits(proof).comparedTotal()).isEqualTo(Int128.of(9_900));
    assertThat(getExits(proof).overpaidTotal()).isEqualTo(Int128.ZERO);
  }

  @Test
  void fallbackHoldsAnExitThatOmitsADebitThatHistoryLacks() {
    Claim staleExit = ledger.signExit(alice);
    submitWithLag(watchtowers, alice, alice.sign(bob, 600), Duration.ofSeconds(55));
    replicas.forEach(Host::crash);
    watchtowers.subList(1, 3).forEach(Host::crash);
    cluster.submitClaim(staleExit);

    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(9_400);
  }

  @Test
  void fallbackHoldsAnExitThatOmitsADebitThatTheOtherZonesHistoryLacks() {
    ledger.runForBlocks(8);
    pay(alice, carol, 100);
    Claim staleExit = ledger.signExit(alice);
    submitWithLag(
        cluster.listWatchtowers(1), alice, alice.sign(carol, 600), Duration.ofSeconds(55));
    replicas.forEach(Host::crash);
    watchtowers.forEach(Host::crash);
    cluster.submitClaim(staleExit);

    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(9_300);
  }

  @Test
  void fallbackHoldsAnExitThatOmitsADebitThatTheAcceptorCopiedAfterTheSeal() {
    Host lastWatchtower = watchtowers.getFirst();
    List<Host> peers = watchtowers.subList(1, 3);
    Claim firstExit = ledger.signExit(new Account(cluster, 0, 1));
    Claim staleExit = ledger.signExit(alice);
    ledger.runForBlocks(10);
    lastWatchtower.crash();
    pay(alice, bob, 600);
    ledger.runForBlocks(2);
    replicas.forEach(Host::crash);
    peers.forEach(Host::crash);
    lastWatchtower.start();
    cluster.submitClaim(firstExit);
    ledger.waitUntil("the fallback", () -> ledger.readHead().getDisputes(0).isInFallback());

    lastWatchtower.setExecutorDelay(Duration.ofSeconds(18));
    ledger.runForBlocks(2);
    lastWatchtower.setExecutorDelay(Duration.ZERO);
    network.partition(peers, List.of(simulation.getHost(NodeId.LEDGER)));
    peers.getFirst().start();
    ledger.runForBlocks(8);
    peers.getFirst().crash();
    cluster.submitClaim(staleExit);

    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(9_400);
  }

  @Test
  void auditAttestsNoHeadOfALiveZoneUntilItIsDown() {
    Duration lag = Duration.ofSeconds(30);
    long firstEpoch = ledger.readHead().getHeight();
    submitWithLag(watchtowers, alice, alice.sign(bob, 600), lag);
    ledger.runForBlocks(12);
    for (long epoch = firstEpoch; epoch < firstEpoch + 8; epoch++) {
      assertThat(fetchZoneStatement(epoch).heads()).as("heads of epoch %d", epoch).isNull();
    }

    replicas.forEach(Host::crash);
    simulation.runFor(lag);
    assertThat(fetchZoneStatement(ledger.readHead().getHeight() - 2).heads())
        .hasSize(HeadAttestation.QUORUM);
  }

  @Test
  void blockHashRouteDeniesNoBlockThatHistoryLacks() {
    Duration lag = Duration.ofSeconds(10);
    submitWithLag(watchtowers, alice, alice.sign(bob, 600), lag);
    BlockId block = BlockId.of(sentBlocks.lastEntry().getValue().header());
    ledger.runForBlocks(1);
    assertThat(requestBlockHash(block.height()).status()).isEqualTo(503);

    simulation.runFor(lag);
    assertThat(requestBlockHash(block.height()).decodeJson(BlockId.class)).isEqualTo(block);
    assertThat(requestBlockHash(block.height() + 1_000_000).status()).isEqualTo(404);
  }

  /** The update that ends a lag may itself precede the block. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 15})
  void fallbackHoldsAnExitAcrossTwoLateUpdates(int phaseBlockCount) {
    Host lastWatchtower = watchtowers.getFirst();
    List<Host> peers = watchtowers.subList(1, 3);
    Claim firstExit = ledger.signExit(new Account(cluster, 0, 1));
    Claim staleExit = ledger.signExit(alice);
    ledger.runForBlocks(10);
    lastWatchtower.crash();
    pay(alice, bob, 600);
    ledger.runForBlocks(2);
    replicas.forEach(Host::crash);
    peers.forEach(Host::crash);
    lastWatchtower.start();
    cluster.submitClaim(firstExit);
    ledger.waitUntil("the fallback", () -> ledger.readHead().getDisputes(0).isInFallback());
    lastWatchtower.setExecutorDelay(Duration.ofSeconds(11));
    ledger.runForBlocks(46);
    network.partition(peers, List.of(simulation.getHost(NodeId.LEDGER)));
    peers.getFirst().start();
    ledger.runForBlocks(8);
    peers.getFirst().crash();
    ledger.runForBlocks(phaseBlockCount);

    cluster.submitClaim(staleExit);

    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(9_400);
  }

  @Test
  void freshAuditShowsNoSealedZoneBeforeABlockThatHistoryLacks() {
    Claim exit = ledger.signExit(new Account(cluster, 0, 1));
    ledger.runForBlocks(10);
    network.partition(replicas, List.of(simulation.getHost(NodeId.LEDGER)));
    submitWithLag(watchtowers, alice, alice.sign(bob, 600), Duration.ofSeconds(30));
    long finalHeight = alice.readView().blockHeight();
    replicas.forEach(Host::crash);
    cluster.submitClaim(exit);
    ledger.waitUntil("the seal", () -> ledger.readZone(0).isSealed());
    ledger.runForBlocks(4);

    assertThat(fetchFreshPosition()).isInstanceOf(ZonePosition.Unavailable.class);

    simulation.runFor(Duration.ofSeconds(30));
    assertThat(fetchFreshPosition().getHeight()).isGreaterThanOrEqualTo(finalHeight);
  }

  @Test
  void incomingDebitsOmitsATransferOnlyFromAStaleRead() {
    Duration lag = Duration.ofSeconds(10);
    Submission payment = alice.sign(carol, 600);
    submitWithLag(watchtowers, alice, payment, lag);
    String ids = payment.transfer().id().toString();
    Map<String, String> query = Map.of("zone", "0", "ids", ids);

    assertThat(readIncomingDebits(query).status()).isEqualTo(503);
    HttpResponse stale =
        readIncomingDebits(Map.of("zone", "0", "ids", ids, "consistency", "stale"));
    assertThat(stale.decodeJson(IncomingDebits.class).debits()).isEmpty();
    assertThat(stale.headers()).containsEntry("nereid-consistency", "stale");

    simulation.runFor(lag);
    assertThat(readIncomingDebits(query).decodeJson(IncomingDebits.class).debits())
        .extracting(debit -> debit.transfer().id())
        .containsExactly(payment.transfer().id());
  }

  @Test
  void requestForTheHashOfAnUnreleasedBlockTimesOut() {
    BlockId block = payWithoutReleaseNotice();
    assertThat(requestBlockHash(block.height()).decodeJson(BlockId.class)).isEqualTo(block);
    watchtowers.getFirst().setExecutorDelay(Duration.ofSeconds(8));
    Duration start = simulation.getElapsedTime();

    assertThat(requestBlockHash(block.height()).status()).isEqualTo(503);
    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofSeconds(2));
  }

  private HttpResponse readIncomingDebits(Map<String, String> query) {
    return carol.readAt(watchtowers.getFirst().getNodeId(), "/incoming-debits", query);
  }

  private ZonePosition fetchFreshPosition() {
    return ledger.fetchProof(auditor, Map.of("after", "now")).zones().getFirst().position();
  }

  private ZoneStatement fetchZoneStatement(long epoch) {
    return ledger.fetchProof(auditor, Map.of("epoch", Long.toString(epoch))).zones().getFirst();
  }

  private HttpResponse requestBlockHash(long height) {
    return cluster.fetch(
        watchtowers.getFirst().getNodeId(), HttpRequest.ofGet("/v1/zones/0/hashes/" + height));
  }

  /** Delays one update of each of {@code hosts} by {@code lag}; the payment's block follows it. */
  private void submitWithLag(List<Host> hosts, Account sender, Submission payment, Duration lag) {
    hosts.forEach(host -> host.setExecutorDelay(lag));
    ledger.runForBlocks(1);
    assertThat(sender.submit(payment)).isInstanceOf(Outcome.Final.class);
    ledger.runForBlocks(1);
    hosts.forEach(host -> host.setExecutorDelay(Duration.ZERO));
  }

  private static ExitAttestation getExits(AuditProof proof) {
    return proof.zones().getFirst().exits();
  }
}
