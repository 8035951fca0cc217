package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.MerchantServer;
import io.nereid.merchant.store.Database;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A merchant server that starts after its zone has been lost and sealed. */
class MerchantLostZoneIT {
  private static LocalCluster cluster;
  private static MerchantFixture shop;
  private static Wallet payer;
  private static String deliveredId;

  @BeforeAll
  static void loseZone(@TempDir Path directory) throws IOException {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterOptions.ofZones(2)
                .withBlockInterval(Duration.ofMillis(200))
                .withChallengeWindow(100));
    shop =
        new MerchantFixture(cluster, directory, Database.toSqliteUrl(directory.resolve("shop.db")));
    payer = shop.createPayer("payer", 1);
    Wallet neighbour = shop.createPayer("neighbour");
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    shop.createInvoice("unread", 100);
    shop.createInvoice("in flight", 200);
    server.close();
    shop.pay(payer, 100, "unread");
    try (Wallet copy = Wallet.open(shop.copyWallet("copy"), shop.signer)) {
      copy.pay(payer.getAddress(), 1, "paid");
      copy.pay(payer.getAddress(), 1, "other amount");
    }
    deliveredId = payWhileZoneIsLost(neighbour);
    neighbour.setTimeout(Duration.ofSeconds(20));
    neighbour.exit();
    shop.startServer(shop.wallet, shop.database);
  }

  /** Returns the id of a payment that zone 1 signs before it learns of the loss of zone 0. */
  private static String payWhileZoneIsLost(Wallet neighbour) {
    payer.setTimeout(Duration.ofSeconds(5));
    PaymentResult result =
        waitUntil(
            () -> {
              NodeId.listReplicas(0).forEach(cluster::pause);
              PaymentResult attempt = payer.pay(shop.signer.address(), 200, "in flight");
              if (attempt.status() == PaymentResult.Status.ABANDONED) {
                // On a busy machine, zone 1 noticed the silence first.
                NodeId.listReplicas(0).forEach(cluster::resume);
                waitUntil(
                    () ->
                        payer.pay(neighbour.getAddress(), 1, "probe " + System.nanoTime()).status(),
                    PaymentResult.Status.FINAL::equals);
              }
              return attempt;
            },
            attempt -> attempt.status() == PaymentResult.Status.PENDING);
    NodeId.listReplicas(0).forEach(cluster::kill);
    return result.debit().transfer().id().toString();
  }

  @AfterAll
  static void stopServers() {
    shop.close();
    cluster.close();
  }

  @Test
  void reportsACreditThatOnlyTheWatchtowersHold() {
    waitUntil(
        () -> joinFields(shop.get("/v1/invoices?reference=unread"), "/status"), "paid"::equals);
    assertThat(joinFields(shop.waitForWebhooks("invoice_paid", 1).getFirst(), "/payment/sequence"))
        .isEqualTo("1");
    assertThat(joinFields(shop.get("/v1/payments/1"), "/reference")).isEqualTo("unread");
  }

  @Test
  void reportsAPaymentThatTheLedgerDelivers() {
    assertThat(
            joinFields(
                shop.waitForWebhooks("deposit", 1).getFirst(),
                "/payment/type",
                "/payment/id",
                "/payment/amount"))
        .isEqualTo("ledger_credit " + deliveredId + " 200");
  }

  @ExpectedToFail(
      value = "journal/bug-delivered-payment-pays-no-invoice.md",
      withExceptions = AssertionError.class)
  @Test
  void paymentThatTheLedgerDeliversPaysItsInvoice() {
    waitUntil(
        () -> shop.get("/v1/events").get("events").findValuesAsString("id"),
        ids -> ids.contains(deliveredId));
    assertThat(joinFields(shop.get("/v1/invoices?reference=in%20flight"), "/status"))
        .isEqualTo("paid");
  }

  @Test
  void failsOnlyThePaymentsThatTheChainLacks() {
    shop.post(
        "/v1/payouts",
        "p",
        Map.of(
            "rows",
            List.of(
                new Payment(payer.getAddress(), 1, "paid"),
                new Payment(payer.getAddress(), 2, "other amount"),
                new Payment(payer.getAddress(), 1, "unpaid"))));
    shop.post("/v1/refunds", "r", Map.of("payment_sequence", 1, "amount", 1));

    shop.waitForWebhooks("payout_completed", 1);
    assertThat(shop.get("/v1/payouts/p/rows").get("rows").values())
        .map(row -> joinFields(row, "/status", "/reason"))
        .containsExactly("final -", "failed reference_conflict", "failed zone_sealed");
    assertThat(joinFields(shop.waitForWebhooks("refund_failed", 1).getFirst(), "/refund/reason"))
        .isEqualTo("zone_sealed");
  }
}
