package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.Payment;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.MerchantServer;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.ApiKeys;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Invoices;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.Payouts;
import io.nereid.merchant.store.Schema;
import io.nereid.merchant.store.StoreException;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.testkit.merchant.ServerProcess;
import io.nereid.testkit.merchant.TemporaryPostgres;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@ParameterizedClass
@ValueSource(strings = {"sqlite", "postgresql"})
class MerchantServerIT {
  private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();
  private static LocalCluster cluster;
  private static TemporaryPostgres postgres;

  @Parameter String databaseType;
  @TempDir Path directory;
  private String databaseUrl;
  private MerchantFixture shop;
  private Wallet alice;

  @BeforeAll
  static void startServers(@TempDir Path clusterDirectory) throws IOException {
    postgres = new TemporaryPostgres("");
    cluster =
        LocalCluster.start(
            clusterDirectory, ClusterOptions.ofZones(1).withBlockInterval(Duration.ofMillis(100)));
  }

  @AfterAll
  static void stopServers() throws IOException {
    cluster.close();
    postgres.close();
  }

  @BeforeEach
  void createShop() throws IOException {
    databaseUrl =
        databaseType.equals("sqlite")
            ? Database.toSqliteUrl(directory.resolve("a shop?.db"))
            : postgres.createDatabase("shop" + DATABASE_COUNT.incrementAndGet());
    shop = new MerchantFixture(cluster, directory, databaseUrl);
    alice = shop.createPayer("alice");
  }

  @AfterEach
  void closeShop() {
    shop.close();
  }

