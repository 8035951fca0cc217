package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentResponse;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sealed zones, exits, and keys that go on in another zone. */
class MoveTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(6);
  private final Simulation simulation = cluster.getSimulation();
  private final TestWallet alice = new TestWallet(cluster, 0);
  private final TestWallet shop = new TestWallet(cluster, 1).fund(100);

  @BeforeEach
  void payRent() {
    deposit(alice, "top-up");
    alice.pay(shop, 70, "rent");
  }

  @Test
  void movedKeyRepeatsNoDepositOrPayment() {
    TestWallet moved = alice.restoreInZone(1);
    DepositResult repeated = deposit(moved, "top-up");
    assertThat(repeated.duplicate()).isTrue();
    assertThat(repeated.recipient()).isEqualTo(alice.getAddress());
    assertThat(moved.getBalance()).isZero();

    deposit(moved, "second top-up");
    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
    alice.pay(shop, 5, "after the move");
    moved.getHost().restart();
    assertThat(moved.pay(shop, 5, "after the move").duplicate()).isTrue();
    assertThat(moved.pay(shop, 1, "new").reason()).isEqualTo(AbandonReason.OTHER_CHANNEL_OPEN);
    exitAlice();
    assertThat(moved.pay(shop, 1, "new").duplicate()).isFalse();
    assertThat(shop.getBalance()).isEqualTo(176);
  }

  @Test
  void movedKeyRepeatsNoDepositThatWaitsInTheQueue() {
    TestWallet moved = alice.restoreInZone(1);
    deposit(moved, "aligns the calls with a block");
    CompletableFuture<DepositResult> first =
        alice.getCore().deposit(cluster.getTreasuryKey(), 700, "queued", TIMEOUT);
    simulation.runFor(Duration.ofMillis(30));

    assertThat(deposit(moved, "queued").recipient()).isEqualTo(alice.getAddress());
    assertThat(alice.join(first).status()).isEqualTo(Status.FINAL);
    assertThat(moved.getBalance()).isEqualTo(700);
  }

  @Test
  void simultaneousDepositsInTwoZonesAreMadeOnce() {
    TestWallet moved = alice.restoreInZone(1);
    moved.getBalance();
    CompletableFuture<DepositResult> first =
        alice.getCore().deposit(cluster.getTreasuryKey(), 700, "both", TIMEOUT);

    DepositResult second = deposit(moved, "both");

    assertThat(second.recipient()).isEqualTo(alice.join(first).recipient());
    assertThat(second.duplicate()).isNotEqualTo(alice.join(first).duplicate());
    assertThat(alice.getBalance() + moved.getBalance()).isEqualTo(1_330);
  }

  @Test
  void movedKeyThatIsFundedByAPaymentRepeatsNoPayment() {
    TestWallet moved = alice.restoreInZone(1);
    shop.pay(moved, 100, "loan");
    assertThat(moved.getBalance()).isEqualTo(100);

    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
    assertThat(alice.restoreInZone(1).getPayment(shop, "rent").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void newStoreFindsPaymentsOfAnAddedZoneWithoutTheLedger() {
    int zone = startAddedZone();
    registerZone(zone);
    exitAlice();
    alice.restoreInZone(zone).fund(100).pay(shop, 5, "from the added zone");
    TestWallet restored = alice.restoreFromKey();
    assertThat(restored.pay(shop, 5, "from the added zone").duplicate()).isTrue();

    simulation.getHost(NodeId.LEDGER).pause();
    assertThat(alice.restoreFromKey().pay(shop, 5, "from the added zone").duplicate()).isTrue();
    assertPaysWithoutDelay(shop.restoreFromKey(), alice);
  }

  @Test
  void newStoreIgnoresAHeadThatPredatesTheRegistrationOfAZone() {
    int zone = startAddedZone();
    Host laggingWatchtower = cluster.listWatchtowers(0).get(0);
    simulation
        .getNetwork()
        .partition(List.of(laggingWatchtower), List.of(simulation.getHost(NodeId.LEDGER)));
    registerZone(zone);
    exitAlice();
    alice.restoreInZone(zone).fund(100).pay(shop, 5, "from the added zone");
    simulation.getHost(NodeId.LEDGER).crash();
    LedgerHead oldHead =
        cluster
            .fetch(laggingWatchtower.getNodeId(), HttpRequest.ofGet("/v1/ledger/head"))
            .decodeJson(LedgerHead.class);
    assertThat(oldHead.hasZone(zone)).isFalse();
    TestWallet restored = alice.restoreFromKey();

    cluster.listReplicas(zone).forEach(Host::pause);
    CompletableFuture<PaymentResult> result = restored.startPayment(shop, 5, "from the added zone");
    simulation.runFor(Duration.ofSeconds(1));
    cluster.listReplicas(zone).forEach(Host::resume);

    assertThat(restored.join(result).duplicate()).isTrue();
  }

  @Test
  void newStoreDoesNotTrustALaggingWatchtowerThatLacksTheChannel() {
    TestWallet bob = new TestWallet(cluster, 0);
    List<Host> watchtowers = cluster.listWatchtowers(0);
    cutOffFromPeers(watchtowers.get(0));
    bob.fund(100).pay(shop, 5, "rent");
    TestWallet moved = bob.restoreInZone(1);
    shop.pay(moved, 100, "loan");
    List<Host> silentServers = new ArrayList<>(cluster.listReplicas(0));
    silentServers.addAll(watchtowers.subList(1, watchtowers.size()));
    simulation.getNetwork().partitionOneWay(silentServers, List.of(moved.getHost()));

    assertThat(moved.pay(shop, 5, "rent").status()).isEqualTo(Status.NOT_SENT);
    simulation.getNetwork().heal();
    assertThat(moved.pay(shop, 5, "rent").duplicate()).isTrue();
  }

  @Test
  void newStoreSendsNoRequestToTheLedger() {
    TestWallet restored = alice.restoreFromKey();
    List<SentResponse> responses = new ArrayList<>();
    simulation.getNetwork().addResponseObserver(responses::add);

    assertPaysWithoutDelay(restored, shop);
    assertThat(responses)
        .filteredOn(response -> response.client() == restored.getHost())
        .extracting(SentResponse::server)
        .isNotEmpty()
        .doesNotContain(simulation.getHost(NodeId.LEDGER));
  }

  @Test
  void newStoreDoesNotWaitForAnUnregisteredZone() {
    cluster.listReplicas(cluster.addZone()).forEach(Host::pause);
    assertPaysWithoutDelay(alice.restoreFromKey(), shop);
  }

  @Test
  void lookupFromANewStoreOutlastsAStallOfEveryServer() {
    TestWallet restored = alice.restoreFromKey();
    List<Host> servers =
        cluster.getTopology().listPeerNames().stream().map(simulation::getHost).toList();
    servers.forEach(Host::pause);
    CompletableFuture<PaymentLookup> lookup =
        restored.getCore().getPayment(shop.getAddress(), "unpaid", Duration.ofMinutes(1));
    simulation.runFor(Duration.ofSeconds(20));
    servers.forEach(Host::resume);

    assertThat(restored.join(lookup).status()).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void newStoreSignsNothingWhileAnUnsealedZoneAndItsWatchtowersAreSilent() {
    TestWallet moved = alice.restoreInZone(1);
    shop.pay(moved, 100, "loan");
    List<Host> servers = new ArrayList<>(cluster.listReplicas(0));
    servers.addAll(cluster.listWatchtowers(0));
    simulation.getNetwork().partitionOneWay(servers, List.of(moved.getHost()));

    PaymentResult result = moved.pay(shop, 70, "rent");
    assertThat(result.status()).isEqualTo(Status.NOT_SENT);
    assertThat(result.toString()).contains("zone 0 and its watchtowers");
    PaymentLookup lookup = moved.getPayment(shop, "rent");
    assertThat(lookup.status()).isEqualTo(Status.UNKNOWN);
    assertThat(lookup.toString()).contains("zone 0 and its watchtowers");
    assertThat(moved.getCore().getStoredBalance().balance()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineDeviceDoesNotTreatTheWatchtowersOfASealedZoneAsLost(boolean isInFallback) {
    if (isInFallback) {
      startFallbackInZoneOfAlice();
    } else {
      sealZoneOfAlice();
    }
    TestWallet moved = alice.restoreInZone(1).fund(100);
    simulation.getNetwork().isolate(moved.getHost());
    assertThat(moved.getPayment(shop, "rent").status()).isEqualTo(Status.UNKNOWN);
    simulation.getNetwork().heal();

    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
  }

  @Test
  void movedKeyPaysWithoutLostWatchtowersAndAsksThemAgainAfterARestart() {
    startFallbackInZoneOfAlice();
    TestWallet moved = alice.restoreInZone(1).fund(100);
    simulation.getNetwork().partition(cluster.listWatchtowers(0), List.of(moved.getHost()));
    assertThat(moved.pay(shop, 1, "new").status()).isEqualTo(Status.FINAL);
    simulation.getNetwork().heal();
    moved.getHost().restart();

    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
  }

  @Test
  void newStoresAnswerInTimeWhileTheWatchtowersOfASealedZoneAreSilent() {
    sealZoneOfAlice();
    for (TestWallet payer : List.of(alice.restoreInZone(1).fund(100), shop.restoreFromKey())) {
      simulation.getNetwork().partition(cluster.listWatchtowers(0), List.of(payer.getHost()));
      TestWallet payee = new TestWallet(cluster, 1);
      Deadline deadline = Deadline.after(payer.getNetwork().getLoop(), TIMEOUT.plusSeconds(1));
      Status status = payer.pay(payee, 1, "new").status();

      assertThat(status).isEqualTo(Status.NOT_SENT);
      assertThat(deadline.isExpired()).isFalse();
      simulation.getNetwork().heal();
      assertThat(payer.pay(payee, 1, "new").status()).isEqualTo(Status.FINAL);
    }
  }

  @Test
  void newStoresPayAfterASealedZoneHasLostOneWatchtowerAndRestartedTheOthers() {
    sealZoneOfAlice();
    alice.waitForExitPhase(ExitView.Phase.PAID);
    List<Host> watchtowers = cluster.listWatchtowers(0);
    watchtowers.get(0).crash();
    for (Host survivor : watchtowers.subList(1, watchtowers.size())) {
      survivor.restart();
      simulation.runFor(Duration.ofSeconds(3));
    }
    TestWallet moved = alice.restoreInZone(1).fund(100);

    assertThat(shop.restoreFromKey().pay(moved, 1, "new").status()).isEqualTo(Status.FINAL);
    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
  }

  @Test
  void newStorePaysOnceTheSilentZoneIsInTheFallback() {
    startFallbackInZoneOfAlice();
    TestWallet restored = shop.restoreFromKey();
    simulation
        .getNetwork()
        .partitionOneWay(cluster.listWatchtowers(0), List.of(restored.getHost()));

    assertThat(restored.pay(new TestWallet(cluster, 1), 1, "new").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void sealedZoneHasItsOwnErrorAndStillProvesPayments() {
    Receipt received = alice.pay(shop, 70, "rent").toReceipt().orElseThrow();
    TestWallet backup = alice.restoreFromKey();
    TestWallet warm = alice.restoreFromKey();
    sealZoneOfAlice();

    assertThat(backup.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
    assertThat(warm.getPayment(shop, "rent").status()).isEqualTo(Status.FINAL);
    assertThatThrownBy(() -> backup.pay(shop, 1, "new")).isInstanceOf(ZoneSealedException.class);
    assertThatThrownBy(() -> alice.pay(shop, 1, "new")).isInstanceOf(ZoneSealedException.class);
    assertThatThrownBy(alice::getBalance).isInstanceOf(ZoneSealedException.class);
    assertThatThrownBy(() -> deposit(alice, "late")).isInstanceOf(ZoneSealedException.class);
    assertThat(shop.join(shop.getCore().refund(received, 1, "part", TIMEOUT)).reason())
        .isEqualTo(AbandonReason.RECIPIENT_ZONE_SEALED);
  }

  @Test
  void restoredWalletAbandonsAPaymentToASealedZoneAtOnce() {
    sealZoneOfAlice();
    TestWallet restored = shop.restoreFromKey();
    restored.join(restored.getCore().restoreFromNetwork(Duration.ofSeconds(4)));

    assertThat(restored.pay(alice, 1, "new").reason())
        .isEqualTo(AbandonReason.RECIPIENT_ZONE_SEALED);
  }

  @Test
  void exitedMoneyIsNoBalanceAndPaysAgainInAnotherZone() {
    sealZoneOfAlice();
    alice.waitForExitPhase(ExitView.Phase.PAID);
    alice.getHost().restart();
    assertThat(alice.getCore().getStoredBalance().balance()).isZero();

    TestWallet moved = alice.restoreInZone(1);
    moved.join(moved.getCore().deposit(moved.getSigner().key(), 630, "payout", TIMEOUT));
    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
    assertThat(moved.pay(shop, 630, "everything").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void exitedChannelTakesNoDeposit() {
    alice.join(alice.getCore().exit(TIMEOUT));
    assertThatThrownBy(() -> deposit(alice, "bounces")).hasMessageContaining("has exited");
    assertThat(deposit(alice, "top-up").duplicate()).isTrue();
  }

  private void exitAlice() {
    alice.join(alice.getCore().exit(TIMEOUT));
    alice.waitForExitPhase(ExitView.Phase.CHALLENGE_WINDOW);
  }

  private void cutOffFromPeers(Host server) {
    List<Host> peers =
        cluster.getTopology().listPeerNames().stream()
            .map(simulation::getHost)
            .filter(host -> host != server)
            .toList();
    simulation.getNetwork().partition(List.of(server), peers);
  }

  private int startAddedZone() {
    int zone = cluster.addZone();
    for (NodeId node : cluster.getTopology().listPeerNames()) {
      simulation.getHost(node).restart();
      simulation.runFor(Duration.ofSeconds(3));
    }
    return zone;
  }

  private void registerZone(int zone) {
    OperatorOrder.Action addition =
        new OperatorOrder.AddZone(cluster.getZoneKey(zone, 0).getPublicKey(), 50_000);
    cluster.submitClaim(
        new OperatorOrder(cluster.getGenesis().computeNetworkId(), zone, addition)
            .sign(cluster.getOperatorKey()));
    cluster.waitForLeader(zone);
  }

  /** The limit is in simulated time, and below the timeout for a silent zone. */
  private static void assertPaysWithoutDelay(TestWallet payer, TestWallet recipient) {
    Deadline deadline = Deadline.after(payer.getNetwork().getLoop(), Duration.ofMillis(400));
    assertThat(payer.pay(recipient, 1, "new").status()).isEqualTo(Status.FINAL);
    assertThat(deadline.isExpired()).isFalse();
  }

  private DepositResult deposit(TestWallet wallet, String reference) {
    return wallet.join(wallet.getCore().deposit(cluster.getTreasuryKey(), 700, reference, TIMEOUT));
  }

  private void startFallbackInZoneOfAlice() {
    simulation
        .getNetwork()
        .partition(cluster.listWatchtowers(0), List.of(simulation.getHost(NodeId.LEDGER)));
    sealZoneOfAlice();
    alice.waitForExitPhase(ExitView.Phase.PAID);
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void sealZoneOfAlice() {
    simulation.runFor(Duration.ofSeconds(2));
    cluster.listReplicas(0).forEach(Host::crash);
    alice.join(alice.getCore().exit(TIMEOUT));
    TestWallet observer = new TestWallet(cluster, 1);
    observer
        .join(
            observer
                .getNetwork()
                .getLedger()
                .pollUntilFound(
                    timeout ->
                        observer
                            .getNetwork()
                            .getLedger()
                            .getHead(timeout)
                            .thenApply(
                                head -> Optional.of(head).filter(_ -> head.getZone(0).isSealed())),
                    Deadline.after(observer.getNetwork().getLoop(), Duration.ofMinutes(2))))
        .orElseThrow();
  }
}
