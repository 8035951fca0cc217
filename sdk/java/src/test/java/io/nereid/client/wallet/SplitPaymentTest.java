package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.SplitReceipt;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A wallet's payment of an invoice whose parts go to three zones. */
class SplitPaymentTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(4);

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new Simulation(1), SimulatedCluster.Options.ofZones(3).withChallengeWindow(40));
  private final Simulation simulation = cluster.getSimulation();
  private final TestWallet alice = TestWallet.withHomeKey(cluster, 0).fund(1_000);
  private final TestWallet seller = TestWallet.withHomeKey(cluster, 0);
  private final TestWallet platform = TestWallet.withHomeKey(cluster, 1).fund(1);
  private final TestWallet operator = TestWallet.withHomeKey(cluster, 2).fund(1);
  private final Invoice invoice = signInvoice(100, 7);

  @Test
  void paysEveryPartOnceAndProvesItWithOneReceipt() {
    PaymentResult result = pay(alice, invoice);

    assertThat(result.status()).isEqualTo(Status.FINAL);
    SplitReceipt proof = result.toSplitReceipt().orElseThrow();
    alice.getNetwork().getVerifier().getCurrent().verifySplitReceipt(proof);
    assertThat(proof.split()).isEqualTo(invoice.terms().toSplit());
    for (TestWallet wallet : List.of(alice, alice.restoreFromKey())) {
      PaymentResult repeat = pay(wallet, invoice);
      assertThat(repeat.duplicate()).isTrue();
      assertThat(repeat.toSplitReceipt()).contains(proof);
    }
    assertThat(alice.restoreFromKey().getPayment(seller, "order").split()).isEqualTo(proof.split());
    assertThat(listBalances()).containsExactly(900L, 90L, 8L, 4L);
  }

  @Test
  void paysNobodyFromABalanceThatCoversOnlyTheSeller() {
    alice.pay(seller, 905, "earlier");

    assertThat(pay(alice, invoice).reason()).isEqualTo(AbandonReason.INSUFFICIENT_FUNDS);

    assertThat(listBalances()).containsExactly(95L, 905L, 1L, 1L);
  }

  @Test
  void referenceWithOtherSharesOrNoneIsAConflict() {
    pay(alice, invoice);

    assertThatThrownBy(() -> pay(alice, signInvoice(101, 8)))
        .isInstanceOf(ReferenceConflictException.class);
    assertThatThrownBy(() -> alice.pay(seller, 90, "order"))
        .hasMessageContaining("part of a split");
    assertThatThrownBy(() -> pay(platform, invoice)).hasMessageContaining("own address");
  }

  @Test
  void devicesLimitsApplyToTheSumAndLaterPaymentsFollowTheRefusal() {
    TestWallet phone =
        alice.addDevice(new DeviceOptions(new Limits(100, 195, 0), Duration.ofHours(1), ""));
    assertThat(pay(phone, invoice).status()).isEqualTo(Status.FINAL);

    var refused =
        phone
            .getCore()
            .pay(
                new Payment(seller.getAddress(), 100, "second", invoice.terms().shares()), TIMEOUT);
    var later = phone.startPayment(seller, 95, "third");

    assertThat(phone.join(refused).reason()).isEqualTo(AbandonReason.GRANT_LIMIT);
    assertThat(phone.join(later).status()).isEqualTo(Status.FINAL);
    assertThat(listBalances()).containsExactly(805L, 185L, 8L, 4L);
  }

  @Test
  void isPendingUntilItsLastPartIsFinal() {
    alice.pay(operator, 1, "earlier");
    List<Host> silent = cluster.listReplicas(2);
    simulation
        .getNetwork()
        .partition(
            silent,
            simulation.listHosts().stream().filter(host -> !silent.contains(host)).toList());

    PaymentResult result = alice.join(alice.getCore().payInvoice(invoice, SHORT_TIMEOUT));

    assertThat(result.status()).isEqualTo(Status.PENDING);
    assertThat(result.toReceipt()).isEmpty();
    assertThat(alice.restoreFromKey().getPayment(seller, "order").status())
        .isEqualTo(Status.PENDING);
    assertThat(alice.getCore().listUnresolvedPayments())
        .extracting(PaymentResult::payment, PaymentResult::status)
        .containsExactly(tuple(Payment.fromInvoice(invoice), Status.PENDING));
    var repeat = alice.getCore().payInvoice(invoice, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().heal();
    assertThat(alice.join(repeat).status()).isEqualTo(Status.FINAL);
    assertThat(alice.getCore().listUnresolvedPayments()).isEmpty();
  }

  @Test
  void partForASealedZoneIsDeliveredAndNoNewSplitPaysIt() {
    alice.pay(operator, 1, "earlier");
    cluster.listReplicas(2).forEach(Host::crash);
    assertThat(alice.join(alice.getCore().payInvoice(invoice, SHORT_TIMEOUT)).status())
        .isEqualTo(Status.PENDING);

    operator.join(operator.getCore().exit(TIMEOUT));
    operator.waitForExitPhase(ExitView.Phase.PAID);

    assertThat(pay(alice, invoice).status()).isEqualTo(Status.FINAL);
    assertThat(operator.getLedgerBalance()).isEqualTo(5);
    Payment later = new Payment(seller.getAddress(), 100, "later", invoice.terms().shares());
    assertThat(alice.join(alice.getCore().pay(later, TIMEOUT)).reason())
        .isEqualTo(AbandonReason.RECIPIENT_ZONE_SEALED);
    assertThat(alice.getBalance()).isEqualTo(899);
  }

  @Test
  void watchtowersProveEveryPartAfterThePayersZoneIsSealed() {
    PaymentResult result = pay(alice, invoice);
    simulation.runFor(Duration.ofSeconds(2));
    cluster.listReplicas(0).forEach(Host::crash);
    alice.join(alice.getCore().exit(TIMEOUT));

    assertThat(alice.waitForExitPhase(ExitView.Phase.PAID).paidTotal()).isEqualTo(Int128.of(900));

    assertThat(alice.restoreFromKey().getPayment(seller, "order").status()).isEqualTo(Status.FINAL);
    assertThat(pay(alice.restoreFromKey(), invoice).toSplitReceipt())
        .isEqualTo(result.toSplitReceipt());
  }

  @Test
  void crashAtAnyTimePaysAllPartsOnce() {
    int count = 40;
    for (int index = 0; index < count; index++) {
      Payment payment =
          new Payment(seller.getAddress(), 20, "order-" + index, invoice.terms().shares());
      var unused = alice.getCore().pay(payment, TIMEOUT);
      simulation.runFor(Duration.ofNanos(index * index * 20_000L));
      alice.getHost().restart();

      assertThat(alice.getCore().listUnresolvedPayments())
          .allMatch(it -> it.payment().equals(payment));
      assertThat(alice.join(alice.getCore().pay(payment, TIMEOUT)).status())
          .isEqualTo(Status.FINAL);
    }

    assertThat(listBalances())
        .containsExactly(1_000 - 20L * count, 10L * count, 1 + 7L * count, 1 + 3L * count);
  }

  @Test
  void networkWithoutGrantsNamesTheCauseAndPaysNoPart() {
    cluster.setPermissions(Permissions.NONE);

    assertThat(alice.join(alice.getCore().payInvoice(invoice, SHORT_TIMEOUT)).message())
        .contains("enable-grants");

    assertThat(alice.pay(seller, 5, "plain").status()).isEqualTo(Status.FINAL);
    assertThat(listBalances()).containsExactly(995L, 5L, 1L, 1L);
  }

  @Test
  void rejectionOfALaterMemberAbandonsThePayment() {
    alice.rewriteRequests(
        request -> request.path().endsWith("/batch") ? corruptLastMember(request) : request);

    assertThat(pay(alice, invoice).reason()).isEqualTo(AbandonReason.REJECTED);

    assertThat(listBalances()).containsExactly(1_000L, 0L, 1L, 1L);
  }

  /** The batch ends with the salt of its last submission. */
  private static HttpRequest corruptLastMember(HttpRequest request) {
    byte[] body = request.body().array().clone();
    body[body.length - 1] ^= 1;
    return new HttpRequest(
        request.method(), request.path(), request.query(), request.headers(), new Bytes(body));
  }

  @Test
  void repeatAfterAMoveFindsEveryPartInTheEarlierChannel() {
    PaymentResult result = pay(alice, invoice);
    alice.join(alice.getCore().exit(TIMEOUT));
    alice.waitForExitPhase(ExitView.Phase.PAID);

    assertThat(pay(alice.restoreInZone(1).fund(1_000), invoice).toSplitReceipt())
        .isEqualTo(result.toSplitReceipt());
  }

  private Invoice signInvoice(long amount, long platformAmount) {
    return seller
        .getSigner()
        .signInvoice(
            amount,
            "order",
            "",
            Instant.ofEpochMilli(seller.getHost().getLoop().currentTimeMillis()).plusSeconds(3_600),
            List.of(
                new Split.Part(platform.getAddress(), platformAmount),
                new Split.Part(operator.getAddress(), 3)));
  }

  private static PaymentResult pay(TestWallet payer, Invoice invoice) {
    return payer.join(payer.getCore().payInvoice(invoice, TIMEOUT));
  }

  private List<Long> listBalances() {
    return Stream.of(alice, seller, platform, operator).map(TestWallet::getBalance).toList();
  }
}