  @Test
  void reportsAndRefundsLateSecondAndWrongPayments() {
    shop.startServer(shop.wallet, shop.database, MerchantConfig.AutoRefund.values());
    shop.post(
        "/v1/invoices",
        null,
        Map.of("reference", "expiring", "amount", 300, "expires_in_seconds", 1));
    JsonNode invoice = createInvoice("café/1", 500);
    assertThat(createInvoice(" cafe\u0301/1", 500)).isEqualTo(invoice);
    assertError(createInvoice("café/1", 501), "conflict", "amount 500");
    Wallet bob = shop.createPayer("bob");
    Wallet carol = shop.createPayer("carol");

    shop.pay(bob, 499, "café/1");
    alice.pay(Invoice.parseUri(invoice.get("uri").asString()));
    shop.pay(carol, 500, "café/1");
    shop.pay(alice, 7, "no invoice");
    shop.waitForWebhooks("invoice_expired", 1);
    shop.pay(bob, 300, "expiring");

    assertThat(
            Stream.of(
                    "payment_wrong_amount",
                    "invoice_paid",
                    "payment_duplicate",
                    "payment_unmatched",
                    "payment_late")
                .map(type -> shop.waitForWebhooks(type, 1).getFirst())
                .map(
                    event ->
                        joinFields(
                            event, "/payment/sequence", "/invoice/status", "/refund/amount")))
        .containsExactly("1 open 499", "2 paid -", "3 paid 500", "4 - -", "5 expired 300");
    shop.waitForWebhooks("refund_final", 3);
    shop.assertAllDelivered(9);
    assertThat(Stream.of(alice, bob, carol).map(payer -> payer.getBalance().balance()))
        .containsExactly(99_493L, 100_000L, 100_000L);
    assertThat(
            joinFields(
                shop.get("/v1/invoices?reference=caf%C3%A9/1"), "/status", "/payment_sequence"))
        .isEqualTo("paid 2");
    alice.verifyReceipt(
        Json.MAPPER.treeToValue(shop.get("/v1/payments/2").get("receipt"), Receipt.class));
    assertThat(
            shop.get("/v1/summaries/" + LocalDate.now(ZoneOffset.UTC))
                .at("/closing/balance")
                .asString())
        .isEqualTo("507");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void classifiesTheCreditsOfOneBatchInOrder(boolean isMatched) {
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    createInvoice("order", 500);
    server.close();
    shop.pay(alice, 499, "order");
    shop.pay(shop.createPayer("bob"), 500, "order");
    shop.pay(shop.createPayer("carol"), 500, "order");
    shop.pay(shop.createPayer("dave"), 501, "order");
    // As if a leader had stopped between the invoice's commit and the events'.
    if (isMatched) {
      shop.database.call(
          sql ->
              new Invoices(sql)
                  .payInvoices(List.of(new Invoices.Credit("order", 500, 0, 2, null))));
    }

    shop.startServer(shop.wallet, shop.database);

    shop.assertAllDelivered(4);
    assertThat(shop.get("/v1/events").get("events").values())
        .map(event -> joinFields(event, "/type", "/invoice/status", "/invoice/payment_sequence"))
        .containsExactly(
            "payment_wrong_amount open -",
            "invoice_paid paid 2",
            "payment_duplicate paid 2",
            "payment_duplicate paid 2");
  }

  @Test
  void keysAreScopedLimitedAndRevocable() {
    shop.startServer(shop.wallet, shop.database);
    shop.pay(alice, 1_000, "order");
    String invoiceKey = runKeyCommand("create-key", "web", "--scopes", "invoice");
    String limitedKey =
        runKeyCommand(
            "create-key", "support", "--scopes", "refund,payout", "--daily-limit", "1.00");
    Map<String, ?> refund = Map.of("payment_sequence", 1, "amount", 30);

    for (String path :
        List.of("/v1/refunds", "/v1/refunds/a/retry", "/v1/payouts", "/v1/dead-letters/replay")) {
      assertError(shop.call(invoiceKey, "POST", path, "a", refund), "forbidden", "lacks the scope");
    }
    assertError(shop.call(invoiceKey, "GET", "/v1/events", null, null), "forbidden", "'read'");
    assertThat(
            IntStream.range(0, 16)
                .parallel()
                .mapToObj(i -> shop.call(limitedKey, "POST", "/v1/refunds", "r" + i / 2, refund))
                .toList())
        .filteredOn(response -> response.path("code").asString().equals("daily_limit_exceeded"))
        .hasSize(10);
    assertError(
        shop.call(limitedKey, "POST", "/v1/payouts", "p", createPayout("row", 11)),
        "daily_limit_exceeded",
        "amount 11");
    shop.waitForWebhooks("refund_final", 3);
    ApiKey support = new ApiKey("support", List.of(), 100L, false);
    shop.database.call(
        sql -> {
          new ApiKeys(sql).chargeKey(support, 100, Instant.now().plus(Duration.ofDays(1)));
          return true;
        });

    runKeyCommand("revoke-key", "support");
    assertError(
        shop.call(limitedKey, "POST", "/v1/refunds", "r0", refund), "unauthorized", "revoked");
    // As if its request had committed just before the revocation.
    shop.database.callInTransaction(
        sql -> {
          new Payouts(sql).insertPayout("queued", Hash.ZERO, 1);
          return new OutgoingPayments(sql)
              .insertPayments(
                  List.of(
                      OutgoingPayment.ofPayoutRow(
                          "queued", 0, new Payment(alice.getAddress(), 1, "queued"))),
                  "support",
                  Instant.now());
        });
    shop.waitForWebhooks("payout_completed", 1);
    assertThat(joinFields(shop.get("/v1/payouts/queued/rows"), "/rows/0/status", "/rows/0/reason"))
        .isEqualTo("failed api_key_revoked");
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(910);
  }

  @Test
  void eachDocumentedRouteNeedsItsScope() throws IOException {
    shop.startServer(shop.wallet, shop.database);
    String path = null;
    String method = null;
    int routeCount = 0;
    for (String line : Files.readAllLines(Path.of("../../docs/merchant-openapi.yaml"))) {
      if (line.startsWith("  /")) {
        path = line.replaceAll("[ :]", "").replaceAll("\\{\\w+}", "1");
      } else if (line.matches(" {4}(get|post|delete):")) {
        method = line.replaceAll("[ :]", "").toUpperCase(Locale.ROOT);
      } else if (line.contains("security: ")) {
        String scope = line.replaceAll(".*\\[(\\w+)].*", "$1");
        String key =
            shop.createKey(
                "key" + routeCount++,
                null,
                Stream.of(ApiKey.Scope.values())
                    .filter(other -> !other.name().equalsIgnoreCase(scope))
                    .toArray(ApiKey.Scope[]::new));
        assertError(shop.call(key, method, path, null, null), "forbidden", "'" + scope + "'");
        assertError(shop.call("nrk_unknown", method, path, null, null), "unauthorized", "unknown");
      }
    }
    assertThat(routeCount).isEqualTo(29);
  }

  @Test
  void retentionDeletesOnlyDeliveredEvents() {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    shop.isRejected = event -> event.at("/payment/sequence").asLong() == 2 && answer.join();
    shop.eventRetention = Duration.ZERO;
    shop.startServer(shop.wallet, shop.database);
    shop.pay(alice, 1, "delivered");
    shop.waitForWebhooks("payment_unmatched", 1);
    shop.pay(alice, 1, "undelivered");

    try {
      waitUntil(
          () -> joinFields(shop.get("/v1/events"), "/events/0/payment/sequence"), "2"::equals);
    } finally {
      answer.complete(false);
    }

    shop.waitForWebhooks("payment_unmatched", 2);
    waitUntil(() -> shop.get("/v1/events").get("events"), JsonNode::isEmpty);
  }

  @Test
  void requestsAreIdempotentAndBadOnesChangeNothing() {
    shop.startServer(shop.wallet, shop.database);
    shop.pay(alice, 10, "order");
    shop.post("/v1/payouts", "p", createPayout("row", 12));
    assertThat(
            joinFields(
                shop.waitForWebhooks("payout_completed", 1).getFirst(),
                "/payout/final_count",
                "/payout/failed_count"))
        .isEqualTo("10 2");
    assertThat(shop.post("/v1/payouts", "p", createPayout("row", 12)).get("completed").asBoolean())
        .isTrue();
    assertError(shop.post("/v1/payouts", "p", createPayout("other", 1)), "conflict", "other rows");
    assertError(
        shop.post("/v1/payouts", "q", createPayout("row", 13)), "conflict", "another payout row");
    assertError(shop.get("/v1/payouts/q"), "not_found", "'q'");
    assertError(shop.get("/v1/events?type=refund_final"), "malformed", "'type'");

    Map<String, ?> refund = Map.of("payment_sequence", 1, "amount", 10);
    shop.post("/v1/refunds", "r", refund);
    assertThat(shop.waitForWebhooks("refund_failed", 1).getFirst().at("/refund/reason").asString())
        .isEqualTo("insufficient_funds");
    shop.pay(alice, 100, "more");
    assertThat(shop.post("/v1/refunds", "r", refund).get("status").asString()).isEqualTo("failed");
    shop.post("/v1/refunds/r/retry", null, null);
    shop.waitForWebhooks("refund_final", 1);
    assertThat(shop.post("/v1/refunds/r/retry", null, null).get("status").asString())
        .isEqualTo("final");
    shop.post("/v1/refunds", "second", refund);
    shop.waitForWebhooks("refund_failed", 2);
    assertThat(shop.get("/v1/refunds/second").get("reason").asString())
        .isEqualTo("refund_exceeds_payment");

    assertError(
        shop.post("/v1/refunds", "r", Map.of("payment_sequence", 2, "amount", 10)),
        "conflict",
        "payment_sequence 1");
    assertError(shop.post("/v1/refunds", null, refund), "malformed", "Idempotency-Key");
    assertError(
        shop.post("/v1/refunds", "s", Map.of("payment_sequence", 2, "amount", 1, "to", "me")),
        "malformed",
        "unknown field");
    assertError(
        shop.post("/v1/refunds", "s", Map.of("payment_sequence", 2, "amount", "")),
        "malformed",
        "amount");
    assertError(
        shop.post("/v1/refunds", "s", Map.of("payment_sequence", 2, "amount", 101)),
        "malformed",
        "amount is 101");
    assertError(
        shop.post("/v1/refunds", "s", Map.of("payment_sequence", 9, "amount", 1)),
        "not_found",
        "payment '9'");
    assertError(
        shop.post(
            "/v1/refunds", "s", Map.of("payment_sequence", "4611686018427387904", "amount", 1)),
        "malformed",
        "payment_sequence is 4611686018427387904");
    assertError(
        shop.post("/v1/invoices", null, Map.of("reference", "a", "amount", 12.5)),
        "malformed",
        "amount");
    assertError(createInvoice("a\0b", 1), "malformed", "control character");
    assertError(shop.get("/v1/refunds/a%00"), "malformed", "control character");
    assertError(
        shop.post(
            "/v1/payouts",
            "s",
            Map.of("rows", List.of(new Payment(shop.signer.address(), 1, "a")))),
        "malformed",
        "rows.0: recipient");
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(90);
  }

  @Test
  void rejectedEventBlocksNothingAndIsReplayedAfterRestart() {
    shop.isRejected = event -> event.at("/payment/reference").asString().contains("\0");
    IntStream.range(0, 20).forEach(i -> shop.pay(alice, 1, i == 2 ? "order\0" : "order-" + i));
    MerchantServer server = shop.startServer(shop.wallet, shop.database);

    shop.waitForWebhooks("payment_unmatched", 19);
    JsonNode letters =
        waitUntil(
            () -> shop.get("/v1/dead-letters").get("dead_letters"), found -> !found.isEmpty());
    assertThat(letters.values())
        .map(letter -> joinFields(letter, "/event/payment/sequence", "/failure"))
        .containsExactly("3 the endpoint answered 500");

    server.close();
    shop.isRejected = _ -> false;
    shop.startServer(shop.wallet, shop.database);
    shop.post("/v1/dead-letters/replay", null, null);
    shop.assertAllDelivered(20);
    String lastSequence = joinFields(shop.get("/v1/events"), "/events/19/sequence");
    waitUntil(
        () -> joinFields(shop.get("/v1/status"), "/webhook_cursor", "/dead_letter_count"),
        (lastSequence + " 0")::equals);
  }

  /** Each worker loses its term just before and just after some of its first commits. */
  @Test
  void failuresAroundCommitsNeitherPayTwiceNorLoseEvents() {
    Set<Integer> failingCalls = Set.of(1, 3, 6, 10, 13);
    Map<String, Integer> callCounts = new ConcurrentHashMap<>();
    Runnable injectFailure =
        () -> {
          String worker = Thread.currentThread().getName();
          if (!worker.matches("main|.*(heartbeat|pruning|expiry|election)")
              && failingCalls.contains(callCounts.merge(worker, 1, Integer::sum))) {
            throw new StoreException(new SQLException("injected in '" + worker + "'"));
          }
        };
    for (String name : List.of("first", "second")) {
      shop.startServer(
          shop.copyWallet(name),
          shop.closeLater(new Database(databaseUrl, injectFailure)),
          MerchantConfig.AutoRefund.WRONG_AMOUNT);
    }

    for (int round = 0; round < 8; round++) {
      startRound(round);
      shop.waitForWebhooks("invoice_paid", round + 1);
    }

    assertRoundsCompleted(8);
    assertThat(
            Stream.of(
                    "",
                    "merchant-invoice-matcher",
                    "merchant-credit-recorder",
                    "merchant-refund-scheduler",
                    "merchant-payout-scheduler")
                .map(callCounts::get))
        .allMatch(count -> count > 13);
  }

  @Test
  void standbyReplacesPausedAndKilledLeaders() throws Exception {
    assumeTrue(databaseType.equals("postgresql"), "a paused process can hold SQLite's lock");
    ServerProcess first = startProcess("first");
    waitUntilLeader(first);
    ServerProcess second = startProcess("second");

    startRound(0);
    waitUntil(() -> shop.get("/v1/payouts/p0").get("final_count").asLong(), count -> count > 0);
    sendSignal("STOP", first);
    waitUntilLeader(second);
    startRound(1);
    sendSignal("CONT", first);
    startRound(2);
    second.close();
    waitUntilLeader(first);
    startRound(3);

    assertRoundsCompleted(4);
  }

  /**
   * The first leader stops between storing an attempt and signing it, and resumes after the
   * failure.
   */
  @Test
  void pausedLeaderCannotPayARefundThatItsSuccessorHasFailed() {
    assumeTrue(databaseType.equals("postgresql"), "a paused process can hold SQLite's lock");
    Map<String, Integer> callCounts = new ConcurrentHashMap<>();
    Map<String, Semaphore> pausedWorkers = new ConcurrentHashMap<>();
    Runnable pauseAfterCommit =
        () -> {
          String worker = Thread.currentThread().getName();
          boolean isCommitted = callCounts.merge(worker, 1, Integer::sum) % 2 == 0;
          boolean isPaused =
              switch (worker) {
                case "merchant-invoice-matcher" -> true;
                case "merchant-refund-scheduler" ->
                    shop.database
                        .call(sql -> new OutgoingPayments(sql).findRefund("r"))
                        .filter(refund -> refund.attemptCount() > 0)
                        .isPresent();
                case "merchant-heartbeat", "merchant-expiry", "merchant-pruning" ->
                    pausedWorkers.containsKey("merchant-refund-scheduler");
                default -> false;
              };
          if (isCommitted && isPaused) {
            try {
              pausedWorkers.computeIfAbsent(worker, _ -> new Semaphore(0)).acquire();
            } catch (InterruptedException e) {
              throw new IllegalStateException(e);
            }
          }
        };
    shop.pay(alice, 10, "order");
    MerchantServer first =
        shop.closeLater(
            new MerchantServer(
                new MerchantConfig(
                    shop.copyWallet("first"), shop.signer, null, Set.of(), shop.eventRetention),
                shop.closeLater(new Database(databaseUrl, pauseAfterCommit)),
                new InetSocketAddress("127.0.0.1", 0),
                null));
    shop.url = first.getUrl();
    shop.post("/v1/payouts", "p", createPayout("row", 1));
    waitUntil(() -> shop.get("/v1/payouts/p"), payout -> payout.get("completed").asBoolean());
    shop.post("/v1/refunds?wait_millis=0", "r", Map.of("payment_sequence", 1, "amount", 10));
    waitUntil(pausedWorkers::size, count -> count == 5);

    shop.startServer(shop.wallet, shop.database);
    assertThat(shop.waitForWebhooks("refund_failed", 1).getFirst().at("/refund/reason").asString())
        .isEqualTo("insufficient_funds");
    shop.pay(alice, 100, "more");
    assertThat(first.isLeader()).isTrue();
    pausedWorkers.get("merchant-refund-scheduler").release();
    waitUntil(first::isLeader, isLeader -> !isLeader);

    assertThat(joinFields(shop.get("/v1/balance"), "/balance", "/sequence")).isEqualTo("109 1");
  }

  @Test
  void revokedKeyCancelsTheUnpaidAttemptsOfAnEarlierLeader() {
    shop.createKey("support", null, ApiKey.Scope.PAYOUT);
    shop.pay(alice, 10, "order");
    try (Wallet copy = Wallet.open(shop.copyWallet("copy"), shop.signer)) {
      copy.pay(alice.getAddress(), 1, "row0");
    }
    // As if a leader had attempted both rows, paid one, and crashed.
    shop.database.callInTransaction(
        sql -> {
          new Payouts(sql).insertPayout("p", Hash.ZERO, 2);
          OutgoingPayments payments = new OutgoingPayments(sql);
          payments.insertPayments(
              IntStream.range(0, 2)
                  .mapToObj(
                      i ->
                          OutgoingPayment.ofPayoutRow(
                              "p", i, new Payment(alice.getAddress(), 1, "row" + i)))
                  .toList(),
              "support",
              Instant.now());
          return payments.startAttempts(
              OutgoingPayment.Kind.PAYOUT, System.currentTimeMillis(), 1, 2);
        });
    runKeyCommand("revoke-key", "support");

    shop.startServer(shop.wallet, shop.database);

    shop.waitForWebhooks("payout_completed", 1);
    assertThat(
            joinFields(
                shop.get("/v1/payouts/p/rows"),
                "/rows/0/status",
                "/rows/1/status",
                "/rows/1/reason"))
        .isEqualTo("final failed api_key_revoked");
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(9);
  }

  @Test
  void formerLeaderCannotCommit() {
    Lease former = Lease.tryAcquire(shop.database, Lease.readState(shop.database)).orElseThrow();
    Lease.State stale = Lease.readState(shop.database);
    former.runFenced(_ -> {});
    assertThat(Lease.tryAcquire(shop.database, stale)).isEmpty();
    Runnable takeOver =
        () ->
            assertThat(Lease.tryAcquire(shop.database, Lease.readState(shop.database))).isPresent();

    if (databaseType.equals("postgresql")) {
      assertThatThrownBy(
              () ->
                  former.runFenced(
                      sql -> {
                        new Events(sql).saveCreditCursor(0, 7);
                        takeOver.run();
                      }))
          .isInstanceOf(StoreException.class);
    } else {
      takeOver.run();
    }

    assertThatThrownBy(() -> former.runFenced(sql -> new Events(sql).saveCreditCursor(0, 7)))
        .isInstanceOf(Lease.LostException.class);
    assertThatThrownBy(() -> former.callFencedOnInvoices(_ -> true))
        .isInstanceOf(Lease.LostException.class);
    former.release();
    assertThat(Lease.readState(shop.database).isFree()).isFalse();
    assertThat(shop.database.call(sql -> new Events(sql).readCursors()).creditCursor()).isZero();
    assertThatThrownBy(
            () -> Schema.migrate(shop.database, shop.signer.networkId(), alice.getAddress()))
        .hasMessageContaining("belongs to " + shop.signer.address());
  }

  /** Causes five events, and leaves 300 with the merchant. */
  private void startRound(int round) {
    createInvoice("paid-" + round, 1_000);
    createInvoice("underpaid-" + round, 1_000);
    shop.pay(alice, 1_000, "paid-" + round);
    shop.pay(alice, 50, "underpaid-" + round);
    shop.post(
        "/v1/refunds?wait_millis=0",
        "r" + round,
        Map.of("payment_sequence", 2 * round + 1, "amount", 100));
    shop.post("/v1/payouts", "p" + round, createPayout("round-" + round + "-", 600));
  }

  private void assertRoundsCompleted(int count) {
    assertThat(shop.waitForWebhooks("payout_completed", count))
        .allMatch(event -> event.at("/payout/final_count").asLong() == 600);
    shop.waitForWebhooks("invoice_paid", count);
    shop.waitForWebhooks("payment_wrong_amount", count);
    shop.waitForWebhooks("refund_final", 2 * count);
    shop.assertAllDelivered(5 * count);
    assertThat(joinFields(shop.get("/v1/balance"), "/balance", "/sequence"))
        .isEqualTo(300 * count + " " + 602 * count);
    assertThat(alice.getBalance().balance()).isEqualTo(100_000 - 300L * count);
  }

  private ServerProcess startProcess(String name) throws IOException {
    Path wallet = shop.copyWallet(name).path();
    SecretFiles.write(
        wallet.resolve("webhook.secret"), shop.secret.encode().getBytes(StandardCharsets.UTF_8));
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of("merchant serve --json --port 0 --auto-refund wrong_amount".split(" ")));
    command.addAll(
        List.of(
            "--wallet=" + wallet,
            "--database=" + databaseUrl,
            "--webhook-url=" + shop.getWebhookUrl()));
    return shop.closeLater(
        new ServerProcess(new ProcessBuilder(command), directory.resolve(name + ".log")));
  }

