package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.Connection;
import io.nereid.client.Wallet;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.wallet.Payment;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.MerchantServer;
import io.nereid.merchant.store.Database;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.DebitEvidence;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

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
    deliveredId = shop.payWhileZoneIsKilled(payer, neighbour, 200, "in flight");
    neighbour.setTimeout(Duration.ofSeconds(20));
    neighbour.exit();
    shop.startServer(shop.wallet, shop.database);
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
    assertThat(shop.waitForWebhooks("invoice_paid", 2))
        .map(event -> joinFields(event, "/invoice/reference", "/payment/sequence"))
        .containsExactlyInAnyOrder("unread 1", "in flight 0");
    assertThat(joinFields(shop.get("/v1/payments/1"), "/reference")).isEqualTo("unread");
  }

  @Test
  void paymentThatTheLedgerDeliversPaysItsInvoice() {
    List<JsonNode> events =
        waitUntil(
            () ->
                shop.get("/v1/events")
                    .get("events")
                    .valueStream()
                    .filter(event -> joinFields(event, "/payment/id").equals(deliveredId))
                    .toList(),
            found -> !found.isEmpty());
    assertThat(events)
        .map(
            event ->
                joinFields(
                    event,
                    "/type",
                    "/invoice/reference",
                    "/payment/type",
                    "/payment/amount",
                    "/payment/counterparty"))
        .containsExactly("invoice_paid in flight ledger_credit 200 " + payer.getAddress());
    assertThat(joinFields(shop.get("/v1/invoices?reference=in%20flight"), "/status"))
        .isEqualTo("paid");
  }

  @Test
  void onlyThePayeesOwnKeyReadsAnIncomingDebit() {
    SigningKey other = SigningKey.generate(new SecureRandom());
    Delegation delegation =
        Delegation.sign(
            new Delegation.Terms(
                shop.signer.networkId(),
                shop.signer.address(),
                other.getPublicKey(),
                Long.MAX_VALUE),
            shop.signer.key());

    assertThat(findDebits(shop.signer.toCredentials())).hasSize(1);
    assertThat(findDebits(ReadCredentials.ofOwner(0, other))).isEmpty();
    assertThatThrownBy(() -> findDebits(ReadCredentials.ofDelegate(delegation, other)))
        .hasMessageContaining("the token has a delegation");
  }

  private static List<DebitEvidence> findDebits(ReadCredentials credentials) {
    try (Connection connection = shop.wallet.connect()) {
      NetworkClient network = connection.getNetwork();
      return connection.await(
          () ->
              network
                  .createStaleReader(credentials, network.getWatchtowers(1))
                  .findIncomingDebits(
                      1, List.of(Hash.parse(deliveredId), Hash.ZERO), Duration.ofMinutes(1)));
    }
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
