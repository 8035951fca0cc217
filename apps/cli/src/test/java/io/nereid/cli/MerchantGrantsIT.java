package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Wallet;
import io.nereid.client.rpc.Chain;
import io.nereid.client.wallet.HoldOptions;
import io.nereid.client.wallet.MandateOptions;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.MerchantServer;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.StoreException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.Limits;
import io.nereid.testkit.merchant.TemporaryPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Subscriptions and holds at a merchant server, for a shopper in another zone. */
@ParameterizedClass
@ValueSource(strings = {"sqlite", "postgresql"})
@Timeout(300)
class MerchantGrantsIT {
  private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();
  private static final Duration LIFETIME = Duration.ofHours(1);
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
            clusterDirectory,
            ClusterOptions.ofZones(2)
                .withBlockInterval(Duration.ofMillis(100))
                .withChallengeWindow(2_000));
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
            ? Database.toSqliteUrl(directory.resolve("shop.db"))
            : postgres.createDatabase("shop" + DATABASE_COUNT.incrementAndGet());
    shop = new MerchantFixture(cluster, directory, databaseUrl);
    alice = shop.createPayer("alice", 1);
  }

  @AfterEach
  void closeShop() {
    shop.close();
  }

  @Test
  void holdIsCapturedInPartsAndVoided() {
    shop.startServer(shop.wallet, shop.database);
    JsonNode hold = authorize("ride", placeHold("ride", LIFETIME), 10_000);
    assertThat(joinFields(hold, "/status")).isEqualTo("active");

    JsonNode fare = capture("ride", "fare", 5_000);
    assertThat(capture("ride", "fare", 5_000).get("transfer_id"))
        .isNotNull()
        .isEqualTo(fare.get("transfer_id"));
    assertThat(joinFields(capture("ride", "fare", 5_001), "/code")).isEqualTo("conflict");
    assertThat(joinFields(capture("ride", "more", 5_001), "/message")).contains("has 5000 left");
    shop.post("/v1/holds/ride/captures?wait_millis=0", "tip", Map.of("amount", 1_250));
    shop.post("/v1/holds/ride/void?wait_millis=0", null, null);

    assertThat(describeEnd("hold")).isEqualTo("voided 6250");
    assertThat(shop.waitForWebhooks("charge_paid", 2))
        .map(event -> joinFields(event, "/charge/id", "/charge/name", "/payment/amount"))
        .containsExactlyInAnyOrder("ride fare 5000", "ride tip 1250");
    assertThat(joinFields(capture("ride", "late", 1), "/message")).contains("status is voided");
    assertThat(alice.listGrants().grants()).isEmpty();
    assertThat(shop.get("/v1/payments?from=1970-01-01&to=9999-12-31").get("entries").values())
        .map(entry -> entry.get("grant_id"))
        .containsExactly(hold.get("grant_id"), hold.get("grant_id"));
    shop.post("/v1/refunds", "goodwill", Map.of("payment_sequence", 1, "amount", 100));
    shop.waitForWebhooks("refund_final", 1);
    assertThat(alice.getBalance().balance()).isEqualTo(100_000 - 6_150);
    shop.assertAllDelivered(4);
  }

  @Test
  void eachEndOfAHoldHasItsEvent() {
    shop.startServer(shop.wallet, shop.database);
    authorize("full", placeHold("full", LIFETIME), 10_000);
    authorize("long", placeHold("long", LIFETIME), 10_000);
    authorize("short", placeHold("short", Duration.ofSeconds(8)), 10_000);
    capture("full", "all", 10_000);
    shop.waitForWebhooks("hold_ended", 2);

    alice.exit();

    assertThat(shop.waitForWebhooks("hold_ended", 3))
        .map(event -> joinFields(event, "/hold/id", "/hold/status"))
        .containsExactlyInAnyOrder("full captured", "short expired", "long exited");
  }

  @Test
  void rejectsGrantsThatDoNotFitTheOrder() {
    shop.startServer(shop.wallet, shop.database);
    GrantEvidence hold = placeHold("ride", LIFETIME);
    GrantEvidence mandate = createMandate("news", Duration.ofDays(1));
    Address other = shop.createPayer("other").getAddress();
    GrantEvidence othersGrant =
        alice.placeHold(
            new HoldOptions(other, shop.signer.address().key(), 10_000, LIFETIME, "ride"));
    alice.endMandate(mandate.grants().terms());

    Map.of(
            "label is 'ride'", authorize("another", hold, 10_000),
            "period_limit is '10000'", authorize("ride", hold, 10_001),
            "recipient is", authorize("ride", othersGrant, 10_000),
            "evidence is invalid",
                authorize("ride", new GrantEvidence(hold.grants(), mandate.inclusion()), 10_000),
            "expires_at is",
                shop.post(
                    "/v1/holds",
                    "ride",
                    Map.of("hold", hold, "amount", 10_000, "valid_for_seconds", 7_200)),
            "period_millis is", subscribe("news", mandate, 500, Duration.ofHours(1)),
            "amount is 501", subscribe("news", mandate, 501, Duration.ofDays(1)),
            "state is ended", subscribe("news", mandate, 500, Duration.ofDays(1)),
            "no hold 'ride'", capture("ride", "fare", 1))
        .forEach((message, answer) -> assertThat(joinFields(answer, "/message")).contains(message));
    assertThat(shop.database.<Long>call(sql -> sql.queryLong("SELECT COUNT(*) FROM grants")))
        .isZero();
  }

  @Test
  void voidsOnlyTheRejectedHoldsThatTheirOrdersCanNeverHaveAccepted() {
    shop.startServer(shop.wallet, shop.database);
    GrantEvidence accepted = placeHold("accepted", LIFETIME);
    GrantEvidence late = placeHold("late", LIFETIME);
    authorize("accepted", accepted, 10_000);
    authorize("reused", placeHold("reused", LIFETIME), 10_000);
    capture("reused", "all", 10_000);

    assertThat(
            List.of(
                authorize("small", placeHold("small", LIFETIME), 10_001),
                authorize("short", placeHold("short", LIFETIME), 10_000, 7_200),
                authorize("reused", placeHold("reused", LIFETIME), 10_000)))
        .allMatch(answer -> joinFields(answer, "/message").endsWith("The hold is voided"));
    assertThat(
            List.of(
                authorize("accepted", accepted, 10_001),
                authorize("another", late, 10_001),
                authorize("late", late, 10_000, LIFETIME.toSeconds() + 5)))
        .allMatch(answer -> answer.has("code"));

    assertThat(alice.listGrants().grants())
        .map(grant -> grant.terms().label())
        .containsExactly("accepted", "late");
  }

  @Test
  void failedChargeIsRetriedAndACancellationEndsTheMandate() {
    shop.startServer(shop.wallet, shop.database);
    Wallet bank = shop.createPayer("bank");
    GrantEvidence mandate = createMandate("news", Duration.ofDays(1));
    alice.pay(bank.getAddress(), 100_000, "savings");

    subscribe("news", mandate, 500, Duration.ofDays(1));

    JsonNode failure = shop.waitForWebhooks("charge_failed", 1).getFirst();
    assertThat(joinFields(failure, "/charge/name", "/charge/reason"))
        .isEqualTo("0 insufficient_funds");
    bank.pay(alice.getAddress(), 5_000, "loan");
    shop.post("/v1/subscriptions/news/retry", null, null);
    shop.waitForWebhooks("charge_paid", 1);
    shop.post("/v1/subscriptions/news/retry", null, null);
    assertThat(joinFields(subscribe("news", mandate, 499, Duration.ofDays(1)), "/code"))
        .isEqualTo("conflict");
    shop.post("/v1/subscriptions/news/cancel", null, null);
    assertThat(describeEnd("subscription")).startsWith("cancelled");
    assertThat(alice.listGrants().grants()).isEmpty();
    assertThat(alice.getBalance().balance()).isEqualTo(4_500);
  }

  @Test
  void payersOwnPaymentWithAChargesReferenceIsNoCharge() {
    shop.startServer(shop.wallet, shop.database);
    authorize("ride", placeHold("ride", LIFETIME), 10_000);
    String reference = joinFields(capture("ride", "fare", 5_000), "/reference");

    shop.pay(shop.createPayer("mallory"), 1, reference);

    shop.waitForWebhooks("payment_unmatched", 1);
    shop.waitForWebhooks("charge_paid", 1);
  }

  @Test
  void chargesOnceAPeriodAcrossFailedCommitsANewWalletAndARestore() {
    Duration period = Duration.ofSeconds(2);
    GrantEvidence mandate = createMandate("news", period);
    Random random = new Random(1);
    AtomicBoolean isFailing = new AtomicBoolean();
    // The observer runs before and after each commit, and a failed commit ends the leader's term.
    Database unreliable =
        shop.closeLater(
            new Database(
                databaseUrl,
                () -> {
                  if (isFailing.get() && random.nextInt(12) == 0) {
                    throw new StoreException(new SQLException("injected"));
                  }
                }));
    MerchantServer first = shop.startServer(shop.wallet, unreliable);
    subscribe("news", mandate, 500, period);
    MerchantBackup backup = MerchantBackup.create(shop.database, databaseType.equals("postgresql"));
    isFailing.set(true);
    waitUntil(() -> listCharges().size(), count -> count >= 4);
    first.close();
    backup.restore();
    shop.startServer(shop.copyWallet("new"), shop.database);
    int priorCount = listCharges().size();
    waitUntil(() -> listCharges().size(), count -> count >= priorCount + 2);

    alice.endMandate(mandate.grants().terms());

    assertThat(describeEnd("subscription")).startsWith("ended");
    List<StateRecord> debits = listCharges();
    assertThat(debits)
        .map(debit -> debit.terms().reference().split("/")[1])
        .doesNotHaveDuplicates();
    assertThat(alice.getBalance().balance()).isEqualTo(100_000 - 500L * debits.size());
    waitUntil(
        () ->
            shop.get("/v1/events?limit=1000")
                .get("events")
                .valueStream()
                .filter(event -> joinFields(event, "/type").equals("charge_paid"))
                .count(),
        count -> count == debits.size());
  }

  @Test
  void capturesSinceTheBackupAreReportedAfterARestore() {
    MerchantServer first = shop.startServer(shop.wallet, shop.database);
    authorize("ride", placeHold("ride", LIFETIME), 10_000);
    MerchantBackup backup = MerchantBackup.create(shop.database, databaseType.equals("postgresql"));
    // These credits precede the capture's, so the next server reads that after the hold's status.
    for (int i = 0; i < 200; i++) {
      shop.pay(alice, 1, "tea-" + i);
    }
    JsonNode fare = capture("ride", "fare", 10_000);
    shop.waitForWebhooks("hold_ended", 1);
    first.close();

    backup.restore();
    shop.startServer(shop.wallet, shop.database);

    List<String> ends =
        waitUntil(
            () ->
                shop.get("/v1/events?limit=1000")
                    .get("events")
                    .valueStream()
                    .filter(event -> joinFields(event, "/type").equals("hold_ended"))
                    .map(event -> joinFields(event, "/hold/status", "/hold/captured_amount"))
                    .toList(),
            events -> !events.isEmpty());
    assertThat(ends).containsExactly("captured 10000");
    assertThat(joinFields(capture("ride", "fare", 10_000), "/status", "/transfer_id"))
        .isEqualTo("final " + joinFields(fare, "/transfer_id"));
  }

  private List<StateRecord> listCharges() {
    return alice.getViewer().readPage(Chain.STATES, 1, 1_000).records();
  }

  private String describeEnd(String kind) {
    JsonNode grant = shop.waitForWebhooks(kind + "_ended", 1).getFirst().get(kind);
    return grant.get("status").asString() + " " + grant.path("captured_amount").asString("");
  }

  private GrantEvidence placeHold(String label, Duration lifetime) {
    return alice.placeHold(new HoldOptions(shop.signer.address(), 10_000, lifetime, label));
  }

  /** Its period's limit allows several charges, so that only the server keeps them to one. */
  private GrantEvidence createMandate(String label, Duration period) {
    return alice.createMandate(
        new MandateOptions(
            shop.signer.address(), new Limits(500, 5_000, period.toMillis()), LIFETIME, label));
  }

  private JsonNode authorize(String id, GrantEvidence hold, long amount) {
    return authorize(id, hold, amount, 1);
  }

  private JsonNode authorize(String id, GrantEvidence hold, long amount, long validForSeconds) {
    return shop.post(
        "/v1/holds",
        id,
        Map.of("hold", hold, "amount", amount, "valid_for_seconds", validForSeconds));
  }

  private JsonNode capture(String id, String key, long amount) {
    return shop.post(
        "/v1/holds/" + id + "/captures?wait_millis=30000", key, Map.of("amount", amount));
  }

  private JsonNode subscribe(String id, GrantEvidence mandate, long amount, Duration period) {
    return shop.post(
        "/v1/subscriptions",
        id,
        Map.of("mandate", mandate, "amount", amount, "period_seconds", period.toSeconds()));
  }
}
