package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.wallet.Payment;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.store.Database;
import io.nereid.protocol.core.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MerchantDebitCapIT {
  private static final long BOND = 10_000;

  @Test
  void onlyARowAboveTheBondFails(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster =
            LocalCluster.start(
                directory.resolve("cluster"),
                ClusterOptions.ofZones(2)
                    .withBond(BOND)
                    .withBlockInterval(Duration.ofMillis(100)));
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
}
