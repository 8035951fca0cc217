package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.store.StoredCredits;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A zone is destroyed with all its watchtowers, and its books on the ledger lack its last credits.
 */
class LostCreditsTest {
  private static final int WINDOW = 40;
  private static final int BLOCK_MILLIS = 500;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(3)
              .withWatchtowers(9)
              .withBlockIntervalMillis(BLOCK_MILLIS)
              .withChallengeWindow(WINDOW));
  private final List<Host> lostHosts =
      Stream.concat(cluster.listReplicas(0).stream(), cluster.listWatchtowers(0).stream()).toList();
  private final TestWallet shop = new TestWallet(cluster, 0);
  private final TestWallet alice = new TestWallet(cluster, 1).fund(1_000);
  private final TestWallet bob = new TestWallet(cluster, 2).fund(1_000);

  @Test
  void exitCollectsEveryCreditAndDeliveryOnce() {
    payAndLoseCountersignatures(shop::getBalance);
    shop.getHost().losePower();
    shop.getHost().start();
    exitShop();
    runUntilAfterDeliveries();
    assertBalances(1_000 - 300 - 40, 1_000 - 5 - 77, 422, 0);
  }

  @Test
  void exitReturnsOnlyOnceTheLedgerHasStoredItsProofs() {
    payAndLoseCountersignatures(shop::getBalance);
    exitShop();
    simulation.getHost(NodeId.LEDGER).restart();

    List<Receipt> receipts =
        shop.getCore().exportEvidence().listAllCredits().stream()
            .map(CreditRecord::toReceipt)
            .toList();
    assertThat(receipts).hasSize(3);
    assertThat(
            shop.join(
                shop.getNetwork()
                    .getLedger()
                    .submit(new Claim.Payments(List.of(), receipts), TIMEOUT)))
        .isEqualTo(ClaimResult.DONE);
  }

  @Test
  void backupHoldsTheCoveredCreditAndLaterReceipts() {
    shop.fund(1).fund(2);
    long depositHeight =
        StoredCredits.getHeight(shop.getCore().exportEvidence().evidence().credit());
    shop.pay(alice, 1, "makes the zone file books");
    cluster.pollUntil(
        "books that cover the deposits",
        TIMEOUT,
        () ->
            Optional.of(shop.join(shop.getNetwork().getLedger().getHead(TIMEOUT)))
                .filter(head -> head.getZone(0).booksHeight() >= depositHeight));
    payAndLoseCountersignatures(shop::getBalance);
    shop.join(shop.getCore().refreshEvidence(Duration.ofSeconds(1)));
    EvidenceBackup backup =
        Json.decode(Json.encode(shop.getCore().exportEvidence()), EvidenceBackup.class);
    assertThat(backup.listAllCredits())
        .extracting(credit -> credit.credit().state().amount())
        .containsExactly(2L, 300L, 40L, 5L);

    TestWallet restored = shop.restoreFromKey();
    restored.join(restored.getCore().importEvidence(backup, TIMEOUT));
    restored.join(restored.getCore().exit(TIMEOUT));
    runUntilAfterDeliveries();
    assertBalances(1_001 - 300 - 40, 1_000 - 5 - 77, 424, 0);
  }

  @Test
  void exitPaysTheReportedBalanceFromTheNewestCreditAlone() {
    payCoveredCredits();
    payAndLoseCountersignatures(() -> {}, this::storeNewestCredit);
    assertThat(shop.getCore().exportEvidence().listAllCredits()).hasSize(1);
    assertThat(shop.getCore().getStoredBalance().balance()).isEqualTo(846);

    exitShop();
    runUntilAfterDeliveries();
    // The delivery of 77, which no balance has shown, needs the earlier credits.
    assertBalances(1_000 - 500 - 300 - 40, 1_000 - 1 - 5 - 77, 846, 77);
  }

  /**
   * Both histories give the ledger equal books, debits and totals. The 40 that stay in the slice
   * belong to the shop in one, and to the other payee in the other.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newestCreditDoesNotShowWhetherItIncludesADelivery(boolean isCredited) {
    TestWallet otherPayee = new TestWallet(cluster, 0);
    alice.pay(shop, 461, "covered");
    alice.pay(isCredited ? otherPayee : shop, 40, "also covered");
    runBlocks(8);
    blockBooks();
    simulation.getNetwork().partitionOneWay(lostHosts, cluster.listReplicas(1));
    if (!isCredited) {
      simulation.getNetwork().partition(lostHosts, cluster.listReplicas(1));
      simulation.getNetwork().partition(lostHosts, cluster.listWatchtowers(1));
    }
    payPending(alice, 40);
    bob.pay(shop, 5, "above the books");
    storeNewestCredit();
    assertThat(shop.getCore().getStoredBalance().balance()).isEqualTo(506);
    assertThat(shop.getCore().exportEvidence().listAllCredits())
        .extracting(CreditRecord::getCreditSequence)
        .containsExactly(3L);
    wipeLostHosts();

    exitShop();
    runUntilAfterDeliveries();
    assertBalances(1_000 - 461 - 40 - 40, 1_000 - 5, 506, 40);
  }

  @Test
  void refreshEvidenceStoresTheCreditsThatADeliveryNeeds() {
    payCoveredCredits();
    payAndLoseCountersignatures(() -> {}, () -> shop.join(shop.getCore().refreshEvidence(TIMEOUT)));

    exitShop();
    runUntilAfterDeliveries();
    assertBalances(1_000 - 500 - 300 - 40, 1_000 - 1 - 5 - 77, 846 + 77, 0);
  }

  @Test
  void balanceStoresTheCreditsThatADeliveryNeeds() {
    payCoveredCredits();
    payAndLoseCountersignatures(() -> {}, shop::getBalance);

    exitShop();
    runUntilAfterDeliveries();

    assertBalances(1_000 - 500 - 300 - 40, 1_000 - 1 - 5 - 77, 846 + 77, 0);
  }

  @Test
  void payeesMoneyStaysInTheSliceUntilItsExit() {
    startChallenger();
    payAndLoseCountersignatures(() -> simulation.runFor(Duration.ofMillis(BLOCK_MILLIS + 50)));
    shop.getHost().losePower();
    shop.getHost().start();
    startChallenger();
    runUntilAfterDeliveries();
    assertBalances(1_000 - 300 - 40, 1_000 - 5 - 77, 0, 422);
  }

  @Test
  void paysThePayeeWhoReturnsAfterTheDeliveries() {
    payAndLoseCountersignatures(shop::getBalance);
    runUntilAfterDeliveries();
    exitShop();
    runBlocks(WINDOW + 2);
    assertBalances(1_000 - 300 - 40, 1_000 - 5 - 77, 422, 0);
  }

  @Test
  void finalPaymentsAboveTheBooksStayWithTheirPayee() {
    // A channel's first payment would search the destroyed zone for a few seconds.
    bob.pay(alice, 1, "first");
    alice.pay(bob, 1, "first");
    blockBooks();
    List<PaymentResult> payments = alice.joinAll(alice.startPayments(shop, "order", 6));
    assertThat(payments).extracting(PaymentResult::status).containsOnly(Status.FINAL);
    destroyZone();
    runUntilAfterDeliveries();
    assertBalances(1_000 - 6, 1_000 - 77, 0, 83);
  }

  private void storeNewestCredit() {
    CreditRecord newest = shop.getViewer().getEvidence().credit();
    EvidenceBackup backup =
        EvidenceBackup.create(
            shop.getNetwork().getNetworkId(), shop.getAddress(), null, List.of(newest));
    shop.join(shop.getCore().importEvidence(backup, TIMEOUT));
  }

  private void payCoveredCredits() {
    alice.pay(shop, 500, "covered");
    bob.pay(shop, 1, "covered");
    runBlocks(8);
  }

  private void payAndLoseCountersignatures(Runnable afterPayment) {
    payAndLoseCountersignatures(afterPayment, afterPayment);
  }

  /** The shop can read three credits whose countersignatures never reach the payers' zones. */
  private void payAndLoseCountersignatures(Runnable afterSecond, Runnable afterThird) {
    blockBooks();
    simulation.getNetwork().partitionOneWay(lostHosts, cluster.listReplicas(1));
    payPending(alice, 300);
    payPending(alice, 40);
    afterSecond.run();
    simulation.getNetwork().partitionOneWay(lostHosts, cluster.listReplicas(2));
    payPending(bob, 5);
    afterThird.run();
    destroyZone();
  }

  /** Also signs a transfer that zone 0 never receives, which the ledger delivers. */
  private void destroyZone() {
    wipeLostHosts();
    payPending(bob, 77);
  }

  private void wipeLostHosts() {
    for (Host host : lostHosts) {
      host.losePower();
      host.getDrive().wipe();
    }
  }

  private void blockBooks() {
    simulation.getNetwork().partitionOneWay(lostHosts, List.of(simulation.getHost(NodeId.LEDGER)));
  }

  private void payPending(TestWallet payer, long amount) {
    Int128 balance = readView(payer).balance();
    Payment payment = new Payment(shop.getAddress(), amount, "order " + amount);
    CompletableFuture<PaymentResult> result = payer.getCore().pay(payment, Duration.ofSeconds(3));
    simulation.runFor(Duration.ofMillis(200));
    assertThat(result).isNotDone();
    assertThat(readView(payer).balance()).isEqualTo(balance.subtract(amount));
  }

  private ChannelView readView(TestWallet owner) {
    return owner.join(
        owner.getNetwork().createReader(owner.getSigner().toCredentials()).getView(TIMEOUT));
  }

  private void startChallenger() {
    new ExitChallenger(
            shop.getNetwork(),
            shop.getHost().getDisk().openDirectory("challenger"),
            shop.getSigner().toCredentials())
        .run(_ -> {});
  }

  private void exitShop() {
    assertThat(shop.join(shop.getCore().exit(TIMEOUT)).evidenceSource())
        .isEqualTo(EvidenceSource.WALLET);
  }

  /** A close request, the seal and the fallback take three and a half windows. */
  private void runUntilAfterDeliveries() {
    runBlocks(4 * WINDOW);
  }

  private void runBlocks(long blockCount) {
    simulation.runFor(Duration.ofMillis(blockCount * BLOCK_MILLIS));
  }

  private void assertBalances(long aliceTitle, long bobTitle, long shopPayout, long slice) {
    ZoneAccount zone = alice.join(alice.getNetwork().getLedger().getHead(TIMEOUT)).getZone(0);
    assertThat(
            List.of(
                alice.getBalance(),
                bob.getBalance(),
                shop.getLedgerBalance(),
                zone.slice().toLongExact()))
        .as("the titles of alice and bob, the payout of the shop, and the slice of zone 0")
        .containsExactly(aliceTitle, bobTitle, shopPayout, slice);
  }
}
