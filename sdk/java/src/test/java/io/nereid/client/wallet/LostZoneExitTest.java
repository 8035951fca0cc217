package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An exit subtracts every debit, so the wallet must keep and file those that are not settled. */
class LostZoneExitTest {
  private static final int WINDOW = 200;
  private static final int BLOCK_MILLIS = 500;
  private static final int COUNT = 1_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(3)
              .withWatchtowers(9)
              .withBlockIntervalMillis(BLOCK_MILLIS)
              .withChallengeWindow(WINDOW));
  private final List<Host> lostHosts = listHosts(0);
  private final List<Host> ledger = List.of(simulation.getHost(NodeId.LEDGER));
  private final TestWallet shop = new TestWallet(cluster, 0).fund(10_000);
  private final TestWallet customer = new TestWallet(cluster, 1).fund(10_000);
  private final TestWallet supplier = new TestWallet(cluster, 2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exitPaysEveryPartyExactly(boolean usesEvidenceFile) {
    customer.joinAll(customer.startPayments(shop, "covered", 50));
    shop.joinAll(shop.startPayments(supplier, "final", COUNT));
    runBlocks(8);
    simulation.getNetwork().partitionOneWay(lostHosts, ledger);
    customer.joinAll(customer.startPayments(shop, "above the books", COUNT + 1));
    assertThat(shop.getBalance()).isEqualTo(10_051);
    withdrawWithoutLedger(3_000);
    simulation.getNetwork().partitionOneWay(lostHosts, listHosts(2));
    assertThat(shop.joinAll(shop.startPayments(supplier, "pending", COUNT)))
        .extracting(PaymentResult::status)
        .containsOnly(Status.PENDING);
    assertThat(customer.pay(shop, 1, "last").status()).isEqualTo(Status.FINAL);
    shop.getBalance();
    var delivery = customer.startPayment(shop, 77, "delivered");
    destroyZone();
    assertThat(customer.join(delivery).status()).isEqualTo(Status.PENDING);

    shop.getHost().losePower();
    shop.getHost().start();
    TestWallet owner = usesEvidenceFile ? restoreFromEvidenceFile() : shop;
    assertThat(owner.getCore().listUnresolvedPayments()).hasSize(COUNT + 1);
    owner.join(owner.getCore().exit(TIMEOUT));
    runBlocks(4 * WINDOW);

    assertThat(List.of(owner.getLedgerBalance(), customer.getBalance(), supplier.getBalance()))
        .containsExactly(9_129L, 8_871L, 2_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refreshStoresTheWithdrawalsWhoseCallsEndedAsUnknown(boolean isZoneSilent) {
    shop.pay(supplier, 1_000, "final");
    runBlocks(8);
    simulation.getNetwork().partitionOneWay(lostHosts, ledger);
    cluster.listReplicas(0).forEach(Host::pause);
    assertThat(
            shop.joinAll(
                Stream.of("first", "second")
                    .map(
                        reference ->
                            shop.getCore().withdraw(3_000, reference, Duration.ofMillis(100)))
                    .toList()))
        .extracting(PaymentResult::status)
        .containsOnly(Status.UNKNOWN);
    cluster.listReplicas(0).forEach(Host::resume);
    runBlocks(2);
    if (isZoneSilent) {
      cluster.listReplicas(0).forEach(Host::crash);
    }

    shop.join(shop.getCore().refreshEvidence(Duration.ofSeconds(4)));
    assertThat(shop.getCore().exportEvidence().debits()).hasSize(2);
    destroyZone();
    shop.join(shop.getCore().exit(TIMEOUT));
    runBlocks(4 * WINDOW);

    assertThat(shop.getLedgerBalance()).isEqualTo(9_000);
  }

  @Test
  void exitOfAnEmptyChannelFilesItsDebits() {
    shop.pay(supplier, 1_000, "final");
    runBlocks(8);
    simulation.getNetwork().partitionOneWay(lostHosts, ledger);
    withdrawWithoutLedger(3_000);
    simulation.getNetwork().partitionOneWay(lostHosts, listHosts(2));
    assertThat(shop.pay(supplier, 6_000, "the rest").status()).isEqualTo(Status.PENDING);
    destroyZone();

    assertThat(shop.join(shop.getCore().exit(TIMEOUT)).exit().balance().signum()).isZero();
    runBlocks(4 * WINDOW);

    assertThat(List.of(shop.getLedgerBalance(), supplier.getBalance()))
        .containsExactly(3_000L, 7_000L);
  }

  @Test
  void withdrawalIsListedUntilTheLedgerHasPaidIt() {
    withdrawWithoutLedger(3_000);
    shop.pay(supplier, 1, "later");
    shop.getHost().restart();
    assertThat(shop.getCore().listUnresolvedPayments())
        .extracting(result -> result.payment().reference(), PaymentResult::status)
        .containsExactly(tuple("payday", Status.PENDING));

    simulation.getNetwork().heal();
    runBlocks(8);
    shop.getBalance();
    shop.join(shop.getCore().withdraw(2_000, "confirmed", TIMEOUT));
    shop.getHost().restart();

    assertThat(shop.getCore().listUnresolvedPayments()).isEmpty();
  }

  @Test
  void balanceReadsAndKeepsOnlyTheCreditsThatAnExitNeeds() {
    for (int round = 0; round < 3; round++) {
      customer.joinAll(customer.startPayments(shop, round + "/", 300));
      shop.getBalance();
    }
    runBlocks(12);
    shop.getBalance();
    shop.getHost().restart();
    assertThat(shop.getCore().exportEvidence().listAllCredits()).hasSize(1);

    TestWallet restored = shop.restoreFromKey();
    assertThat(restored.getBalance()).isEqualTo(10_900);
    assertThat(restored.getReceivedBytes()).isLessThan(15_000);
  }

  private TestWallet restoreFromEvidenceFile() {
    byte[] file = Json.encode(shop.getCore().exportEvidence());
    TestWallet restored = shop.restoreFromKey();
    restored.join(
        restored.getCore().importEvidence(Json.decode(file, EvidenceBackup.class), TIMEOUT));
    return restored;
  }

  private void withdrawWithoutLedger(long amount) {
    simulation.getNetwork().partition(List.of(shop.getHost()), ledger);
    assertThat(shop.join(shop.getCore().withdraw(amount, "payday", Duration.ofSeconds(2))).status())
        .isEqualTo(Status.PENDING);
  }

  private void destroyZone() {
    for (Host host : lostHosts) {
      host.losePower();
      host.getDrive().wipe();
    }
    simulation.getNetwork().heal();
  }

  private List<Host> listHosts(int zone) {
    return Stream.concat(
            cluster.listReplicas(zone).stream(), cluster.listWatchtowers(zone).stream())
        .toList();
  }

  private void runBlocks(long blockCount) {
    simulation.runFor(Duration.ofMillis(blockCount * BLOCK_MILLIS));
  }
}
