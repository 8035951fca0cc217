package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static io.nereid.cli.MerchantServerIT.assertError;
import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.Payment;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.MerchantServer;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.Payouts;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.merchant.TemporaryPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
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
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@ParameterizedClass
@ValueSource(strings = {"sqlite", "postgresql"})
class MerchantAccountingIT {
  private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();
  private static final String ALL_DAYS = "from=1970-01-01&to=9999-12-31";
  private static LocalCluster cluster;
  private static TemporaryPostgres postgres;

  @Parameter String databaseType;
  @TempDir Path directory;
  private MerchantFixture shop;
  private Wallet alice;

  @BeforeAll
  static void startServers(@TempDir Path clusterDirectory) throws IOException {
    postgres = new TemporaryPostgres("");
    cluster =
        LocalCluster.start(
            clusterDirectory, ClusterOptions.ofZones(2).withBlockInterval(Duration.ofMillis(100)));
  }

  @AfterAll
  static void stopServers() throws IOException {
    cluster.close();
    postgres.close();
  }

  @BeforeEach
  void createShop() throws IOException {
    shop =
        new MerchantFixture(
            cluster,
            directory,
            databaseType.equals("sqlite")
                ? Database.toSqliteUrl(directory.resolve("shop.db"))
                : postgres.createDatabase("shop" + DATABASE_COUNT.incrementAndGet()));
    alice = shop.createPayer("alice");
  }

  @AfterEach
  void closeShop() {
    shop.close();
  }

  @Test
  void eachDaysListsAddUpToItsSummary() {
    shop.pay(alice, 1_000, "first");
    try (Wallet copy = Wallet.open(shop.copyWallet("copy"), shop.signer)) {
      copy.deposit(cluster.getTreasuryKey(), 50, "float");
      copy.pay(alice.getAddress(), 3, "without the server");
    }
    shop.startServer(shop.wallet, shop.database);
    refund("early", 1, 100);
    // A time zone in which a day ends here.
    Instant midnight =
        Instant.parse(listEntries("refunds", ALL_DAYS).getFirst().get("time").asString())
            .truncatedTo(ChronoUnit.SECONDS)
            .plusSeconds(1);
    waitUntil(Instant::now, now -> now.isAfter(midnight.plusSeconds(1)));
    int secondOfDay = midnight.atOffset(ZoneOffset.UTC).toLocalTime().toSecondOfDay();
    ZoneOffset offset =
        ZoneOffset.ofTotalSeconds(secondOfDay < 43_200 ? -secondOfDay : 86_400 - secondOfDay);
    IntStream.range(0, 5).forEach(index -> shop.pay(alice, 200 + index, "order " + index));
    shop.post("/v1/payouts", "wages", createPayout(alice.getAddress(), "wage ", 3));
    shop.waitForWebhooks("payout_completed", 1);
    refund("late", 3, 7);

    LocalDate today = midnight.atOffset(offset).toLocalDate();
    String timeZone = "time_zone=" + offset.getId().replace("+", "%2B");
    List<String> days = new ArrayList<>();
    for (LocalDate day : List.of(today.minusDays(1), today, today.plusDays(1))) {
      String query = "from=" + day + "&limit=2&" + timeZone;
      long credited = sumAmounts(listEntries("payments", query));
      long refunded = sumAmounts(listEntries("refunds", query));
      long paidOut = sumAmounts(listEntries("payouts", query));
      JsonNode summary = shop.get("/v1/summaries/" + day + "?" + timeZone);
      assertThat(credited)
          .isEqualTo(summary.get("received").asLong() + summary.get("deposited").asLong());
      assertThat(refunded + paidOut).isEqualTo(-summary.get("sent").asLong());
      days.add(credited + " " + refunded + " " + paidOut);
    }
    assertThat(days).containsExactly("1050 -100 -3", "1010 -7 -3", "0 0 0");
    assertThat(listEntries("payouts", ALL_DAYS))
        .map(entry -> joinFields(entry, "/reference", "/request_id", "/row_index"))
        .containsExactlyInAnyOrder(
            "without the server - -", "wage 0 wages 0", "wage 1 wages 1", "wage 2 wages 2");
    assertThat(listEntries("refunds", ALL_DAYS))
        .map(entry -> joinFields(entry, "/type", "/request_id", "/status"))
        .containsExactly("refund_sent early final", "refund_sent late final");
    // A cursor from before the range does not widen it.
    assertThat(sumAmounts(listEntries("payments", "from=" + today + "&" + timeZone, "1")))
        .isEqualTo(1_010);
  }

