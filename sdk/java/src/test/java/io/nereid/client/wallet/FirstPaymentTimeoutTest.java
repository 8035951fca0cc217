package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search before a first payment holds once the zone has signed it, also after a timeout. */
class FirstPaymentTimeoutTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(3).withWatchtowers(9));
  private final TestWallet alice = new TestWallet(cluster, 0).fund(1_000);
  private final TestWallet shop = new TestWallet(cluster, 2).fund(100);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void signedTransferEndsTheDependenceOnOtherZones(boolean restarts) {
    timeOutFirstPaymentAndCrashZone(true, restarts);

    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
    assertThat(alice.pay(shop, 5, "tea").status()).isEqualTo(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(175);
  }

  /** A wallet of an earlier release, which reads no flag, may have paid in the silent zone. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unsignedPaymentIsNotRepeatedWithoutASearch(boolean restarts) {
    timeOutFirstPaymentAndCrashZone(false, restarts);

    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.NOT_SENT);
    assertThat(shop.getBalance()).isEqualTo(100);
  }

  private void timeOutFirstPaymentAndCrashZone(boolean reachesZone, boolean restarts) {
    CompletableFuture<PaymentResult> first =
        alice.getCore().pay(new Payment(shop.getAddress(), 70, "rent"), Duration.ofSeconds(3));
    simulation.runUntil(() -> !alice.getCore().listUnresolvedPayments().isEmpty(), TIMEOUT);
    if (reachesZone) {
      simulation.getNetwork().partitionOneWay(cluster.listReplicas(0), List.of(alice.getHost()));
    } else {
      simulation.getNetwork().partition(cluster.listReplicas(0), List.of(alice.getHost()));
    }
    assertThat(alice.join(first).status()).isEqualTo(Status.UNKNOWN);
    assertThat(shop.getBalance()).isEqualTo(reachesZone ? 170 : 100);
    // The heal delivers a blocked request, so its transfer must have expired.
    simulation.runFor(Duration.ofSeconds(20));
    cluster.listReplicas(1).forEach(Host::crash);
    cluster.listWatchtowers(1).forEach(Host::crash);
    if (restarts) {
      alice.getHost().restart();
    }
    simulation.getNetwork().heal();
  }
}
