package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.protocol.api.AccountView;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.AuditResult;
import io.nereid.protocol.audit.AuditVerifier;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A zone that the ledger registers after the genesis. */
class AddedZoneTest extends ZoneFixture {
  private static final long BOND = 50_000;

  @Test
  void paysBothWaysAndKeepsOldReceiptsAndAudits() {
    Submission early = alice.sign(carol, 100);
    Outcome receipt = alice.submit(early);
    AuditProof oldProof = ledger.fetchProof(0, Map.of("after", "now"));
    int zone = openZone();
    Account dave = new Account(cluster, zone, 5_000);

    pay(alice, dave, 700);
    pay(dave, carol, 1_200);
    pay(dave, new Account(cluster, zone, 0), 300);
    assertThat(dave.submit(LedgerView.signWithdrawal(dave, 200)))
        .isInstanceOf(Outcome.Withdrawal.class);

    assertThat(ledger.waitForPayout(dave, 0)).isEqualTo(200);
    assertThat(List.of(alice.readBalance(), carol.readBalance(), dave.readBalance()))
        .containsExactly(9_200L, 1_300L, 4_000L);
    ledger.waitUntil("the netting", () -> ledger.readZone(zone).slice().equals(Int128.of(4_300)));
    AuditResult audit = ledger.verifyNextCut(3);
    assertThat(audit.zoneCount()).isEqualTo(3);
    assertThat(audit.pool()).isEqualTo(Int128.of(14_800));
    assertThat(alice.submit(early)).isEqualTo(receipt);
    AuditProof servedAgain = ledger.fetchProof(0, Map.of("epoch", Long.toString(oldProof.epoch())));
    for (AuditProof proof : List.of(oldProof, servedAgain)) {
      assertThat(
              new AuditVerifier(cluster.getGenesis())
                  .verifyEpoch(proof, oldProof.epoch())
                  .zoneCount())
          .isEqualTo(2);
    }
  }

