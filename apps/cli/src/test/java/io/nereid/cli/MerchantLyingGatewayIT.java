package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.wallet.HoldOptions;
import io.nereid.client.wallet.MandateOptions;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.store.Database;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A gateway that reports live grants as ended only delays a merchant server. */
@Timeout(300)
class MerchantLyingGatewayIT {
  private static final Duration LIFETIME = Duration.ofHours(1);
  private static LocalCluster cluster;

  private MerchantFixture shop;
  private ForgingGateway gateway;
  private Wallet alice;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        LocalCluster.start(directory, ClusterOptions.ofZones(1).withGateways(1).withTls(false));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startShop(@TempDir Path directory) throws IOException {
    shop =
        new MerchantFixture(cluster, directory, Database.toSqliteUrl(directory.resolve("shop.db")));
    gateway = shop.closeLater(new ForgingGateway(cluster.getClientConfig()));
    alice = shop.createPayer("alice");
    shop.startServer(
        WalletDirectory.create(
            directory.resolve("proxied"), gateway.createClientConfig(), shop.wallet.readKeyFile()),
        shop.database);
  }

  @AfterEach
  void closeShop() {
    shop.close();
  }

  @Test
  void forgedEndNeitherRejectsNorEndsAHold() {
    GrantEvidence hold =
        alice.placeHold(new HoldOptions(shop.signer.address(), 10_000, LIFETIME, "ride"));
    Map<String, Object> order = Map.of("hold", hold, "amount", 10_000, "valid_for_seconds", 1);
    gateway.forgesStatuses = true;
    assertThat(shop.sendRequest(shop.adminKey, "POST", "/v1/holds", "ride", order).statusCode())
        .isEqualTo(503);
    gateway.forgesStatuses = false;
    shop.post("/v1/holds", "ride", order);

    gateway.forgesErrors = true;
    gateway.forgesStatuses = true;
    shop.post("/v1/holds/ride/captures?wait_millis=0", "fare", Map.of("amount", 5_000));

    assertOnlyDelayed("/v1/holds/ride");
  }

  @Test
  void forgedEndDoesNotEndASubscription() {
    Duration period = Duration.ofDays(1);
    Limits limits = new Limits(500, 500, period.toMillis());
    GrantEvidence mandate =
        alice.createMandate(new MandateOptions(shop.signer.address(), limits, LIFETIME, "news"));

    gateway.forgesErrors = true;
    shop.post(
        "/v1/subscriptions",
        "news",
        Map.of("mandate", mandate, "amount", 500, "period_seconds", period.toSeconds()));
    gateway.forgesStatuses = true;

    assertOnlyDelayed("/v1/subscriptions/news");
  }

  /** Checks that the grant outlasts the forged answers, and that its queued charge is then paid. */
  private void assertOnlyDelayed(String grantPath) {
    // An attempt ends with a status, and the server stores its outcome before the next one's draw.
    waitForNextAnswer(gateway.forgedStatusCount, grantPath);
    waitForNextAnswer(gateway.forgedErrorCount, grantPath);
    gateway.forgesErrors = false;
    gateway.forgesStatuses = false;

    shop.waitForWebhooks("charge_paid", 1);
    shop.assertAllDelivered(1);
    assertActive(grantPath);
  }

  private void waitForNextAnswer(AtomicInteger answerCount, String grantPath) {
    int priorCount = answerCount.get();
    waitUntil(
        () -> {
          assertActive(grantPath);
          return answerCount.get();
        },
        count -> count > priorCount);
  }

  private void assertActive(String grantPath) {
    assertThat(joinFields(shop.get(grantPath), "/status")).isEqualTo("active");
  }
}
