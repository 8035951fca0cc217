package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.nereid.client.Connection;
import io.nereid.client.Signer;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.MerchantServer;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.Schema;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A payer's zone is sealed while its watchtowers are down, and the ledger delivers a payment. */
class MerchantLostPayerZoneIT {
  private static final Queue<JsonNode> LISTENER_BODIES = new ConcurrentLinkedQueue<>();

  private static LocalCluster cluster;
  private static MerchantFixture shop;
  private static Wallet neighbour;
  private static String deliveredId;
  private static Address payerAddress;
  private static String listenerUrl;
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
    NodeId.listReplicas(1).forEach(cluster::kill);
    listPayerWatchtowers().forEach(cluster::kill);
    NodeId.listReplicas(0).forEach(cluster::start);
    neighbour.pay(shop.signer.address(), 1, "zone 0 is back");
    payer.setTimeout(Duration.ofSeconds(20));
    payer.exit();
    eventWithoutWatchtowers = waitUntil(() -> listEvents(), found -> !found.isEmpty()).getFirst();
    payerAddress = payer.getAddress();
    startListenerEndpoint();
    cluster.kill(NodeId.LEDGER);
    expireInvoiceOfSecondServer(directory);
    cluster.start(NodeId.LEDGER);
    listPayerWatchtowers().forEach(cluster::start);
    neighbour.deposit(cluster.getTreasuryKey(), 1, "the ledger is back");
  }

  /** Its two invoices expire after the delivery, and before any lookup can succeed. */
  private static void expireInvoiceOfSecondServer(Path directory) {
    Instant expiry =
        Instant.parse(eventWithoutWatchtowers.at("/payment/time").asString()).plusSeconds(1);
    expiryDatabase = createDatabase(directory.resolve("expiry.db"), expiry);
    insertInvoice(expiryDatabase, "other amount", 201, expiry);
    shop.closeLater(startServer("expiry", expiryDatabase));
    waitUntil(
        () -> readEventSummaries(expiryDatabase), events -> events.contains("invoice_expired -"));
  }

  @AfterAll
  static void stopServers() {
    shop.close();
    cluster.close();
  }

  @Test
  void paysTheInvoiceWithoutThePayersWatchtowers() {
    assertThat(joinFields(eventWithoutWatchtowers, "/type")).isEqualTo("invoice_paid");
  }

  @Test
  void timelyDeliveryIsNotLateIfItsLookupIs() {
    waitUntil(
        () -> expiryDatabase.call(sql -> sql.queryLong("SELECT COUNT(*) FROM unresolved_deposits")),
        rowCount -> rowCount == 0);

    assertThat(readEventSummaries(expiryDatabase))
        .containsSubsequence("deposit " + deliveredId, "invoice_paid " + deliveredId)
        .containsOnlyOnce("invoice_expired -")
        .doesNotContain("payment_late " + deliveredId);
    List<String> eventIds =
        expiryDatabase.call(sql -> sql.query("SELECT id FROM events", row -> row.getString(1)));
    assertThat(eventIds).doesNotHaveDuplicates();
  }

  @Test
  void listenReportsTheReferenceOfADelivery() {
    assertThat(replayDelivery(shop.copyWallet("listener").path())).isEqualTo(getExpectedWebhook());
  }

  @Test
  void listenReportsTheReferenceOfADeliveryToADelegate() {
    WalletDirectory delegate =
        WalletDirectory.create(
            shop.wallet.path().resolveSibling("delegate"), cluster.getClientConfig(), 0, null);
    Path file = delegate.path().resolve("delegation.json");
    JsonFiles.write(
        file,
        shop.signer.signDelegation(
            Signer.unlock(delegate.readKeyFile(), () -> null).address().key(),
            Instant.now().plus(Duration.ofDays(1))));

    assertThat(replayDelivery(delegate.path(), "--delegation", file.toString()))
        .isEqualTo(getExpectedWebhook());
  }

  @Test
  void walletCommandsShowTheReferenceOfADelivery() {
    String wallet = shop.copyWallet("reader").path().toString();
    for (List<String> command :
        List.of(
            List.of("history"),
            List.of("history", "-r", "in flight"),
            List.of("watch", "--from", getDeliverySequence(), "--count", "1"),
            List.of("statement", "--from", "2020-01-01"))) {
      CommandResult result =
          CommandResult.runCommand(
              Stream.of(List.of("wallet"), command, List.of("-w", wallet))
                  .flatMap(List::stream)
                  .toArray(String[]::new));
      assertThat(result.out().lines())
          .as("%s: %s", command, result.err())
          .anyMatch(line -> line.matches(".*deposit.*" + payerAddress + ".*in flight.*"));
    }
  }

  private static String getExpectedWebhook() {
    return "deposit %s %s in flight".formatted(deliveredId, payerAddress);
  }

  private static String getDeliverySequence() {
    return eventWithoutWatchtowers.at("/payment/sequence").asString();
  }

  /** Returns the fields of the webhook that {@code nereid listen} posts for the delivery. */
  private static String replayDelivery(Path wallet, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "listen",
                "-w",
                wallet.toString(),
                "--json",
                "--url",
                listenerUrl,
                "--replay",
                getDeliverySequence()));
    arguments.addAll(List.of(options));
    CommandResult.runCommand(arguments.toArray(String[]::new)).readJson(0);
    return joinFields(
        LISTENER_BODIES.remove(), "/type", "/data/id", "/data/counterparty", "/data/reference");
  }

  private static void startListenerEndpoint() throws IOException {
    HttpServer endpoint = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    endpoint.createContext(
        "/",
        exchange -> {
          LISTENER_BODIES.add(Json.MAPPER.readTree(exchange.getRequestBody()));
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    endpoint.start();
    shop.closeLater(() -> endpoint.stop(0));
    listenerUrl = "http://127.0.0.1:" + endpoint.getAddress().getPort();
  }

  @Test
  void reportsADeliveryOnce() {
    shop.waitForWebhooks("invoice_paid", 1);

    assertThat(listEvents())
        .map(event -> joinFields(event, "/type", "/payment/type", "/payment/reference"))
        .containsExactly("invoice_paid deposit in flight");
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

    shop.waitForWebhooks("deposit", 1);
    long rowCount =
        shop.database.call(sql -> sql.queryLong("SELECT COUNT(*) FROM unresolved_deposits"));
    assertThat(rowCount).isZero();
  }

  @Test
  void deliveryDoesNotPayAnInvoiceThatWasCreatedAfterIt() {
    Database database =
        createDatabase(
            shop.wallet.path().resolveSibling("later.db"), Instant.now().plus(Duration.ofDays(1)));
    long notBefore =
        Instant.parse(eventWithoutWatchtowers.at("/payment/time").asString()).toEpochMilli() + 1;
    database.call(sql -> sql.update("UPDATE invoices SET not_before = ?", notBefore));

    try (MerchantServer _ = startServer("later", database)) {
      assertThat(
              waitUntil(
                  () ->
                      readEventSummaries(database).stream()
                          .filter(
                              event -> event.endsWith(deliveredId) && !event.startsWith("deposit"))
                          .toList(),
                  events -> !events.isEmpty()))
          .containsExactly("payment_unmatched " + deliveredId);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterPaymentInTheSameBacklogDoesNotTakeTheInvoice(boolean hasOutage) {
    JsonNode delivery = shop.waitForWebhooks("invoice_paid", 1).getFirst();
    shop.pay(neighbour, 200, "in flight");
    Database database =
        createDatabase(
            shop.wallet.path().resolveSibling("replay-" + hasOutage + ".db"),
            Instant.now().plus(Duration.ofDays(1)));

    List<NodeId> silentNodes =
        hasOutage
            ? Stream.concat(Stream.of(NodeId.LEDGER), listPayerWatchtowers().stream()).toList()
            : List.of();
    silentNodes.forEach(cluster::pause);
    try (MerchantServer _ = startServer("replay-" + hasOutage, database)) {
      try {
        waitUntil(
            () -> readEventSummaries(database),
            events -> events.stream().anyMatch(event -> event.endsWith(deliveredId)));
      } finally {
        silentNodes.forEach(cluster::resume);
      }
      long sequence =
          waitUntil(
              () -> database.call(sql -> sql.queryLong("SELECT payment_sequence FROM invoices")),
              found -> found > 0);
      assertThat(sequence).isEqualTo(delivery.at("/payment/sequence").asLong());
    }
  }

  @Test
  void readsTheTermsFromTheWatchtowersWhileTheLedgerIsDown() {
    try (Connection connection = shop.wallet.connect()) {
      NetworkClient network = connection.getNetwork();
      waitUntil(
          () ->
              connection.await(
                  () ->
                      network
                          .createStaleReader(shop.signer.toCredentials(), network.getWatchtowers(1))
                          .findIncomingDebits(
                              1, List.of(Hash.parse(deliveredId)), Duration.ofMinutes(3))),
          debits -> !debits.isEmpty());
    }
    Database database =
        createDatabase(
            shop.wallet.path().resolveSibling("outage.db"), Instant.now().plus(Duration.ofDays(1)));

    cluster.pause(NodeId.LEDGER);
    try (MerchantServer _ = startServer("outage", database)) {
      waitUntil(
          () -> readEventSummaries(database),
          events -> events.contains("invoice_paid " + deliveredId));
    } finally {
      cluster.resume(NodeId.LEDGER);
    }
  }

  private static List<NodeId> listPayerWatchtowers() {
    return cluster.getClientConfig().topology().getWatchtowers(1);
  }

  /** Returns a database that holds only the delivery's invoice. */
  private static Database createDatabase(Path file, Instant invoiceExpiry) {
    Database database = shop.closeLater(new Database(Database.toSqliteUrl(file)));
    Schema.migrate(database, shop.signer.networkId(), shop.signer.address());
    insertInvoice(database, "in flight", 200, invoiceExpiry);
    return database;
  }

  private static void insertInvoice(
      Database database, String reference, long amount, Instant expiry) {
    database.call(
        sql ->
            sql.update(
                "INSERT INTO invoices (reference, amount, description, expires_at) VALUES (?, ?, '', ?)",
                reference,
                amount,
                expiry.toEpochMilli()));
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
                "SELECT body FROM events ORDER BY sequence",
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
