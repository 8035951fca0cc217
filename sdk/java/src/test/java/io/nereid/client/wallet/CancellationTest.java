package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.core.Hash;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A payment is decided without a wait for the expiry of a transfer that may be in flight. */
class CancellationTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(4);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(3).withWatchtowers(9));
  private final TestWallet alice = TestWallet.withGeneratedKey(cluster, 0).fund(100);
  private final TestWallet shop = new TestWallet(cluster, 2);

  @Test
  void decidesATimedOutFirstPaymentBesideALostZone() {
    sendDelayedTransfer(alice, 70, "rent");
    cluster.listReplicas(1).forEach(Host::crash);
    cluster.listWatchtowers(1).forEach(Host::crash);

    assertThat(pay(alice, 70, "rent").status()).isEqualTo(Status.NOT_SENT);
    simulation.runFor(TIMEOUT);
    assertThat(shop.getBalance()).isZero();
  }

  @Test
  void decidesARestoredWalletsPaymentAboveItsBalance() {
    alice.pay(shop, 1, "first");
    sendDelayedTransfer(alice, 70, "rent");

    assertThat(pay(restoreWallet(), 700, "rent").reason())
        .isEqualTo(AbandonReason.INSUFFICIENT_FUNDS);
    simulation.runFor(TIMEOUT);
    assertThat(shop.getBalance()).isEqualTo(1);
  }

  @Test
  void cancellationOutlivesTheZonesProcesses() {
    alice.pay(shop, 1, "first");
    Hash cancelledId = sendDelayedTransfer(alice, 70, "rent");
    assertThat(pay(restoreWallet(), 700, "rent").status()).isEqualTo(Status.ABANDONED);

    cluster.listReplicas(0).forEach(Host::losePower);
    cluster.listReplicas(0).forEach(Host::start);
    cluster.waitForLeader(0);
    // The repeat sends the cancelled transfer again, and then signs a new one.
    PaymentResult repeat = pay(alice, 70, "rent");
    assertThat(repeat.status()).isEqualTo(Status.FINAL);
    assertThat(repeat.transferId()).isNotEqualTo(cancelledId);
    simulation.runFor(TIMEOUT);
    assertThat(shop.getBalance()).isEqualTo(71);
  }

  @Test
  void bothCopiesPayAtOnceAfterACancellation() {
    alice.pay(shop, 1, "first");
    TestWallet restored = restoreWallet();
    assertThat(pay(restored, 700, "car").status()).isEqualTo(Status.ABANDONED);
    Duration start = simulation.getElapsedTime();

    assertThat(pay(alice, 5, "tea").status()).isEqualTo(Status.FINAL);
    assertThat(pay(restored, 5, "cake").status()).isEqualTo(Status.FINAL);
    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void lookupDecidesATransferWithin30SecondsOfItsSignatureAfterACancellation() {
    alice.pay(shop, 1, "first");
    TestWallet restored = restoreWallet();
    assertThat(pay(restored, 700, "car").status()).isEqualTo(Status.ABANDONED);
    sendDelayedTransfer(restored, 70, "rent", Duration.ofSeconds(60));

    simulation.runFor(Duration.ofSeconds(31));
    assertThat(restored.getPayment(shop, "rent").status()).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void lookupDecidesATransferWithin30SecondsOfItsSignature() {
    alice.pay(shop, 1, "first");
    sendDelayedTransfer(alice, 70, "rent", Duration.ofSeconds(60));

    simulation.runFor(Duration.ofSeconds(31));
    assertThat(alice.getPayment(shop, "rent").status()).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void lookupCancelsNoTransferThatIsStillValid() {
    alice.pay(shop, 1, "first");
    sendDelayedTransfer(alice, 70, "rent", Duration.ofSeconds(19));

    simulation.runFor(Duration.ofSeconds(18));
    assertThat(alice.getPayment(shop, "rent").status()).isEqualTo(Status.UNKNOWN);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(alice.getPayment(shop, "rent").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void paysAnInvoiceThatExpiresBeforeACancellationDoes() {
    alice.pay(shop, 1, "first");
    TestWallet restored = restoreWallet();
    assertThat(pay(restored, 700, "car").status()).isEqualTo(Status.ABANDONED);
    long expiry = shop.getHost().getLoop().currentTimeMillis() + 5_000;
    Invoice.Terms terms =
        new Invoice.Terms(
            shop.getNetwork().getNetworkId(), shop.getAddress(), 5, "tea", expiry, "");

    var result =
        restored.getCore().payInvoice(Invoice.sign(terms, shop.getSigner().key()), TIMEOUT);

    assertThat(restored.join(result).status()).isEqualTo(Status.FINAL);
  }

  @Test
  void keepsACallersMaxExpiryThatACancellationCovers() {
    alice.pay(shop, 1, "first");
    TestWallet restored = restoreWallet();
    assertThat(pay(restored, 700, "car").status()).isEqualTo(Status.ABANDONED);
    Supplier<PaymentResult> payWithinTenSeconds =
        () ->
            restored.join(
                restored
                    .getCore()
                    .pay(
                        restored
                            .getCore()
                            .validatePayment(new Payment(shop.getAddress(), 5, "tea")),
                        new TransferOptions(
                            shop.getHost().getLoop().currentTimeMillis() + 10_000, null),
                        TIMEOUT));

    assertThat(payWithinTenSeconds.get().reason()).isEqualTo(AbandonReason.EXPIRED);
    simulation.runFor(Duration.ofSeconds(21));
    assertThat(shop.getBalance()).isEqualTo(1);

    assertThat(payWithinTenSeconds.get().status()).isEqualTo(Status.FINAL);
  }

  private TestWallet restoreWallet() {
    TestWallet restored = alice.restoreFromKey();
    restored.join(restored.getCore().restoreFromNetwork(TIMEOUT));
    return restored;
  }

  /** Ends a call as unknown. Its transfer reaches the zone 10 s after it was sent. */
  private Hash sendDelayedTransfer(TestWallet payer, long amount, String reference) {
    return sendDelayedTransfer(payer, amount, reference, Duration.ofSeconds(10));
  }

  private Hash sendDelayedTransfer(
      TestWallet payer, long amount, String reference, Duration delay) {
    Payment payment = new Payment(shop.getAddress(), amount, reference);
    var result = payer.getCore().pay(payment, TIMEOUT);
    simulation.runUntil(() -> !payer.getCore().listUnresolvedPayments().isEmpty(), TIMEOUT);
    setDelay(payer, NetworkConditions.RELIABLE.withDelay(delay, delay));
    simulation.runFor(Duration.ofMillis(100));
    payer.getCore().abortPayment(payment.toKey());
    assertThat(payer.join(result).status()).isEqualTo(Status.UNKNOWN);
    setDelay(payer, NetworkConditions.RELIABLE);
    return Objects.requireNonNull(result.join().transferId());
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
