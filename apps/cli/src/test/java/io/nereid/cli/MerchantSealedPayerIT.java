package io.nereid.cli;

import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.HoldOptions;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.store.Database;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A merchant server's holds while a payer's zone is silent, and once it is sealed. */
@Timeout(300)
class MerchantSealedPayerIT {
  @Test
  void silentZoneDelaysNoOtherCaptureAndItsSealEndsItsHolds(@TempDir Path directory)
      throws IOException {
    ClusterOptions options =
        ClusterOptions.ofZones(2)
            .withBlockInterval(Duration.ofMillis(200))
            .withChallengeWindow(100);
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), options);
        MerchantFixture shop =
            new MerchantFixture(
                cluster, directory, Database.toSqliteUrl(directory.resolve("shop.db")))) {
      shop.startServer(shop.wallet, shop.database);
      Wallet remote = shop.createPayer("remote", 1);
      authorize(shop, remote, "remote");
      authorize(shop, shop.createPayer("local"), "local");
      capture(shop, "remote", "night", 30_000);
      shop.waitForWebhooks("charge_paid", 1);
      NodeId.listReplicas(1).forEach(cluster::kill);

      assertThat(capture(shop, "remote", "bar", 0)).isEqualTo("queued");
      assertThat(capture(shop, "local", "night", 30_000)).isEqualTo("final");
      assertThat(joinFields(shop.get("/v1/holds/remote"), "/status", "/charges/0/status"))
          .isEqualTo("active queued");

      remote.exit();

      assertThat(
              joinFields(
                  shop.waitForWebhooks("hold_ended", 1).getFirst(),
                  "/hold/id",
                  "/hold/status",
                  "/hold/captured_amount"))
          .isEqualTo("remote zone_sealed 10");
      assertThat(
              joinFields(
                  shop.waitForWebhooks("charge_failed", 1).getFirst(),
                  "/charge/name",
                  "/charge/reason"))
          .isEqualTo("bar zone_sealed");
    }
  }

  private static void authorize(MerchantFixture shop, Wallet payer, String id) {
    GrantEvidence hold =
        payer.placeHold(new HoldOptions(shop.signer.address(), 100, Duration.ofHours(1), id));
    shop.post("/v1/holds", id, Map.of("hold", hold, "amount", 100, "valid_for_seconds", 600));
  }

  /** Returns the capture's status. */
  private static String capture(MerchantFixture shop, String id, String key, int waitMillis) {
    return joinFields(
        shop.post(
            "/v1/holds/" + id + "/captures?wait_millis=" + waitMillis, key, Map.of("amount", 10)),
        "/status");
  }
}
