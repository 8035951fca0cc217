package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.nereid.client.Wallet;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.MerchantServer;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.Schema;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A payer's zone is sealed while its watchtowers are down, and the ledger delivers a payment. */
class MerchantLostPayerZoneIT {
  private static LocalCluster cluster;
  private static MerchantFixture shop;
  private static Wallet neighbour;
  private static String deliveredId;
  private static JsonNode eventWithoutWatchtowers;
  private static Database expiryDatabase;

  @BeforeAll
  static void loseZone(@TempDir Path directory) throws IOException {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterOptions.ofZones(2)
                .withWatchtowers(6)
                .withBlockInterval(Duration.ofMillis(200))
                .withChallengeWindow(100));
    shop =
        new MerchantFixture(cluster, directory, Database.toSqliteUrl(directory.resolve("shop.db")));
    Wallet payer = shop.createPayer("payer", 1);
    neighbour = shop.createPayer("neighbour");
    shop.startServer(shop.wallet, shop.database);
    shop.createInvoice("in flight", 200);
    deliveredId = shop.payWhileZoneIsKilled(payer, neighbour, 200, "in flight");
    List<NodeId> watchtowers = cluster.getClientConfig().topology().getWatchtowers(1);
    NodeId.listReplicas(1).forEach(cluster::kill);
    watchtowers.forEach(cluster::kill);
    NodeId.listReplicas(0).forEach(cluster::start);
    neighbour.pay(shop.signer.address(), 1, "zone 0 is back");
    payer.setTimeout(Duration.ofSeconds(20));
    payer.exit();
    eventWithoutWatchtowers = waitUntil(() -> listEvents(), found -> !found.isEmpty()).getFirst();
    expireInvoiceOfSecondServer(directory);
    watchtowers.forEach(cluster::start);
  }

  /** Its copy of the invoice expires after the delivery, and before any lookup can succeed. */
  private static void expireInvoiceOfSecondServer(Path directory) {
    expiryDatabase =
        createDatabase(
            directory.resolve("expiry.db"),
            Instant.parse(eventWithoutWatchtowers.at("/payment/time").asString()).plusSeconds(1));
    shop.closeLater(startServer("expiry", expiryDatabase));
    waitUntil(
        () -> readEventSummaries(expiryDatabase), events -> events.contains("invoice_expired -"));
  }

  @AfterAll
  static void stopServers() {
    shop.close();
    cluster.close();
  }

  @ExpectedToFail(
      value = "journal/bug-delivered-payment-pays-no-invoice.md",
      withExceptions = AssertionError.class)
  @Test
  void paysTheInvoiceWithoutThePayersWatchtowers() {
    assertThat(joinFields(eventWithoutWatchtowers, "/type")).isEqualTo("invoice_paid");
  }

  @ExpectedToFail(
      value = "journal/bug-timely-delivery-reported-late.md",
      withExceptions = AssertionError.class)
  @Test
  void timelyDeliveryIsNotLateIfItsLookupIs() {
    waitUntil(
        () -> expiryDatabase.call(sql -> sql.queryLong("SELECT COUNT(*) FROM unresolved_deposits")),
        rowCount -> rowCount == 0);

    assertThat(readEventSummaries(expiryDatabase)).doesNotContain("payment_late " + deliveredId);
  }

  @ExpectedToFail(
      value = "journal/bug-stream-omits-delivery-reference.md",
      withExceptions = AssertionError.class)
  @Test
  void listenReportsTheReferenceOfADelivery() throws IOException {
    JsonNode delivery = shop.waitForWebhooks("invoice_paid", 1).getFirst();
    Path wallet = shop.copyWallet("listener").path();
    HttpServer endpoint = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    endpoint.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    endpoint.start();
    shop.closeLater(() -> endpoint.stop(0));

    JsonNode entry =
        CommandResult.runCommand(
                "listen",
                "-w",
                wallet.toString(),
                "--json",
                "--url",
                "http://127.0.0.1:" + endpoint.getAddress().getPort(),
                "--replay",
                delivery.at("/payment/sequence").asString())
            .readJson(0);

    assertThat(joinFields(entry, "/id", "/reference")).isEqualTo(deliveredId + " in flight");
  }

  @Test
  void paysTheInvoiceOnceAWatchtowerOfThePayerReturns() {
    shop.waitForWebhooks("invoice_paid", 1);

    assertThat(listEvents())
        .map(event -> joinFields(event, "/type", "/payment/type", "/payment/reference"))
        .containsExactly("deposit deposit ", "invoice_paid deposit in flight");
    assertThat(listEvents()).map(event -> event.get("id")).doesNotHaveDuplicates();
    assertThat(joinFields(shop.get("/v1/invoices?reference=in%20flight"), "/status"))
        .isEqualTo("paid");
  }

  @Test
  void reportsAnOrdinaryDepositOnceAndRetriesNoLookup() {
    shop.waitForWebhooks("invoice_paid", 1);
    try (Wallet owner = Wallet.open(shop.copyWallet("copy"), shop.signer)) {
      owner.setTimeout(Duration.ofMinutes(1));
      owner.deposit(cluster.getTreasuryKey(), 7, "ordinary");
    }

    shop.waitForWebhooks("deposit", 2);
    long rowCount =
        shop.database.call(sql -> sql.queryLong("SELECT COUNT(*) FROM unresolved_deposits"));
    assertThat(rowCount).isZero();
  }

  @Test
  void laterPaymentInTheSameBacklogDoesNotTakeTheInvoice() {
    JsonNode delivery = shop.waitForWebhooks("invoice_paid", 1).getFirst();
    shop.pay(neighbour, 200, "in flight");
    Database database =
        createDatabase(
            shop.wallet.path().resolveSibling("replay.db"), Instant.now().plus(Duration.ofDays(1)));

    try (MerchantServer _ = startServer("replay", database)) {
      long sequence =
          waitUntil(
              () -> database.call(sql -> sql.queryLong("SELECT payment_sequence FROM invoices")),
              found -> found > 0);
      assertThat(sequence).isEqualTo(delivery.at("/payment/sequence").asLong());
    }
  }

  /** Returns a database that holds only the delivery's invoice. */
  private static Database createDatabase(Path file, Instant invoiceExpiry) {
    Database database = shop.closeLater(new Database(Database.toSqliteUrl(file)));
    Schema.migrate(database, shop.signer.networkId(), shop.signer.address());
    database.call(
        sql ->
            sql.update(
                "INSERT INTO invoices (reference, amount, description, expires_at) VALUES ('in flight', 200, '', ?)",
                invoiceExpiry.toEpochMilli()));
    return database;
  }

  private static MerchantServer startServer(String walletName, Database database) {
    MerchantConfig config =
        new MerchantConfig(
            shop.copyWallet(walletName), shop.signer, null, Set.of(), Duration.ofDays(1));
    return new MerchantServer(config, database, new InetSocketAddress("127.0.0.1", 0), null);
  }

  private static List<String> readEventSummaries(Database database) {
    return database.call(
        sql ->
            sql.query(
                "SELECT body FROM events",
                row -> joinFields(Json.MAPPER.readTree(row.getString(1)), "/type", "/payment/id")));
  }

  private static List<JsonNode> listEvents() {
    return shop.get("/v1/events")
        .get("events")
        .valueStream()
        .filter(event -> joinFields(event, "/payment/id").equals(deliveredId))
        .toList();
  }
}
