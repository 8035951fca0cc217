package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.HoldOptions;
import io.nereid.client.wallet.Payment;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.store.Database;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.grant.GrantEvidence;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class MerchantDebitCapIT {
  private static final long BOND = 10_000;

  @Test
  void onlyARowAboveTheBondFails(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster = startCluster(directory);
        MerchantFixture shop =
            new MerchantFixture(
                cluster, directory, Database.toSqliteUrl(directory.resolve("shop.db")))) {
      shop.pay(shop.createPayer("payer"), 5 * BOND, "funds");
      Address payee = shop.createPayer("payee", 1).getAddress();
      shop.startServer(shop.wallet, shop.database);

      // The last two fit the cap only one at a time.
      shop.post(
          "/v1/payouts",
          "p",
          Map.of(
              "rows",
              List.of(
                  new Payment(payee, BOND + 1, "above"),
                  new Payment(payee, BOND * 6 / 10, "first"),
                  new Payment(payee, BOND * 6 / 10, "second"))));

      waitUntil(() -> shop.get("/v1/payouts/p"), payout -> payout.get("completed").asBoolean());
      assertThat(shop.get("/v1/payouts/p/rows").get("rows").values())
          .map(row -> joinFields(row, "/status", "/reason"))
          .containsExactly("failed net_debit_cap", "final -", "final -");
    }
  }

  @Test
  void captureAboveTheBondFailsAndItsHoldIsVoided(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster = startCluster(directory);
        MerchantFixture shop =
            new MerchantFixture(
                cluster, directory, Database.toSqliteUrl(directory.resolve("shop.db")))) {
      Wallet payer = shop.createPayer("payer", 1);
      shop.startServer(shop.wallet, shop.database);
      GrantEvidence hold =
          payer.placeHold(
              new HoldOptions(shop.signer.address(), 2 * BOND, Duration.ofHours(1), "car"));
      shop.post(
          "/v1/holds", "car", Map.of("hold", hold, "amount", 2 * BOND, "valid_for_seconds", 1));

      JsonNode capture =
          shop.post("/v1/holds/car/captures?wait_millis=10000", "all", Map.of("amount", BOND + 1));
      shop.post("/v1/holds/car/void?wait_millis=0", null, null);

      assertThat(joinFields(capture, "/status", "/reason")).isEqualTo("failed net_debit_cap");
      assertThat(joinFields(shop.waitForWebhooks("hold_ended", 1).getFirst(), "/hold/status"))
          .isEqualTo("voided");
      assertThat(payer.listGrants().grants()).isEmpty();
    }
  }

  private static LocalCluster startCluster(Path directory) throws IOException {
    return LocalCluster.start(
        directory.resolve("cluster"),
        ClusterOptions.ofZones(2).withBond(BOND).withBlockInterval(Duration.ofMillis(100)));
  }
}