  @Test
  void refundIsFoundBehindMorePayoutsThanOneRequestScans() {
    shop.startServer(shop.wallet, shop.database);
    shop.pay(alice, 10_000, "order");
    for (String id : List.of("a", "b", "c")) {
      shop.post("/v1/payouts", id, createPayout(alice.getAddress(), id, 2_000));
    }
    shop.waitForWebhooks("payout_completed", 3);
    refund("last", 1, 5);

    JsonNode firstPage = shop.get("/v1/refunds?" + ALL_DAYS);
    assertThat(firstPage.get("entries")).isEmpty();
    assertThat(firstPage.has("next_after")).isTrue();
    assertThat(sumAmounts(listEntries("refunds", ALL_DAYS))).isEqualTo(-5);
    assertThat(listEntries("payouts", ALL_DAYS + "&limit=1000"))
        .hasSize(6_000)
        .map(entry -> entry.get("request_id").asString() + entry.get("row_index").asString())
        .doesNotHaveDuplicates();
  }

  @Test
  void badListParametersAreNamed() {
    shop.startServer(shop.wallet, shop.database);

    assertError(shop.get("/v1/payments"), "malformed", "from is ''");
    assertError(shop.get("/v1/refunds?from=01/02/2027"), "malformed", "from is '01/02/2027'");
    assertError(shop.get("/v1/payouts?from=2027-02-01&to=2027-01-31"), "malformed", "to is");
    assertError(shop.get("/v1/payments?from=2027-02-01&time_zone=Mars"), "malformed", "'Mars'");
    assertError(shop.get("/v1/payments?" + ALL_DAYS + "&limit=1001"), "malformed", "limit");
    assertThat(shop.get("/v1/payments?" + ALL_DAYS + "&after=99").get("entries")).isEmpty();
  }

  @Test
  void cancelledInvoiceIsNeitherPaidNorRefundedAutomatically() {
    shop.startServer(shop.wallet, shop.database, MerchantConfig.AutoRefund.values());
    shop.createInvoice("cancelled", 500);
    shop.createInvoice("paid", 300);
    shop.pay(alice, 300, "paid");
    shop.waitForWebhooks("invoice_paid", 1);

    JsonNode cancelled = cancelInvoice(" cancelled");
    shop.pay(alice, 500, "cancelled");

    assertThat(cancelled.get("status").asString()).isEqualTo("cancelled");
    assertThat(Instant.parse(cancelled.get("cancelled_at").asString())).isInThePast();
    assertThat(
            joinFields(
                shop.waitForWebhooks("payment_after_cancellation", 1).getFirst(),
                "/invoice/status",
                "/payment/amount",
                "/refund"))
        .isEqualTo("cancelled 500 -");
    assertThat(cancelInvoice("cancelled")).isEqualTo(cancelled);
    assertThat(shop.createInvoice("cancelled", 500)).isEqualTo(cancelled);
    assertError(cancelInvoice("paid"), "conflict", "payment_sequence 1");
    assertError(cancelInvoice("missing"), "not_found", "'missing'");
    shop.assertAllDelivered(2);
  }

  @Test
  void invoiceIsEitherCancelledOrPaidInARace() {
    shop.startServer(shop.wallet, shop.database);
    List<String> answers = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      String reference = "order " + index;
      shop.createInvoice(reference, 5);
      shop.pay(alice, 5, reference);
      answers.add(
          cancelInvoice(reference).has("code") ? "invoice_paid" : "payment_after_cancellation");
    }