  private void waitUntilLeader(ServerProcess server) {
    shop.url = server.getUrl();
    waitUntil(() -> shop.get("/v1/status"), status -> status.get("leader").asBoolean());
  }

  private static void sendSignal(String signal, ServerProcess server) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + server.getHandle().pid())
                .start()
                .waitFor())
        .isZero();
  }

  private String runKeyCommand(String... words) {
    String[] arguments =
        Stream.of(
                List.of("merchant"),
                List.of(words),
                List.of("--wallet=" + shop.wallet.path(), "--database=" + databaseUrl))
            .flatMap(List::stream)
            .toArray(String[]::new);
    StringWriter out = new StringWriter();
    assertThat(Main.createCommandLine(arguments).setOut(new PrintWriter(out)).execute(arguments))
        .isZero();
    return out.toString().strip();
  }

  private JsonNode createInvoice(String reference, long amount) {
    return shop.createInvoice(reference, amount);
  }

  private Map<String, ?> createPayout(String prefix, int rowCount) {
    return Map.of(
        "rows",
        IntStream.range(0, rowCount)
            .mapToObj(i -> new Payment(alice.getAddress(), 1, prefix + i))
            .toList());
  }

  static String joinFields(JsonNode json, String... pointers) {
    return Stream.of(pointers)
        .map(json::at)
        .map(field -> field.isMissingNode() ? "-" : field.asString())
        .collect(Collectors.joining(" "));
  }

  static void assertError(JsonNode response, String code, String messagePart) {
    assertThat(joinFields(response, "/code", "/message"))
        .as("%s", response)
        .startsWith(code + " ")
        .contains(messagePart);
  }
}
