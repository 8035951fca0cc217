package io.nereid.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new process pays without a read if its clocks agree on the zone's time. */
class ReturningWalletTest {
  private final Simulation simulation = new Simulation(3);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2).withGateways(1));
  private final TestWallet alice = TestWallet.withHomeKey(cluster, 0).fund(100);
  private final TestWallet shop = TestWallet.withHomeKey(cluster, 1);

  @BeforeEach
  void payAndStop() {
    payShop("first");
    alice.getHost().crash();
    simulation.runFor(Duration.ofMinutes(2));
  }

  @Test
  void paysInOneRequest() {
    assertThat(restartAndPay()).containsExactly("/v1/transfers/batch");
  }

  @ParameterizedTest
  @ValueSource(ints = {-3_600, 5, 3_600})
  void readsTheTimeFirstAfterAStepOfTheWallClock(int seconds) {
    alice.getHost().stepClock(Duration.ofSeconds(seconds));

    assertReadsFirst(restartAndPay());
  }

  @Test
  void readsTheTimeFirstAfterAReboot() {
    alice.getHost().losePower();

    assertReadsFirst(restartAndPay());
    assertThat(alice.recordRequests(() -> payShop("third"))).hasSize(1);
  }

  @Test
  void repeatsNothingThatAnotherDeviceHasPaidMeanwhile() {
    assertThat(alice.restoreFromKey().pay(shop, 5, "second").status()).isEqualTo(Status.FINAL);

    alice.getHost().start();

    assertThat(alice.pay(shop, 5, "second").duplicate()).isTrue();
    assertThat(shop.getBalance()).isEqualTo(10);
  }

  @Test
  void readsFirstUntilItHasMadeTwoPaymentsInARow() {
    alice.restoreFromKey().pay(shop, 5, "other device");
    alice.getHost().start();
    payShop("after a conflict");

    alice.getHost().restart();
    assertReadsFirst(alice.recordRequests(() -> payShop("first in a row")));
    alice.getHost().restart();
    assertThat(alice.recordRequests(() -> payShop("second in a row"))).hasSize(1);
  }

  private static void assertReadsFirst(List<String> paths) {
    assertThat(paths.getFirst()).startsWith("/v1/channels/");
    assertThat(paths).containsOnlyOnce("/v1/transfers/batch");
  }

  private List<String> restartAndPay() {
    return alice.recordRequests(
        () -> {
          alice.getHost().start();
          payShop("second");
        });
  }

  private void payShop(String reference) {
    assertThat(alice.pay(shop, 5, reference).status()).isEqualTo(Status.FINAL);
  }
}