  @Test
  void signsAndReceivesNothingBeforeItsRegistration() {
    int zone = cluster.addZone();
    assertThat(submitAddition(zone, BOND).message())
        .contains("the ledger started with a topology of 2 zones");
    restartNodes();

    assertThat(alice.submit(alice.sign(new Account(cluster, zone, 0), 1)))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            it -> assertThat(it.reason()).isEqualTo(RefusalReason.LINK_DOWN));
    assertThat(NodeId.listReplicas(zone))
        .allSatisfy(node -> assertThat(cluster.findStatus(node).orElseThrow().height()).isZero());
    assertThat(waitForLeader(0).getMetrics().getValue("nereid_zone_links_down")).isZero();
    assertThat(ledger.verifyNextCut(0).zoneCount()).isEqualTo(2);
  }

  @Test
  void signsNoTransferAfterAKnownInvalidRecipient() {
    ChannelView view = alice.readView();
    Submission payment =
        alice.sign(
            new Address(2, carol.address.key()),
            1,
            view.sequence() + 1,
            view.stateHash(),
            view.totals(),
            alice.getTime() + 29_000);
    boolean isKnown = ((Outcome.Failed) alice.submit(payment)).error().outcomeKnown();

    openZone();

    assertThat(isKnown && alice.submit(payment) instanceof Outcome.Final).isFalse();
  }

  @Test
  void registersOnlyTheNextZoneAndTakesItsBondOnce() {
    int zone = cluster.addZone();
    cluster.addZone();
    restartNodes();
    long funds = readOperatorBalance();

    assertThat(submitAddition(zone + 1, BOND).message()).contains("expected the next one, 2");
    assertThat(submitAddition(zone, funds + 1).message()).contains("holds " + funds);
    cluster.submitClaim(signAddition(zone, BOND));
    assertThat(submitAddition(zone, BOND)).isEqualTo(ClaimResult.DONE);
    assertThat(submitAddition(zone, BOND + 1).message()).contains("expected the next one, 3");

    assertThat(readOperatorBalance()).isEqualTo(funds - BOND);
    assertThat(ledger.readZone(zone).bond()).isEqualTo(Int128.of(BOND));
  }

  @Test
  void readsNoLedgerBlockFromBeforeItsRegistration() {
    List<Long> requestedHeights = new ArrayList<>();
    network.addMessageObserver(
        message ->
            message
                .decode(LedgerTopics.REQUESTS)
                .filter(_ -> message.source().isReplicaOf(2))
                .ifPresent(
                    request -> {
                      if (request instanceof LedgerTopics.FetchBlocks fetch) {
                        requestedHeights.add(fetch.fromHeight());
                      }
                    }));
    long priorHeight = ledger.readHead().getHeight();

    assertThat(new Account(cluster, openZone(), 500).readBalance()).isEqualTo(500);
    assertThat(requestedHeights).isNotEmpty().allMatch(height -> height > priorHeight);
  }

  @Test
  void survivesAPowerLossOfEveryNodeAndARebuildOfItsPeer() {
    Account dave = new Account(cluster, openZone(), 5_000);
    pay(alice, dave, 700);
    List<Host> hosts =
        cluster.getTopology().listPeerNames().stream().map(simulation::getHost).toList();
    hosts.forEach(Host::losePower);
    hosts.forEach(Host::start);
    ledger.runForBlocks(12);
    pay(dave, alice, 50);
    rebuildZone();
    wipeDisk(watchtowers.getFirst());
    watchtowers.getFirst().start();
    ledger.runForBlocks(12);

    pay(alice, dave, 1);
    assertThat(List.of(alice.readBalance(), dave.readBalance())).containsExactly(9_349L, 5_651L);
    assertThat(ledger.verifyNextCut(0).pool()).isEqualTo(Int128.of(15_000));
  }

  @Test
  void replacesASealedZone() {
    pay(alice, carol, 4_000);
    sealZone(carol);
    int zone = openZone();
    Account dave = new Account(cluster, zone, 0);

    pay(alice, dave, 700);
    pay(dave, bob, 200);

    assertThat(ledger.waitForPayout(carol, 0)).isEqualTo(4_000);
    ledger.waitUntil(
        "a cut with the payout", () -> ledger.verifyNextCut(0).pool().equals(Int128.of(6_000)));
  }

  @Test
  void isSealedAndDeliversLikeAnyOtherZone() {
    Account dave = new Account(cluster, openZone(), 5_000);
    pay(dave, carol, 1_000);
    Submission interrupted = alice.sign(dave, 700);
    Claim exit = ledger.signExit(dave);
    cluster.listReplicas(2).forEach(Host::crash);
    assertThat(alice.submit(interrupted)).isInstanceOf(Outcome.Pending.class);
    cluster.submitClaim(exit);

    ledger.waitUntil("the payout and the delivery", () -> ledger.readBalance(dave) == 4_700);
    assertThat(ledger.verifyNextCut(0).pool()).isEqualTo(Int128.of(10_300));
  }

  @Test
  void stopsANodeThatStartedWithoutTheZone() {
    int zone = cluster.addZone();
    simulation.getHost(NodeId.LEDGER).restart();

    assertThatThrownBy(
            () -> {
              cluster.submitClaim(signAddition(zone, BOND));
              ledger.runForBlocks(4);
            })
        .hasStackTraceContaining("has 3 zones, but this node started with 2");
  }

  private int openZone() {
    int zone = cluster.addZone();
    restartNodes();
    cluster.submitClaim(signAddition(zone, BOND));
    cluster.waitForLeader(zone);
    return zone;
  }

  private void restartNodes() {
    for (NodeId node : cluster.getTopology().listPeerNames()) {
      if (simulation.getHost(node).isRunning()) {
        simulation.getHost(node).restart();
        ledger.runForBlocks(6);
      }
    }
  }

  private void sealZone(Account owner) {
    Claim exit = ledger.signExit(owner);
    cluster.listReplicas(owner.address.zone()).forEach(Host::crash);
    cluster.submitClaim(exit);
    ledger.waitUntil("the seal", () -> ledger.readZone(owner.address.zone()).isSealed());
  }

  private Claim signAddition(int zone, long bond) {
    OperatorOrder.Action action =
        new OperatorOrder.AddZone(cluster.getZoneKey(zone, 0).getPublicKey(), bond);
    return new OperatorOrder(cluster.getGenesis().computeNetworkId(), zone, action)
        .sign(cluster.getOperatorKey());
  }

  private ClaimResult submitAddition(int zone, long bond) {
    HttpResponse response =
        cluster.fetch(
            NodeId.LEDGER, SimulatedCluster.createPost("/v1/claims", signAddition(zone, bond)));
    return response.status() == 200
        ? response.decodeJson(ClaimResult.class)
        : new ClaimResult(
            ClaimResult.Status.REJECTED,
            Json.decode(response.body().array(), ApiError.class).message());
  }

  private long readOperatorBalance() {
    return cluster
        .fetch(
            NodeId.LEDGER, HttpRequest.ofGet("/v1/accounts/" + cluster.getGenesis().operatorKey()))
        .decodeJson(AccountView.class)
        .balance();
  }
}
