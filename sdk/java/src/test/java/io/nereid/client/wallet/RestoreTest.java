package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lost store's last transfer can reach the zone after the wallet has been restored. */
class RestoreTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(5);
  private final Simulation simulation = cluster.getSimulation();
  private final TestWallet alice = new TestWallet(cluster, 0).fund(1_000);
  private final TestWallet shop = new TestWallet(cluster, 1);

  @Test
  void paymentInFlightIsNotAbandoned() {
    assertNotAbandonedWhileInFlight(this::restoreWallet);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-abandoned-then-paid-after-restore.md",
      withExceptions = AssertionError.class)
  void paymentInFlightIsNotAbandonedByAnEarlierCopyOfTheStore() {
    TestWallet copy = alice.restoreFromKey();
    copy.getBalance();
    assertNotAbandonedWhileInFlight(() -> copy);
  }

  private void assertNotAbandonedWhileInFlight(Supplier<TestWallet> replacement) {
    alice.pay(shop, 1, "first");
    Duration delay = Duration.ofSeconds(3);
    for (Host replica : cluster.listReplicas(0)) {
      simulation
          .getNetwork()
          .setConditions(
              alice.getHost(), replica, NetworkConditions.RELIABLE.withDelay(delay, delay));
    }
    alice.startPayment(shop, 70, "rent");
    simulation.runFor(Duration.ofMillis(100));
    alice.getHost().pause();
    TestWallet restored = replacement.get();

    Status firstStatus = restored.getPayment(shop, "rent").status();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(restored.getPayment(shop, "rent").status()).isEqualTo(Status.FINAL);
    assertThat(firstStatus).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void unpaidReferenceIsAbandonedAfterTheLongestLifetimeOrAPayment() {
    TestWallet waiting = restoreWallet();
    waiting.getHost().restart();
    assertThat(waiting.getPayment(shop, "rent").status()).isEqualTo(Status.UNKNOWN);
    simulation.runFor(Duration.ofSeconds(41));
    assertThat(waiting.getPayment(shop, "rent").status()).isEqualTo(Status.ABANDONED);

    TestWallet paying = restoreWallet();
    paying.pay(shop, 1, "first");
    assertThat(paying.getPayment(shop, "rent").status()).isEqualTo(Status.ABANDONED);
  }

  private TestWallet restoreWallet() {
    TestWallet restored = alice.restoreFromKey();
    restored.join(restored.getCore().restoreFromNetwork(TIMEOUT));
    return restored;
  }
}
