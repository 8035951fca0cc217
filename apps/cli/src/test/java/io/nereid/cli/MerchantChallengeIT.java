package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Connection;
import io.nereid.client.Wallet;
import io.nereid.client.wallet.HoldOptions;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.MerchantServer;
import io.nereid.merchant.store.Database;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An offline payer's exit omits the draws. The payee's watchtowers file them, unless they are lost
 * with the payer's zone, and then only the merchant server can.
 */
@Timeout(400)
class MerchantChallengeIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void exitOfAnOfflinePayerIsNotPaidItsCaptures(int payerZone, @TempDir Path directory)
      throws IOException {
    try (LocalCluster cluster =
            LocalCluster.start(
                directory.resolve("cluster"),
                ClusterOptions.ofZones(2)
                    .withWatchtowers(6)
                    .withBlockInterval(Duration.ofMillis(100))
                    .withChallengeWindow(100)
                    .withFallbackWindow(100));
        MerchantFixture shop =
            new MerchantFixture(
                cluster, directory, Database.toSqliteUrl(directory.resolve("shop.db")))) {
      Connection connection = shop.closeLater(shop.wallet.connect());
      MerchantServer first = shop.startServer(shop.wallet, shop.database);
      Wallet payer = shop.createPayer("payer", payerZone);
      // An overpayment would come from this deposit.
      shop.createPayer("neighbour", payerZone);
      GrantEvidence hold =
          payer.placeHold(
              new HoldOptions(shop.signer.address(), 30_000, Duration.ofHours(1), "ride"));
      shop.post(
          "/v1/holds", "ride", Map.of("hold", hold, "amount", 30_000, "valid_for_seconds", 600));
      shop.post("/v1/holds/ride/captures", "fare", Map.of("amount", 30_000));
      shop.waitForWebhooks("charge_paid", 1);
      first.close();
      waitUntil(
          () -> connection.await(() -> connection.getNetwork().getLedger().getHead(TIMEOUT)),
          head -> head.getZone(0).slice().signum() > 0);
      NodeId.listReplicas(payerZone).forEach(cluster::kill);
      cluster.getClientConfig().topology().getWatchtowers(payerZone).forEach(cluster::kill);
      shop.startServer(shop.wallet, shop.database);

      payer.setTimeout(Duration.ofSeconds(20));
      payer.exit();

      assertThat(waitUntil(payer::getLedgerBalance, balance -> balance > 0)).isEqualTo(70_000);
    }
  }
}
