package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static io.nereid.cli.MerchantServerIT.assertError;
import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.wallet.DeviceOptions;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.client.wallet.TransferOptions;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.MerchantServer;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.DeadLetters;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.Payouts;
import io.nereid.merchant.store.RestoreGuard;
import io.nereid.merchant.store.Sql;
import io.nereid.merchant.store.StoreException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.Directories;
import io.nereid.testkit.merchant.TemporaryPostgres;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The merchant server when its database is restored or stalls, or its machine is cut off. */
class MerchantFaultsIT {
  private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();
  private static final String UNUSED_HOST = "127.0.0.2";
  private static LocalCluster cluster;
  private static TemporaryPostgres postgres;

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

  @AfterEach
  void closeShop() {
    shop.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreUnderARunningServerLosesNoCredit(boolean isPostgres) throws IOException {
    createShop(isPostgres);
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    waitUntil(server::isLeader, isLeader -> isLeader);
    shop.createInvoice("first", 100);
    MerchantBackup backup = MerchantBackup.create(shop.database, isPostgres);
    shop.pay(alice, 100, "first");
    shop.waitForWebhooks("invoice_paid", 1);

    backup.restore();
    shop.pay(shop.createPayer("bob"), 100, "first");

    assertThat(waitForCredit(2))
        .map(event -> joinFields(event, "/type", "/payment/sequence"))
        .containsExactly("invoice_paid 1", "payment_duplicate 2");
    shop.waitForWebhooks("payment_duplicate", 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderThatWasPausedAcrossARestoreCannotCommit(boolean isPostgres) throws IOException {
    createShop(isPostgres);
    MerchantBackup backup = MerchantBackup.create(shop.database, isPostgres);
    Lease paused = Lease.tryAcquire(shop.database, Lease.readState(shop.database)).orElseThrow();
    backup.restore();
    Database other = shop.closeLater(new Database(databaseUrl));
    Lease current = Lease.tryAcquire(other, Lease.readState(other)).orElseThrow();

    assertThatThrownBy(() -> paused.runFenced(_ -> {})).isInstanceOf(Lease.LostException.class);
    assertThatThrownBy(() -> paused.callFencedOnInvoices(_ -> true))
        .isInstanceOf(Lease.LostException.class);
    paused.release();
    current.runFenced(_ -> {});
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreGivesNoSequenceAndNoIdASecondMeaning(boolean isPostgres) throws IOException {
    createShop(isPostgres);
    shop.pay(alice, 10, "order");
    try (Wallet owner = Wallet.open(shop.wallet, shop.signer)) {
      owner.pay(alice.getAddress(), 10, "rent");
    }
    MerchantBackup backup = MerchantBackup.create(shop.database, isPostgres);
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    requestRefundAndPayout();
    List<JsonNode> failures =
        List.of(
            shop.waitForWebhooks("refund_failed", 1).getFirst(),
            shop.waitForWebhooks("payout_completed", 1).getFirst());
    shop.assertAllDelivered(3);
    String cursor = shop.get("/v1/status").get("last_event").asString();
    server.close();

    backup.restore();
    shop.pay(alice, 100, "more");
    shop.startServer(shop.wallet, shop.database);
    requestRefundAndPayout();

    List<JsonNode> events = waitUntil(() -> listEventsAfter("0"), found -> found.size() == 4);
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(89);
    assertThat(events)
        .map(event -> event.get("id"))
        .doesNotContainAnyElementsOf(failures.stream().map(event -> event.get("id")).toList());
    assertThat(listEventsAfter(cursor)).isEqualTo(events);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refundedPaymentCannotPayAnInvoiceThatIsCreatedAgain(boolean isPostgres) throws IOException {
    createShop(isPostgres);
    MerchantBackup backup = MerchantBackup.create(shop.database, isPostgres);
    MerchantServer server =
        shop.startServer(shop.wallet, shop.database, MerchantConfig.AutoRefund.LATE);
    shop.post(
        "/v1/invoices", null, Map.of("reference", "order", "amount", 100, "expires_in_seconds", 1));
    shop.waitForWebhooks("invoice_expired", 1);
    shop.pay(alice, 100, "order");
    shop.waitForWebhooks("refund_final", 1);
    server.close();

    backup.restore();
    // The lease delays the replay until the invoice exists.
    Lease lease = Lease.tryAcquire(shop.database, Lease.readState(shop.database)).orElseThrow();
    shop.startServer(shop.wallet, shop.database);
    shop.createInvoice("order", 100);
    lease.release();

    assertThat(waitForCredit(1))
        .map(event -> joinFields(event, "/type"))
        .containsExactly("payment_unmatched");
    assertThat(joinFields(shop.get("/v1/invoices?reference=order"), "/status")).isEqualTo("open");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreNeitherPaysAFailedPaymentNorRevivesARevokedKey(boolean isPostgres)
      throws IOException {
    createShop(isPostgres);
    String key = shop.createKey("leaked", null, ApiKey.Scope.READ);
    queuePayout();
    MerchantBackup backup = MerchantBackup.create(shop.database, isPostgres);
    shop.database.call(
        sql -> sql.update("UPDATE api_keys SET revoked = TRUE WHERE name = 'leaked'"));
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    shop.waitForWebhooks("payout_completed", 1);
    server.close();
    shop.pay(alice, 100, "funds");

    backup.restore();
    shop.startServer(shop.wallet, shop.database);

    SoftAssertions.assertSoftly(
        softly -> {
          softly
              .assertThat(joinFields(shop.call(key, "GET", "/v1/status", null, null), "/code"))
              .isEqualTo("unauthorized");
          waitUntil(() -> shop.get("/v1/payouts/p"), payout -> payout.get("completed").asBoolean());
          softly
              .assertThat(
                  joinFields(shop.get("/v1/payouts/p/rows"), "/rows/0/status", "/rows/0/reason"))
              .isEqualTo("failed database_restored");
        });
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreOfTheDatabaseAndTheWalletPaysNoFailedPayment(boolean isPostgres) throws IOException {
    createShop(isPostgres);
    queuePayout();
    MerchantBackup backup = MerchantBackup.create(shop.database, isPostgres);
    Path walletBackup = directory.resolve("wallet-backup");
    Directories.copyTree(shop.wallet.path(), walletBackup);
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    shop.waitForWebhooks("payout_completed", 1);
    assertThat(joinFields(shop.get("/v1/payouts/p/rows"), "/rows/0/status")).isEqualTo("failed");
    server.close();
    shop.pay(alice, 100, "funds");

    backup.restore();
    shop.startServer(new WalletDirectory(walletBackup), shop.database);

    waitUntil(() -> shop.get("/v1/payouts/p"), payout -> payout.get("completed").asBoolean());
    assertThat(joinFields(shop.get("/v1/payouts/p/rows"), "/rows/0/status")).isEqualTo("failed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreThatIsDetectedLateCancelsOnlyThePaymentsOfTheBackup(boolean isPostgres)
      throws IOException {
    createShop(isPostgres);
    queuePayout();
    MerchantBackup backup = MerchantBackup.create(shop.database, isPostgres);
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    shop.waitForWebhooks("payout_completed", 1);
    server.close();
    shop.pay(alice, 100, "funds");

    backup.restore();
    // Like an outage of the zone, the lease delays the check until the new payout is queued.
    Lease lease = Lease.tryAcquire(shop.database, Lease.readState(shop.database)).orElseThrow();
    shop.startServer(shop.copyWallet("new"), shop.database);
    shop.post("/v1/payouts", "later", createPayout("later"));
    lease.release();

    waitUntil(() -> shop.get("/v1/payouts/p"), payout -> payout.get("completed").asBoolean());
    waitUntil(() -> shop.get("/v1/payouts/later"), payout -> payout.get("completed").asBoolean());
    assertThat(List.of("p", "later"))
        .map(id -> shop.get("/v1/payouts/" + id + "/rows"))
        .map(page -> joinFields(page, "/rows/0/status", "/rows/0/reason"))
        .containsExactly("failed database_restored", "final -");
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(99);
  }

  @Test
  void restoreOfTheDatabaseAndTheWalletRevivesNoRevokedKey() throws IOException {
    createShop(false);
    String key = shop.createKey("leaked", null, ApiKey.Scope.READ);
    MerchantBackup backup = MerchantBackup.create(shop.database, false);
    shop.database.call(
        sql -> sql.update("UPDATE api_keys SET revoked = TRUE WHERE name = 'leaked'"));
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    waitUntil(shop::getHealthStatus, status -> status == 200);
    waitUntil(() -> Lease.readState(shop.database).heartbeat(), heartbeat -> heartbeat > 40);
    server.close();

    backup.restore();
    shop.startServer(shop.copyWallet("new"), shop.database);

    // The first check may time out on a busy machine.
    waitUntil(
        () -> joinFields(shop.call(key, "GET", "/v1/status", null, null), "/code"),
        "unauthorized"::equals);
  }

  @Test
  void restartAfterAnInterruptedFailureCancelsNoOtherPayment() throws IOException {
    createShop(false);
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    shop.database.call(
        sql ->
            sql.update(
                "CREATE TRIGGER fault BEFORE INSERT ON events BEGIN SELECT RAISE(ABORT, 'fault'); END"));
    shop.post("/v1/payouts", "unfunded", createPayout("unfunded"));
    // The term ends after the zone has recorded the failure, and before the database has.
    waitUntil(() -> Lease.readState(shop.database).epoch(), current -> current > 1);
    server.close();
    shop.database.call(sql -> sql.update("DROP TRIGGER fault"));
    shop.pay(alice, 100, "funds");
    queuePayout();

    shop.startServer(shop.wallet, shop.database);

    waitUntil(() -> shop.get("/v1/payouts/p"), payout -> payout.get("completed").asBoolean());
    assertThat(joinFields(shop.get("/v1/payouts/p/rows"), "/rows/0/status")).isEqualTo("final");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatOfAPaidRequestAfterARestoreCountsOnce(boolean isPostgres) throws IOException {
    createShop(isPostgres);
    shop.pay(alice, 100, "funds");
    String key = shop.createKey("limited", 3L, ApiKey.Scope.PAYOUT, ApiKey.Scope.REFUND);
    MerchantBackup backup = MerchantBackup.create(shop.database, isPostgres);
    Supplier<List<JsonNode>> sendRequests =
        () ->
            List.of(
                shop.call(key, "POST", "/v1/payouts", "p", createPayout("first")),
                shop.call(
                    key, "POST", "/v1/refunds", "r", Map.of("payment_sequence", 1, "amount", 1)));
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    sendRequests.get();
    shop.waitForWebhooks("payout_completed", 1);
    shop.waitForWebhooks("refund_final", 1);
    server.close();

    backup.restore();
    shop.startServer(shop.wallet, shop.database);

    assertThat(sendRequests.get())
        .map(answer -> joinFields(answer, "/id"))
        .containsExactly("p", "r");
    assertThat(
            joinFields(
                shop.call(key, "POST", "/v1/payouts", "third", createPayout("third")), "/id"))
        .isEqualTo("third");
    assertError(
        shop.call(key, "POST", "/v1/payouts", "fourth", createPayout("fourth")),
        "daily_limit_exceeded",
        "amount 1");
  }

  @Test
  void restoreDoesNotResetADailyLimit() throws IOException {
    createShop(false);
    assertLimitIsSpent(spendLimitAndRestore(), shop.wallet);
  }

  @Test
  void restoreOfTheDatabaseAndTheWalletDoesNotResetADailyLimit() throws IOException {
    createShop(false);
    assertLimitIsSpent(spendLimitAndRestore(), shop.copyWallet("new"));
  }

  @Test
  void restoreOfTheDatabaseAndTheWalletKeepsTheExactSpending() throws IOException {
    createShop(false);
    String key = shop.createKey("limited", 1_000_000L, ApiKey.Scope.PAYOUT);
    MerchantBackup backup = MerchantBackup.create(shop.database, false);
    for (long amount : List.of(262_143L, 2L, 300_001L)) {
      MerchantServer server = shop.startServer(shop.wallet, shop.database);
      shop.call(key, "POST", "/v1/payouts", "p" + amount, createPayout("p" + amount, amount));
      server.close();
    }

    backup.restore();
    shop.startServer(shop.copyWallet("new"), shop.database);

    long spentAmount =
        waitUntil(
            () ->
                shop.database.call(sql -> sql.queryLong("SELECT MAX(spent_amount) FROM api_keys")),
            amount -> amount > 0);
    assertThat(spentAmount).isEqualTo(562_146);
  }

  @Test
  void restoreWithALaterWalletPaysNoFailedAutomaticRefund() throws IOException {
    createShop(false);
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    shop.createInvoice("underpaid", 100);
    MerchantBackup backup = MerchantBackup.create(shop.database, false);
    server.close();
    Lease.tryAcquire(shop.database, Lease.readState(shop.database)).orElseThrow().release();
    new RestoreGuard(shop.database, shop.wallet.path()).checkDatabase();
    Path walletBackup = directory.resolve("wallet-backup");
    Directories.copyTree(shop.wallet.path(), walletBackup);
    shop.pay(alice, 10, "underpaid");
    try (Wallet owner = Wallet.open(shop.wallet, shop.signer)) {
      owner.pay(alice.getAddress(), 10, "rent");
    }
    server = shop.startServer(shop.wallet, shop.database, MerchantConfig.AutoRefund.WRONG_AMOUNT);
    shop.waitForWebhooks("refund_failed", 1);
    server.close();
    shop.pay(alice, 100, "funds");

    backup.restore();
    shop.startServer(
        new WalletDirectory(walletBackup), shop.database, MerchantConfig.AutoRefund.WRONG_AMOUNT);

    assertThat(waitUntil(() -> listEventsAfter("0"), found -> found.size() >= 3))
        .map(event -> joinFields(event, "/type", "/refund/reason"))
        .contains("refund_failed database_restored");
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(100);
  }

  @Test
  void secondRestoreFromANewerBackupPaysNoFailedPayment() throws IOException {
    createShop(false);
    queuePayout();
    postponePayout(Long.MAX_VALUE - 1);
    MerchantBackup older = MerchantBackup.create(shop.database, false);
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    for (int count = 1; count <= 5; count++) {
      shop.post("/v1/payouts", "unfunded-" + count, createPayout("unfunded-" + count));
      shop.waitForWebhooks("payout_completed", count);
    }
    server.close();
    MerchantBackup newer = MerchantBackup.create(shop.database, false);
    shop.pay(alice, 100, "funds");

    for (MerchantBackup backup : List.of(older, newer)) {
      backup.restore();
      postponePayout(0);
      try (MerchantServer _ =
          shop.startServer(shop.copyWallet(backup == older ? "first" : "second"), shop.database)) {
        waitUntil(() -> shop.get("/v1/payouts/p"), payout -> payout.get("completed").asBoolean());
        assertThat(joinFields(shop.get("/v1/payouts/p/rows"), "/rows/0/status", "/rows/0/reason"))
            .isEqualTo("failed database_restored");
      }
    }
  }

  /** A crash can follow the payment at once, and a backup has the refund as failed. */
  @Test
  void retryIsNotPaidBeforeTheZoneHasRecordedIt() throws IOException {
    createShop(false);
    shop.pay(alice, 10, "order");
    try (Wallet owner = Wallet.open(shop.wallet, shop.signer)) {
      owner.pay(alice.getAddress(), 10, "rent");
    }
    shop.startServer(shop.wallet, shop.database);
    shop.post("/v1/refunds", "retried", Map.of("payment_sequence", 1, "amount", 5));
    shop.waitForWebhooks("refund_failed", 1);
    shop.pay(alice, 100, "funds");
    shop.database.call(
        sql ->
            sql.update(
                "CREATE TRIGGER fault BEFORE UPDATE OF restore_token ON leader BEGIN SELECT RAISE(ABORT, 'fault'); END"));
    long epoch = Lease.readState(shop.database).epoch();

    shop.post("/v1/refunds/retried/retry?wait_millis=0", null, Map.of());

    waitUntil(() -> Lease.readState(shop.database).epoch(), current -> current > epoch);
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(100);
    shop.database.call(sql -> sql.update("DROP TRIGGER fault"));
    shop.waitForWebhooks("refund_final", 1);
  }

  @Test
  void dailyLimitHoldsAfterARestoreWithoutTheZone() throws IOException {
    createShop(false);
    String key = spendLimitAndRestore();

    try (MerchantServer _ = shop.startServer(createIsolatedWallet(), shop.database)) {
      HttpResponse<String> response =
          shop.sendRequest(key, "POST", "/v1/payouts", "second", createPayout("second"));
      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body()).contains("daily limit");
      assertError(shop.get("/v1/payouts/second"), "not_found", "second");
    }
    assertLimitIsSpent(key, shop.copyWallet("new"));
  }

  @Test
  void dailyLimitCountsARefundThatWasPaidJustBeforeACrash() throws IOException {
    assertThat(readSpendingAfterCrashAndRestore(List.of(600L, 300L))).isEqualTo(900);
  }

  @Test
  void dailyLimitCountsASmallRefundThatWasPaidJustBeforeACrash() throws IOException {
    assertThat(readSpendingAfterCrashAndRestore(List.of(600L, 9L))).isEqualTo(609);
  }

  @Test
  void deviceCannotRaiseTheSpendingThatARestoreReads() throws IOException {
    assertThat(readSpendingAfterCrashAndRestore(List.of(600L), this::payWithAlteredSalt))
        .isEqualTo(600);
  }

  @Test
  void dailyLimitCountsARefundThatWasPaidJustBeforeARestoreUnderARunningServer()
      throws IOException {
    createShop(false);
    shop.pay(alice, 2_000, "order");
    String key = shop.createKey("limited", 1_000L, ApiKey.Scope.REFUND);
    shop.startServer(shop.wallet, shop.database);
    Map<String, Long> firstBody = Map.of("payment_sequence", 1L, "amount", 1L);
    waitUntil(
        () -> joinFields(shop.call(key, "POST", "/v1/refunds", "first", firstBody), "/status"),
        "final"::equals);
    MerchantBackup backup = MerchantBackup.create(shop.database, false);
    Map<String, Long> body = Map.of("payment_sequence", 1L, "amount", 900L);
    waitUntil(
        () -> joinFields(shop.call(key, "POST", "/v1/refunds", "second", body), "/status"),
        "final"::equals);

    // Stands for a restore within 500 ms of the refund, before the next sample of the spending.
    Path spendingFile = shop.wallet.path().resolve("merchant-spending.json");
    Files.deleteIfExists(spendingFile);
    backup.restore();
    Files.deleteIfExists(spendingFile);

    // The server merges its saved spending before it acquires the lease again.
    waitUntil(
        () -> shop.database.call(sql -> sql.queryLong("SELECT epoch FROM leader")),
        epoch -> epoch > 1);
    assertError(
        shop.call(key, "POST", "/v1/refunds", "third", body), "daily_limit_exceeded", "amount 900");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dailyLimitHoldsForARequestThatPrecedesTheNextEpochAfterARestore(boolean isLeaderLost)
      throws IOException {
    createShop(false);
    shop.pay(alice, 2_000, "order");
    String key = shop.createKey("limited", 1_000L, ApiKey.Scope.REFUND);
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    waitUntil(server::isLeader, isLeader -> isLeader);
    Map<String, Long> body = Map.of("payment_sequence", 1L, "amount", 900L);
    MerchantBackup backup = MerchantBackup.create(shop.database, false);
    waitUntil(
        () -> joinFields(shop.call(key, "POST", "/v1/refunds", "first", body), "/status"),
        "final"::equals);

    // Stands for a request that is accepted just after the restore: the backup has it in its queue.
    shop.database.callInTransaction(
        sql -> {
          String table = backup.tablePrefix() + "outgoing_payments";
          sql.update("INSERT INTO " + table + " SELECT * FROM outgoing_payments");
          return sql.update(
              "UPDATE "
                  + table
                  + " SET request_id = request_id || '2', reference = reference || '2', status = 'QUEUED', due_at = 0, attempt_count = 0, max_expiry = 0, transfer_id = NULL");
        });
    // Stands for a backup that is newer than the wallet's last sample.
    Path progressFile = shop.wallet.path().resolve("merchant-progress.json");
    if (isLeaderLost) {
      server.close();
    }
    Files.deleteIfExists(progressFile);
    backup.restore();
    Files.deleteIfExists(progressFile);
    if (isLeaderLost) {
      shop.startServer(shop.wallet, shop.database);
    }

    assertThat(
            waitUntil(
                () ->
                    shop.database
                        .call(
                            sql ->
                                sql.query(
                                    "SELECT status FROM outgoing_payments",
                                    row -> row.getString(1)))
                        .getFirst(),
                status -> !status.equalsIgnoreCase("queued")))
        .isEqualToIgnoringCase("failed");
  }

  /** The key's limit is 1,000, and the wallet is lost too. */
  private long readSpendingAfterCrashAndRestore(List<Long> refundAmounts) throws IOException {
    return readSpendingAfterCrashAndRestore(refundAmounts, () -> {});
  }

  /** Pays from a device of the shop, with the salt of its latest state and another amount in it. */
  private void payWithAlteredSalt() {
    WalletDirectory files =
        WalletDirectory.create(directory.resolve("phone"), cluster.getClientConfig(), 0, null);
    try (Wallet owner = Wallet.open(shop.copyWallet("owner"), shop.signer)) {
      files.installDevice(
          owner.addDevice(
              files.readAddress().key(),
              new DeviceOptions(new Limits(1, 1, 0), Duration.ofHours(1), "")));
    }
    try (Wallet phone = Wallet.open(files.path(), () -> null)) {
      Hash salt = phone.getViewer().getEvidence().state().state().opening().salt();
      TransferOptions options =
          new TransferOptions(
              Long.MAX_VALUE,
              new Hash(salt.word0(), salt.word1(), salt.word2(), salt.word3() ^ (1L << 40)));
      Payment payment = new Payment(alice.getAddress(), 1, "thief");
      assertThat(
              phone
                  .await(
                      core ->
                          core.pay(core.validatePayment(payment), options, Duration.ofMinutes(1)))
                  .status())
          .isEqualTo(PaymentResult.Status.FINAL);
    }
  }

  private long readSpendingAfterCrashAndRestore(List<Long> refundAmounts, Runnable beforeRestore)
      throws IOException {
    createShop(false);
    shop.pay(alice, 1_000, "order");
    String key = shop.createKey("limited", 1_000L, ApiKey.Scope.REFUND);
    MerchantBackup backup = MerchantBackup.create(shop.database, false);
    MerchantServer server;
    // Without its database, the server records nothing at its stop.
    try (Database database = new Database(databaseUrl)) {
      server = shop.startServer(shop.wallet, database);
      for (long amount : refundAmounts) {
        Map<String, Long> body = Map.of("payment_sequence", 1L, "amount", amount);
        waitUntil(
            () -> joinFields(shop.call(key, "POST", "/v1/refunds", "r" + amount, body), "/status"),
            "final"::equals);
      }
    }
    server.close();
    beforeRestore.run();

    backup.restore();
    shop.startServer(shop.copyWallet("new"), shop.database);

    // Any answer but 503 shows that the server has read the spending from the zone.
    assertError(
        shop.call(
            key, "POST", "/v1/refunds", "all", Map.of("payment_sequence", 1, "amount", 1_000)),
        "daily_limit_exceeded",
        "amount 1000");
    return shop.database.call(sql -> sql.queryLong("SELECT MAX(spent_amount) FROM api_keys"));
  }

  @Test
  void failureOfARetryAfterARestoreHasANewEventId() throws IOException {
    createShop(false);
    shop.pay(alice, 10, "order");
    try (Wallet owner = Wallet.open(shop.wallet, shop.signer)) {
      owner.pay(alice.getAddress(), 10, "rent");
    }
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    shop.post("/v1/refunds", "r", Map.of("payment_sequence", 1, "amount", 10));
    shop.waitForWebhooks("refund_failed", 1);
    MerchantBackup backup = MerchantBackup.create(shop.database, false);
    shop.post("/v1/refunds/r/retry", null, Map.of());
    shop.waitForWebhooks("refund_failed", 2);
    server.close();

    backup.restore();
    shop.startServer(shop.wallet, shop.database);
    // A retry that precedes the leader's check takes more attempts than the lost one.
    waitUntil(
        () ->
            shop.database.call(
                sql -> sql.queryLong("SELECT COUNT(*) FROM leader WHERE is_restore_repaired")),
        rowCount -> rowCount == 0);
    shop.post("/v1/refunds/r/retry", null, Map.of());

    assertThat(shop.waitForWebhooks("refund_failed", 3))
        .map(event -> event.get("id"))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"original", "backup", "new"})
  void repeatOfAPaidRefundOrWithdrawalAfterARestoreIsFinal(String walletKind) throws IOException {
    createShop(false);
    long amount = cluster.getClientConfig().genesis().minimumWithdrawal();
    shop.pay(alice, 10, "order");
    shop.pay(alice, 2 * amount, "funds");
    MerchantBackup backup = MerchantBackup.create(shop.database, false);
    Path walletBackup = directory.resolve("wallet-backup");
    Directories.copyTree(shop.wallet.path(), walletBackup);
    Address account = Address.ofLedgerAccount(shop.signer.address().key());
    Function<Long, List<String>> sendRequests =
        secondAmount -> {
          shop.post("/v1/refunds", "r", Map.of("payment_sequence", 1, "amount", 10));
          List<Payment> rows =
              List.of(
                  new Payment(account, amount, "first"),
                  new Payment(account, secondAmount, "second"));
          shop.post("/v1/payouts", "p", Map.of("rows", rows));
          waitUntil(() -> shop.get("/v1/payouts/p"), payout -> payout.get("completed").asBoolean());
          JsonNode refund =
              waitUntil(
                  () -> shop.get("/v1/refunds/r"),
                  found -> joinFields(found, "/status").matches("final|failed"));
          return Stream.concat(
                  Stream.of(refund), shop.get("/v1/payouts/p/rows").get("rows").valueStream())
              .map(payment -> joinFields(payment, "/status", "/reason"))
              .toList();
        };
    try (MerchantServer _ = shop.startServer(shop.wallet, shop.database)) {
      assertThat(sendRequests.apply(amount)).containsOnly("final -");
    }

    backup.restore();
    shop.startServer(
        switch (walletKind) {
          case "original" -> shop.wallet;
          case "backup" -> new WalletDirectory(walletBackup);
          default -> shop.copyWallet("new");
        },
        shop.database);

    assertThat(sendRequests.apply(amount - 1))
        .containsExactly("final -", "final -", "failed reference_conflict");
  }

  private void postponePayout(long dueAt) {
    shop.database.call(
        sql -> sql.update("UPDATE outgoing_payments SET due_at = ? WHERE request_id = 'p'", dueAt));
  }

  /** Returns a key that has spent its limit since the backup. */
  private String spendLimitAndRestore() {
    String key = shop.createKey("limited", 1L, ApiKey.Scope.PAYOUT);
    MerchantBackup backup = MerchantBackup.create(shop.database, false);
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    shop.call(key, "POST", "/v1/payouts", "first", createPayout("first"));
    server.close();

    backup.restore();
    return key;
  }

  private void assertLimitIsSpent(String key, WalletDirectory laterWallet) {
    shop.startServer(laterWallet, shop.database);

    assertError(
        shop.call(key, "POST", "/v1/payouts", "second", createPayout("second")),
        "daily_limit_exceeded",
        "amount 1");
  }

  /** A release would raise the epoch above the one that the wallet has saved. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endOfATermDoesNotHideARestore(boolean isPostgres) throws IOException {
    createShop(isPostgres);
    Lease lease = Lease.tryAcquire(shop.database, Lease.readState(shop.database)).orElseThrow();
    queuePayout();
    MerchantBackup backup = MerchantBackup.create(shop.database, isPostgres);
    lease.runFenced(_ -> {});
    new RestoreGuard(shop.database, shop.wallet.path()).checkDatabase();

    backup.restore();
    lease.release();
    new RestoreGuard(shop.database, shop.wallet.path()).checkDatabase();

    List<String> reasons =
        shop.database.call(
            sql ->
                sql.query("SELECT cancel_reason FROM outgoing_payments", row -> row.getString(1)));
    assertThat(reasons).containsExactly("database_restored");
  }

  @ParameterizedTest
  @CsvSource({"false, true", "false, false", "true, false"})
  void invoiceThatIsCreatedAgainWithoutTheZoneIsNotPaidByAnOldCredit(
      boolean isPostgres, boolean keepsWallet) throws IOException {
    createShop(isPostgres);
    MerchantBackup backup = MerchantBackup.create(shop.database, isPostgres);
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    shop.createInvoice("order", 100);
    shop.pay(alice, 100, "order");
    shop.waitForWebhooks("invoice_paid", 1);
    server.close();

    backup.restore();
    WalletDirectory wallet = keepsWallet ? shop.wallet : shop.copyWallet("new");
    new RestoreGuard(shop.database, wallet.path()).checkDatabase();
    server = shop.startServer(createIsolatedWallet(), shop.database);
    shop.createInvoice("order", 100);
    server.close();
    shop.pay(shop.createPayer("bob"), 100, "order");
    shop.startServer(wallet, shop.database);

    assertThat(waitForCredit(2))
        .map(event -> joinFields(event, "/type"))
        .containsExactly("payment_unmatched", "invoice_paid");
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false"})
  void refundThatWasRetriedAfterTheBackupBecomesFinal(boolean isPostgres, boolean keepsWallet)
      throws IOException {
    createShop(isPostgres);
    shop.pay(alice, 10, "order");
    try (Wallet owner = Wallet.open(shop.wallet, shop.signer)) {
      owner.pay(alice.getAddress(), 10, "rent");
    }
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    for (String id : List.of("retried", "left")) {
      shop.post("/v1/refunds", id, Map.of("payment_sequence", 1, "amount", 5));
    }
    shop.waitForWebhooks("refund_failed", 2);
    MerchantBackup backup = MerchantBackup.create(shop.database, isPostgres);
    shop.pay(alice, 100, "funds");
    shop.post("/v1/refunds/retried/retry", null, Map.of());
    shop.waitForWebhooks("refund_final", 1);
    server.close();

    backup.restore();
    shop.startServer(keepsWallet ? shop.wallet : shop.copyWallet("new"), shop.database);

    waitUntil(() -> joinFields(shop.get("/v1/refunds/retried"), "/status"), "final"::equals);
    assertThat(joinFields(shop.get("/v1/refunds/left"), "/status", "/reason"))
        .isEqualTo("failed insufficient_funds");
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(95);
  }

  @Test
  void serverThatStoppedLaterDoesNotRepairARestoreAgain() throws IOException {
    createShop(false);
    MerchantBackup backup = MerchantBackup.create(shop.database, false);
    List<RestoreGuard> guards =
        Stream.of("first", "second", "third")
            .map(name -> new RestoreGuard(shop.database, shop.copyWallet(name).path()))
            .toList();
    for (RestoreGuard guard : guards) {
      Lease.tryAcquire(shop.database, Lease.readState(shop.database)).orElseThrow().release();
      guard.checkDatabase();
    }

    backup.restore();
    guards.getFirst().checkDatabase();
    queuePayout();
    guards.getLast().checkDatabase();

    long cancelledCount =
        shop.database.call(
            sql -> sql.queryLong("SELECT COUNT(cancel_reason) FROM outgoing_payments"));
    assertThat(cancelledCount).isZero();
  }

  @Test
  void restoreRefundsNothingByItself() throws IOException {
    createShop(false);
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    shop.createInvoice("underpaid", 100);
    server.close();
    MerchantBackup backup = MerchantBackup.create(shop.database, false);
    shop.pay(alice, 10, "underpaid");
    try (Wallet owner = Wallet.open(shop.wallet, shop.signer)) {
      owner.pay(alice.getAddress(), 10, "rent");
    }
    server = shop.startServer(shop.wallet, shop.database, MerchantConfig.AutoRefund.WRONG_AMOUNT);
    shop.waitForWebhooks("refund_failed", 1);
    shop.createInvoice("paid", 100);
    shop.pay(alice, 100, "paid");
    shop.waitForWebhooks("invoice_paid", 1);
    server.close();

    backup.restore();
    // As if the shop had created it again, with another amount, before the replay.
    shop.database.call(
        sql ->
            sql.update(
                "INSERT INTO invoices (reference, amount, description, expires_at, prior_credit_sequence) VALUES ('paid', 70, '', ?, 2)",
                Instant.now().plus(Duration.ofDays(1)).toEpochMilli()));
    shop.startServer(shop.wallet, shop.database, MerchantConfig.AutoRefund.WRONG_AMOUNT);

    List<JsonNode> events = waitUntil(() -> listEventsAfter("0"), found -> found.size() >= 3);
    assertThat(events)
        .map(event -> joinFields(event, "/type", "/refund/reason"))
        .containsExactly(
            "payment_wrong_amount -", "payment_unmatched -", "refund_failed database_restored");
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(100);
  }

  /** The command may run as root, and the server as another user. */
  @Test
  void revocationsFileIsReadableByAnyOwnerOfTheWallet() throws IOException {
    createShop(false);
    shop.database.call(sql -> sql.update("UPDATE api_keys SET revoked = TRUE"));

    new RestoreGuard(shop.database, shop.wallet.path()).mergeRevocations();

    assertThat(
            Files.getPosixFilePermissions(shop.wallet.path().resolve("merchant-revocations.json")))
        .contains(PosixFilePermission.OTHERS_READ);
  }

  @Test
  void textThatTheDatabaseCannotEncodeStopsNoCredit() throws IOException {
    String url = postgres.createDatabase("unicode");
    try (Database database = new Database(url)) {
      database.call(
          sql -> sql.update("CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0"));
    }
    createShop(url.replace("/unicode?", "/latin?"));
    shop.startServer(shop.wallet, shop.database);
    shop.createInvoice("café", 100);

    shop.pay(alice, 1, "注文");
    shop.pay(alice, 100, "café");

    assertThat(waitForCredit(2))
        .map(event -> joinFields(event, "/type", "/payment/reference"))
        .containsExactly("payment_unmatched 注文", "invoice_paid café");
    assertError(shop.createInvoice("注文", 1), "malformed", "encoding");
    assertError(shop.post("/v1/payouts", "p", createPayout("注文")), "malformed", "encoding");
  }

  @Test
  void openTransactionOfAPausedServerBlocksNoInvoice() throws IOException {
    createShop(true);
    shop.startServer(shop.wallet, shop.database);
    Database paused = shop.closeLater(new Database(databaseUrl));

    assertThatThrownBy(
            () ->
                paused.callInTransaction(
                    sql -> {
                      sql.update("INSERT INTO invoices VALUES ('order', 1, '', 0)");
                      assertThat(joinFields(shop.createInvoice("order", 100), "/amount"))
                          .isEqualTo("100");
                      return true;
                    }))
        .isInstanceOf(StoreException.class);
  }

  /** Each would otherwise get the lock in turn, and stall with it. */
  @Test
  void waitingTransactionsOfAPausedServerEndWithItsOpenOne() throws IOException {
    createShop(true);
    shop.startServer(shop.wallet, shop.database);
    Database paused = shop.closeLater(new Database(databaseUrl));
    Function<Sql, Integer> lockKey = sql -> sql.update("UPDATE api_keys SET spent_amount = 0");
    Supplier<Integer> waitForKey = () -> paused.callInTransaction(lockKey);

    assertThatThrownBy(
            () ->
                paused.callInTransaction(
                    sql -> {
                      lockKey.apply(sql);
                      assertThatThrownBy(
                              CompletableFuture.supplyAsync(waitForKey, Thread::startVirtualThread)
                                  ::join)
                          .hasMessageContaining("administrator command");
                      return true;
                    }))
        .isInstanceOf(StoreException.class);
  }

  @Test
  void standbyThatLosesATakeoverEndsNoTransactionOfTheWinner() throws IOException {
    createShop(true);
    Lease.tryAcquire(shop.database, Lease.readState(shop.database)).orElseThrow();
    Lease.State observed = Lease.readState(shop.database);
    Lease winner =
        Lease.tryAcquire(shop.closeLater(new Database(databaseUrl)), observed).orElseThrow();
    Database loser = shop.closeLater(new Database(databaseUrl));

    assertThatCode(
            () -> winner.runFenced(_ -> assertThat(Lease.tryAcquire(loser, observed)).isEmpty()))
        .doesNotThrowAnyException();
  }

  @Test
  void eventIdHasNoDot() throws IOException {
    createShop(false);
    shop.startServer(shop.wallet, shop.database);

    shop.post("/v1/payouts", "p.1", createPayout("bonus"));

    assertThat(joinFields(shop.waitForWebhooks("payout_completed", 1).getFirst(), "/id"))
        .doesNotContain(".");
  }

  @Test
  void standbyReplacesALeaderThatIsCutOffFromTheZone() throws IOException {
    createShop(true);
    MerchantServer isolated = shop.startServer(createIsolatedWallet(), shop.database);
    waitUntil(isolated::isLeader, isLeader -> isLeader);
    waitUntil(shop::getHealthStatus, status -> status == 503);

    shop.startServer(shop.wallet, shop.closeLater(new Database(databaseUrl)));
    shop.pay(alice, 1, "order");

    shop.waitForWebhooks("payment_unmatched", 1);
    waitUntil(shop::getHealthStatus, status -> status == 200);
  }

  @Test
  void onlyTheZonesClockDeletesEvents() throws IOException {
    createShop(false);
    MerchantServer server = shop.startServer(shop.wallet, shop.database);
    shop.pay(alice, 1, "order");
    waitUntil(() -> shop.get("/v1/status").get("webhook_cursor").asLong(), cursor -> cursor > 0);
    server.close();
    // By this machine's clock, the event is now too old.
    shop.eventRetention = Duration.ZERO;

    waitUntil(
        shop.startServer(createIsolatedWallet(), shop.database)::isLeader, isLeader -> isLeader);
    long heartbeat = Lease.readState(shop.database).heartbeat();
    waitUntil(() -> Lease.readState(shop.database).heartbeat(), later -> later > heartbeat + 20);

    assertThat(listEventsAfter("0")).hasSize(1);
  }

  @Test
  void healthCheckFailsWhileCreditsAreNotRecorded() throws IOException {
    createShop(false);
    shop.startServer(shop.wallet, shop.database);
    shop.database.call(
        sql ->
            sql.update(
                "CREATE TRIGGER fault BEFORE INSERT ON events BEGIN SELECT RAISE(ABORT, 'fault'); END"));
    shop.pay(alice, 1, "order");
    waitUntil(shop::getHealthStatus, status -> status == 503);

    shop.database.call(sql -> sql.update("DROP TRIGGER fault"));

    shop.waitForWebhooks("payment_unmatched", 1);
    waitUntil(shop::getHealthStatus, status -> status == 200);
  }

  @Test
  void standbyLocksItsWalletAndSavesEarlierCredits() throws IOException {
    createShop(true);
    shop.startServer(shop.wallet, shop.database);
    shop.pay(alice, 50, "order");
    waitForCredit(1);
    WalletDirectory files = shop.copyWallet("standby");

    MerchantServer standby = shop.startServer(files, shop.closeLater(new Database(databaseUrl)));

    assertThatThrownBy(() -> Wallet.open(files, shop.signer))
        .isInstanceOf(WalletDirectory.LockedException.class);
    waitUntil(
        files.getReceivedCredits(shop.signer.address(), shop.closeLater(shop.wallet.connect()))
            ::listBackups,
        backups -> !backups.isEmpty());
    standby.close();
    try (Wallet wallet = Wallet.open(files, shop.signer)) {
      assertThat(wallet.getStoredBalance().balance()).isEqualTo(50);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/time", "/v1/channels/"})
  void invoiceExpiresByTheNetworksClock(String answeringPath) throws IOException {
    createShop(false);
    Instant networkTime = Instant.now().plus(Duration.ofHours(1));
    byte[] body =
        Json.encode(
            answeringPath.equals("/v1/time")
                ? Map.of("time_micros", networkTime.toEpochMilli() * 1_000)
                : new ChannelView(
                    shop.signer.address(),
                    0,
                    Hash.ZERO,
                    0,
                    Hash.ZERO,
                    Totals.ZERO,
                    Int128.ZERO,
                    false,
                    1,
                    networkTime.toEpochMilli()));
    for (var node : cluster.listProcesses()) {
      int port = URI.create(cluster.getNode(node).url()).getPort();
      HttpServer timeServer = HttpServer.create(new InetSocketAddress(UNUSED_HOST, port), 0);
      timeServer.createContext(
          "/",
          exchange -> {
            boolean isTime = exchange.getRequestURI().getPath().contains(answeringPath);
            exchange.sendResponseHeaders(isTime ? 200 : 503, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
          });
      timeServer.start();
      shop.closeLater(() -> timeServer.stop(0));
    }
    shop.startServer(createIsolatedWallet(), shop.database);

    assertThat(Instant.parse(shop.createInvoice("order", 1).get("expires_at").asString()))
        .isAfter(networkTime.plusSeconds(899));
  }

  @Test
  void invoiceExpiresWhileTheLedgerIsDown() throws IOException, InterruptedException {
    createShop(false);
    shop.startServer(shop.wallet, shop.database);
    cluster.pause(NodeId.LEDGER);
    try {
      shop.post(
          "/v1/invoices",
          null,
          Map.of("reference", "order", "amount", 1, "expires_in_seconds", 10));
      Thread.sleep(Duration.ofSeconds(20));
      assertThat(joinFields(shop.get("/v1/invoices?reference=order"), "/status"))
          .isEqualTo("expired");
    } finally {
      cluster.resume(NodeId.LEDGER);
    }
  }

  @Test
  void deadLetterOfAServerWithAFastClockIsRetried() throws IOException {
    createShop(false);
    DeadLetters.DeadLetter letter =
        new DeadLetters.DeadLetter(
            new Events.Stored(1, "evt_1", "{\"type\": \"deposit\"}"),
            "status 400",
            0,
            Instant.now().plus(Duration.ofHours(3)).toEpochMilli());
    shop.database.call(
        sql -> {
          new DeadLetters(sql).saveLetter(letter);
          return true;
        });

    shop.startServer(shop.wallet, shop.database);

    shop.waitForWebhooks("deposit", 1);
  }

  @Test
  void limitedKeyQueuesNothingByThisMachinesClock() throws IOException {
    createShop(false);
    shop.startServer(createIsolatedWallet(), shop.database);
    String key = shop.createKey("limited", 1L, ApiKey.Scope.PAYOUT);

    assertThat(shop.sendRequest(key, "POST", "/v1/payouts", "p", createPayout("bonus")).body())
        .contains("unavailable", "daily limit");
  }

  @Test
  void deletedDeadLetterBlocksNoWebhook() throws IOException {
    createShop(false);
    AtomicInteger rejectionCount = new AtomicInteger();
    shop.webhookConcurrency = 1;
    shop.isRejected =
        event ->
            event.at("/payment/reference").asString().equals("rejected")
                && rejectionCount.incrementAndGet() > 0;
    shop.startServer(shop.wallet, shop.database);
    shop.pay(alice, 1, "rejected");
    String sequence =
        waitUntil(
            () -> joinFields(shop.get("/v1/dead-letters"), "/dead_letters/0/event/sequence"),
            found -> !found.equals("-"));
    shop.rejectionStatus = 503;
    int earlierCount = rejectionCount.get();
    shop.post("/v1/dead-letters/replay", null, null);
    waitUntil(rejectionCount::get, count -> count > earlierCount);

    shop.call(shop.adminKey, "DELETE", "/v1/dead-letters/" + sequence, null, null);
    shop.pay(alice, 1, "accepted");

    shop.waitForWebhooks("payment_unmatched", 1);
  }

  private void createShop(boolean isPostgres) throws IOException {
    createShop(
        isPostgres
            ? postgres.createDatabase("shop" + DATABASE_COUNT.incrementAndGet())
            : Database.toSqliteUrl(directory.resolve("shop.db")));
  }

  private void createShop(String url) throws IOException {
    databaseUrl = url;
    shop = new MerchantFixture(cluster, directory, url);
    alice = shop.createPayer("alice");
  }

  /** Returns a wallet that looks for every node at {@link #UNUSED_HOST}. */
  private WalletDirectory createIsolatedWallet() throws IOException {
    WalletDirectory wallet = shop.copyWallet("isolated");
    Path file = wallet.path().resolve(ClientConfig.FILE_NAME);
    Files.writeString(file, Files.readString(file).replace("127.0.0.1", UNUSED_HOST));
    return wallet;
  }

  /** Stores a payout without a server. */
  private void queuePayout() {
    shop.database.callInTransaction(
        sql -> {
          new Payouts(sql).insertPayout("p", Hash.ZERO, 1);
          return new OutgoingPayments(sql)
              .insertPayments(
                  List.of(
                      OutgoingPayment.ofPayoutRow(
                          "p", 0, new Payment(alice.getAddress(), 1, "bonus"))),
                  "admin",
                  Instant.now());
        });
  }

  private void requestRefundAndPayout() {
    shop.post("/v1/refunds", "r", Map.of("payment_sequence", 1, "amount", 10));
    shop.post("/v1/payouts", "p", createPayout("bonus"));
  }

  private Map<String, ?> createPayout(String reference) {
    return createPayout(reference, 1);
  }

  private Map<String, ?> createPayout(String reference, long amount) {
    return Map.of("rows", List.of(new Payment(alice.getAddress(), amount, reference)));
  }

  /** Returns all events, once the credit {@code sequence} has one. */
  private List<JsonNode> waitForCredit(long sequence) {
    waitUntil(
        () -> shop.get("/v1/status").get("credit_cursor").asLong(), cursor -> cursor >= sequence);
    return listEventsAfter("0");
  }

  private List<JsonNode> listEventsAfter(String sequence) {
    return shop.get("/v1/events?after=" + sequence).get("events").valueStream().toList();
  }
}
