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
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A payment is decided without a wait for the expiry of a transfer that may be in flight. */
class CancellationTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(4);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(3).withWatchtowers(9));
  private final TestWallet alice = TestWallet.withGeneratedKey(cluster, 0).fund(100);
  private final TestWallet shop = new TestWallet(cluster, 2);

  @Test
  @ExpectedToFail(
      value = "journal/bug-unknown-outlasts-progress-bound.md",
      withExceptions = AssertionError.class)
  void decidesATimedOutFirstPaymentBesideALostZone() {
    sendDelayedTransfer(alice, 70, "rent");
    cluster.listReplicas(1).forEach(Host::crash);
    cluster.listWatchtowers(1).forEach(Host::crash);

    assertThat(pay(alice, 70, "rent").status()).isEqualTo(Status.NOT_SENT);
    simulation.runFor(TIMEOUT);
    assertThat(shop.getBalance()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-unknown-outlasts-progress-bound.md",
      withExceptions = AssertionError.class)
  void decidesARestoredWalletsPaymentAboveItsBalance() {
    alice.pay(shop, 1, "first");
    sendDelayedTransfer(alice, 70, "rent");
    TestWallet restored = alice.restoreFromKey();
    restored.join(restored.getCore().restoreFromNetwork(TIMEOUT));

    assertThat(pay(restored, 700, "rent").reason()).isEqualTo(AbandonReason.INSUFFICIENT_FUNDS);
    simulation.runFor(TIMEOUT);
    assertThat(shop.getBalance()).isEqualTo(1);
  }

  /** Ends a call as unknown. Its transfer reaches the zone 10 s after it was sent. */
  private void sendDelayedTransfer(TestWallet payer, long amount, String reference) {
    Payment payment = new Payment(shop.getAddress(), amount, reference);
    var result = payer.getCore().pay(payment, TIMEOUT);
    simulation.runUntil(() -> !payer.getCore().listUnresolvedPayments().isEmpty(), TIMEOUT);
    setDelay(
        payer,
        NetworkConditions.RELIABLE.withDelay(Duration.ofSeconds(10), Duration.ofSeconds(10)));
    simulation.runFor(Duration.ofMillis(100));
    payer.getCore().abortPayment(payment.toKey());
    assertThat(payer.join(result).status()).isEqualTo(Status.UNKNOWN);
    setDelay(payer, NetworkConditions.RELIABLE);
  }

  private void setDelay(TestWallet payer, NetworkConditions conditions) {
    for (Host replica : cluster.listReplicas(0)) {
      simulation.getNetwork().setConditions(payer.getHost(), replica, conditions);
    }
  }

  private PaymentResult pay(TestWallet payer, long amount, String reference) {
    return payer.join(
        payer.getCore().pay(new Payment(shop.getAddress(), amount, reference), SHORT_TIMEOUT));
  }
}
