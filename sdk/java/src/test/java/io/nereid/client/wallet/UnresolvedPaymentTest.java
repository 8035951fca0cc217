package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.Invoice;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What each status makes certain, when calls end without an answer. */
class UnresolvedPaymentTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);

  private final SimulatedCluster cluster = TestWallet.startCluster(5);
  private final Simulation simulation = cluster.getSimulation();
  private final TestWallet alice = new TestWallet(cluster, 0).fund(10_000);
  private final TestWallet shop = new TestWallet(cluster, 1);

  @Test
  void lookupNeverPays() {
    alice.getHost().restart();
    simulation.getNetwork().isolate(alice.getHost());
    assertThat(payBriefly("order").status()).isEqualTo(Status.NOT_SENT);
    assertThat(alice.getPayment(shop, "order").status()).isEqualTo(Status.UNKNOWN);
    assertThat(alice.getCore().listUnresolvedPayments()).isEmpty();

    simulation.getNetwork().heal();
    assertThat(alice.getPayment(shop, "order").status()).isEqualTo(Status.NOT_FOUND);
    assertThat(shop.getBalance()).isZero();
  }

  @Test
  void signedTransferThatReachedNoServerIsNeverSent() {
    alice.pay(shop, 1, "first");
    cluster.listReplicas(0).forEach(Host::crash);
    CompletableFuture<PaymentResult> started = alice.startPayment(shop, 500, "given up");
    simulation.runFor(Duration.ofMillis(500));

    cluster.listReplicas(0).forEach(Host::start);
    alice.getCore().abortPayment(new Payment.Key(shop.getAddress(), "given up"));

    assertThat(alice.join(started).status()).isEqualTo(Status.NOT_SENT);
    assertThat(alice.pay(shop, 7, "next").status()).isEqualTo(Status.FINAL);
    simulation.runFor(TIMEOUT);
    assertThat(shop.getBalance()).isEqualTo(8);
  }

  @Test
  void storedTransferIsNotSentAfterRestart() {
    alice.pay(shop, 1, "first");
    cluster.listReplicas(0).forEach(Host::crash);
    alice.startPayment(shop, 500, "given up");
    simulation.runFor(SHORT_TIMEOUT);
    alice.getHost().restart();
    cluster.listReplicas(0).forEach(Host::start);

    assertThat(listUnresolvedReferences()).containsExactly("given up");
    assertThat(alice.getPayment(shop, "given up").status()).isEqualTo(Status.UNKNOWN);
    assertThat(alice.pay(shop, 7, "next").status()).isEqualTo(Status.FINAL);
    assertThat(listUnresolvedReferences()).isEmpty();
    assertThat(alice.getPayment(shop, "given up").status()).isEqualTo(Status.NOT_FOUND);
    assertThat(shop.getBalance()).isEqualTo(8);
  }

  @Test
  void successorsOfASupersededTransferAreAbandonedBeforeTheirExpiry() {
    alice.pay(shop, 1, "first");
    alice.restoreFromKey().pay(shop, 2, "other device");
    simulation.getNetwork().partitionOneWay(cluster.listReplicas(0), List.of(alice.getHost()));
    alice.startPayments(shop, "superseded", 3);
    simulation.runFor(Duration.ofMillis(100));
    assertThat(alice.getPayment(shop, "other device").status()).isEqualTo(Status.FINAL);

    alice.getHost().restart();

    assertThat(listUnresolvedReferences()).isEmpty();
  }

  @Test
  void unknownPaymentIsAbandonedOnceItHasExpired() {
    alice.pay(shop, 1, "first");
    cluster.listReplicas(0).forEach(Host::pause);
    assertThat(payBriefly("lost").status()).isEqualTo(Status.UNKNOWN);
    alice.getHost().losePower();
    alice.getHost().start();
    simulation.runFor(Duration.ofSeconds(31));
    cluster.listReplicas(0).forEach(Host::resume);

    assertThat(listUnresolvedReferences()).containsExactly("lost");
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(alice.getPayment(shop, "lost").status()).isEqualTo(Status.NOT_FOUND);
    assertThat(listUnresolvedReferences()).isEmpty();
  }

  @Test
  void paymentWhoseResponseWasLostIsListedUntilItIsRead() {
    alice.pay(shop, 1, "first");
    simulation.getNetwork().partitionOneWay(cluster.listReplicas(0), List.of(alice.getHost()));
    assertThat(payBriefly("order").status()).isEqualTo(Status.UNKNOWN);
    alice.getHost().restart();
    assertThat(listUnresolvedReferences()).containsExactly("order");

    // The zone stays silent, so this answer comes from the watchtowers.
    assertThat(alice.getPayment(shop, "order").receipt()).isNotNull();
    assertThat(listUnresolvedReferences()).isEmpty();
    simulation.getNetwork().heal();
    assertThat(payBriefly("order").duplicate()).isTrue();
    assertThat(shop.getBalance()).isEqualTo(6);
  }

  @Test
  void shortTimeoutInThePipelineLosesNoOtherPayment() {
    alice.pay(shop, 1, "first");
    List<CompletableFuture<PaymentResult>> others =
        new ArrayList<>(alice.startPayments(shop, "a", 20));
    CompletableFuture<PaymentResult> brief =
        alice.getCore().pay(new Payment(shop.getAddress(), 1, "brief"), Duration.ofMillis(3));
    others.addAll(alice.startPayments(shop, "b", 20));

    assertThat(alice.joinAll(others))
        .allMatch(result -> result.status() == Status.FINAL && !result.duplicate());
    assertThat(brief.join().status()).isIn(Status.UNKNOWN, Status.NOT_SENT);
    boolean isPaid = alice.getPayment(shop, "brief").status() == Status.FINAL;
    assertThat(shop.getBalance()).isEqualTo(isPaid ? 42 : 41);
  }

  @Test
  void pendingPaymentIsListedUntilItIsFinal() {
    alice.pay(shop, 1, "first");
    cluster.listReplicas(1).forEach(Host::pause);
    assertThat(alice.pay(shop, 5, "order").status()).isEqualTo(Status.PENDING);
    alice.getHost().restart();
    assertThat(alice.getCore().listUnresolvedPayments())
        .extracting(PaymentResult::status)
        .containsExactly(Status.PENDING);

    cluster.listReplicas(1).forEach(Host::resume);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(alice.getPayment(shop, "order").status()).isEqualTo(Status.FINAL);
    assertThat(listUnresolvedReferences()).isEmpty();
  }

  @Test
  void invoiceThatAnotherDevicePaidIsNeverAbandoned() {
    TestWallet tablet = alice.restoreFromKey();
    tablet.pay(shop, 1, "first");
    Instant expiry =
        Instant.ofEpochMilli(shop.getHost().getLoop().currentTimeMillis()).plusSeconds(5);
    Invoice invoice = shop.getSigner().signInvoice(70, "order", "", expiry);
    alice.join(alice.getCore().payInvoice(invoice, TIMEOUT));
    alice.joinAll(alice.startPayments(shop, "later", 30));
    simulation.runFor(Duration.ofSeconds(10));

    simulation.getNetwork().isolate(tablet.getHost());
    assertThat(tablet.join(tablet.getCore().payInvoice(invoice, SHORT_TIMEOUT)).status())
        .isEqualTo(Status.NOT_SENT);
    simulation.getNetwork().heal();
    assertThat(tablet.join(tablet.getCore().payInvoice(invoice, TIMEOUT)).status())
        .isEqualTo(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(101);
  }

  private PaymentResult payBriefly(String reference) {
    return alice.join(
        alice.getCore().pay(new Payment(shop.getAddress(), 5, reference), SHORT_TIMEOUT));
  }

  private List<String> listUnresolvedReferences() {
    return alice.getCore().listUnresolvedPayments().stream()
        .map(result -> result.payment().reference())
        .toList();
  }
}
