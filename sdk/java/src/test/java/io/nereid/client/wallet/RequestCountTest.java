package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.core.Genesis;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests of a key with a home zone do not depend on the number of zones. */
class RequestCountTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 256})
  void boundsTheRequestsOfANewKey(int zoneCount) {
    Simulation simulation = new Simulation(3);
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            SimulatedCluster.Options.ofZones(zoneCount)
                .withGroupSize(Math.min(zoneCount, 16))
                .withBlockIntervalMillis(Genesis.DEFAULT_BLOCK_INTERVAL_MILLIS)
                .withGateways(1));
    TestWallet shop = TestWallet.withHomeKey(cluster, zoneCount - 1).fund(1_000);
    TestWallet shopper = TestWallet.withHomeKey(cluster, 0);
    shop.pay(shopper, 100, "top-up");
    TestWallet depositor = TestWallet.withHomeKey(cluster, 0);
    TestWallet restored = shopper.restoreFromKey();
    simulation.runFor(Duration.ofMillis(100));

    // It begins just after a block, and so waits longest.
    List<String> deposit = depositor.recordRequests(() -> depositor.fund(100));
    List<String> firstPayment = shopper.recordRequests(() -> payShop(shopper, shop, "first"));
    List<String> secondPayment = shopper.recordRequests(() -> payShop(shopper, shop, "second"));
    List<String> restore =
        restored.recordRequests(
            () -> restored.join(restored.getCore().restoreFromNetwork(TIMEOUT)));

    assertThat(deposit).hasSizeBetween(1, 15);
    assertThat(firstPayment).hasSizeBetween(1, 6);
    assertThat(secondPayment).hasSize(1);
    assertThat(restore).hasSizeBetween(1, 10);
    assertThat(restored.getCore().getStoredBalance().balance()).isEqualTo(90);
  }

  private static void payShop(TestWallet payer, TestWallet shop, String reference) {
    assertThat(payer.pay(shop, 5, reference).status()).isEqualTo(Status.FINAL);
  }
}