    assertThat(
            waitUntil(() -> shop.get("/v1/events").get("events"), events -> events.size() == 40)
                .values())
        .map(event -> event.get("type").asString())
        .isEqualTo(answers);
  }

  @Test
  void cancelledPayoutToAZoneThatIsDownIsNeverPaid() {
    Wallet bob = shop.createPayer("bob", 1);
    shop.startServer(shop.wallet, shop.database);
    shop.pay(alice, 1_000, "order");
    shop.post("/v1/payouts", "done", createPayout(bob.getAddress(), "done ", 2));
    shop.waitForWebhooks("payout_completed", 1);
    NodeId.listReplicas(1).forEach(cluster::pause);
    try {
      alice.setTimeout(Duration.ofSeconds(1));
      waitUntil(
          () -> alice.pay(bob.getAddress(), 1, "probe " + System.nanoTime()),
          result -> result.reason() == AbandonReason.LINK_DOWN);
      shop.post("/v1/payouts", "wrong", createPayout(bob.getAddress(), "wrong ", 600));
      waitUntil(
          () -> shop.get("/v1/payouts/wrong/rows"),
          rows -> !rows.at("/rows/599/reason").isMissingNode());

      assertThat(
              joinFields(
                  shop.post("/v1/payouts/wrong/cancel?wait_millis=30000", null, null),
                  "/completed",
                  "/failed_count"))
          .isEqualTo("true 600");
    } finally {
      NodeId.listReplicas(1).forEach(cluster::resume);
    }

    assertThat(shop.get("/v1/payouts/wrong/rows").get("rows").values())
        .map(row -> joinFields(row, "/status", "/reason"))
        .containsOnly("failed cancelled");
    assertThat(joinFields(shop.post("/v1/payouts/done/cancel", null, null), "/final_count"))
        .isEqualTo("2");
    assertError(shop.post("/v1/payouts/missing/cancel", null, null), "not_found", "'missing'");
    // The references are free again.
    shop.post("/v1/payouts", "right", createPayout(bob.getAddress(), "wrong ", 5));
    shop.waitForWebhooks("payout_completed", 3);
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(993);
  }

  @Test
  void cancellationBeforeAnyRowHasFailedSurvivesARestoreOfTheDatabaseAndTheWallet() {
    MerchantServer first = shop.startServer(shop.wallet, shop.database);
    shop.pay(alice, 1_000, "order");
    shop.post("/v1/payouts", "warm-up", createPayout(alice.getAddress(), "warm-up ", 1));
    shop.waitForWebhooks("payout_completed", 1);
    // These rows wait as in a long queue, so the leader attempts none of them.
    shop.database.callInTransaction(
        sql -> {
          for (String id : List.of("cancelled", "owed")) {
            new Payouts(sql).insertPayout(id, Hash.ZERO, 1);
            OutgoingPayment row =
                OutgoingPayment.ofPayoutRow(id, 0, new Payment(alice.getAddress(), 100, id));
            new OutgoingPayments(sql).insertPayments(List.of(row), "admin", Instant.EPOCH);
          }
          return sql.update(
              "UPDATE outgoing_payments SET due_at = ? WHERE status = 'QUEUED'", Long.MAX_VALUE);
        });
    MerchantBackup backup = MerchantBackup.create(shop.database, databaseType.equals("postgresql"));
    assertThat(
            joinFields(
                shop.post("/v1/payouts/cancelled/cancel?wait_millis=0", null, null), "/completed"))
        .isEqualTo("false");
    first.close();

    backup.restore();
    shop.startServer(shop.copyWallet("new"), shop.database);

    shop.waitForWebhooks("payout_completed", 3);
    assertThat(joinFields(shop.get("/v1/payouts/cancelled/rows"), "/rows/0/status"))
        .isEqualTo("failed");
    assertThat(joinFields(shop.get("/v1/payouts/owed/rows"), "/rows/0/status")).isEqualTo("final");
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(899);
  }

  @Test
  void payoutThatIsCancelledMidwayReportsExactlyWhatItPaid() {
    shop.startServer(shop.wallet, shop.database);
    shop.pay(alice, 5_000, "order");
    shop.post("/v1/payouts", "p", createPayout(alice.getAddress(), "row ", 2_000));
    waitUntil(() -> shop.get("/v1/payouts/p").get("final_count").asLong(), count -> count > 0);

    shop.post("/v1/payouts/p/cancel", null, null);

    long finalCount =
        shop.waitForWebhooks("payout_completed", 1).getFirst().at("/payout/final_count").asLong();
    assertThat(shop.get("/v1/balance").get("balance").asLong()).isEqualTo(5_000 - finalCount);
    assertThat(listEntries("payouts", ALL_DAYS + "&limit=1000"))
        .map(entry -> entry.get("reference"))
        .containsExactlyInAnyOrderElementsOf(
            shop.get("/v1/payouts/p/rows")
                .get("rows")
                .valueStream()
                .filter(row -> row.get("status").asString().equals("final"))
                .map(row -> row.get("reference"))
                .toList());
  }

  private void refund(String id, long paymentSequence, long amount) {
    JsonNode refund =
        shop.post(
            "/v1/refunds?wait_millis=30000",
            id,
            Map.of("payment_sequence", paymentSequence, "amount", amount));
    assertThat(joinFields(refund, "/status")).isEqualTo("final");
  }

  private JsonNode cancelInvoice(String reference) {
    return shop.post("/v1/invoices/cancel", null, Map.of("reference", reference));
  }

  private List<JsonNode> listEntries(String list, String query) {
    return listEntries(list, query, "0");
  }

  private List<JsonNode> listEntries(String list, String query, String after) {
    JsonNode page = shop.get("/v1/" + list + "?" + query + "&after=" + after);
    assertThat(page.has("entries")).as("%s", page).isTrue();
    return Stream.concat(
            page.get("entries").valueStream(),
            page.has("next_after")
                ? listEntries(list, query, page.get("next_after").asString()).stream()
                : Stream.empty())
        .toList();
  }

  private static long sumAmounts(List<JsonNode> entries) {
    return entries.stream().mapToLong(entry -> entry.get("amount").asLong()).sum();
  }

  private static Map<String, ?> createPayout(Address recipient, String prefix, int rowCount) {
    return Map.of(
        "rows",
        IntStream.range(0, rowCount)
            .mapToObj(index -> new Payment(recipient, 1, prefix + index))
            .toList());
  }
}
