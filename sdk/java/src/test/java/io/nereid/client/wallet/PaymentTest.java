package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PaymentTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(1);
  private final Simulation simulation = cluster.getSimulation();
  private final TestWallet alice = new TestWallet(cluster, 0).fund(10_000);
  private final TestWallet bob = new TestWallet(cluster, 0);
  private final TestWallet shop = new TestWallet(cluster, 1);

  @Test
  void paysEachRecipientAndReferenceOnce() {
    PaymentResult first = alice.pay(shop, 700, "order");
    PaymentResult repeated = alice.pay(shop, 700, "order");

    shop.join(shop.getNetwork().verifyReceipt(first.toReceipt().orElseThrow(), TIMEOUT));
    assertThat(first.duplicate()).isFalse();
    assertThat(repeated.duplicate()).isTrue();
    assertThat(repeated.toReceipt()).isEqualTo(first.toReceipt());
    assertThatThrownBy(() -> alice.pay(shop, 701, "order"))
        .isInstanceOf(ReferenceConflictException.class);
    assertThat(alice.pay(bob, 50, "order").duplicate()).isFalse();
    assertThat(List.of(alice.getBalance(), shop.getBalance(), bob.getBalance()))
        .containsExactly(9_250L, 700L, 50L);
  }

  @Test
  void pipelinesConcurrentPaymentsInOrder() {
    Duration start = simulation.getElapsedTime();
    alice.pay(shop, 1, "single");
    Duration single = simulation.getElapsedTime().minus(start);

    List<PaymentResult> results = alice.joinAll(alice.startPayments(shop, "p", 1_500));

    assertThat(results).allMatch(result -> result.status() == Status.FINAL);
    assertThat(results.stream().map(result -> result.debit().terms().sequence()).toList())
        .isSorted();
    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(single.multipliedBy(150));
    assertThat(shop.getBalance()).isEqualTo(1_501);
  }

  @Test
  void absorbsCreditsAndSkipsOnlyUnfundedPayments() {
    assertThat(bob.pay(shop, 5, "early").reason()).isEqualTo(AbandonReason.INSUFFICIENT_FUNDS);
    alice.pay(bob, 10, "gift");

    List<PaymentResult> results =
        bob.joinAll(
            List.of(
                bob.startPayment(shop, 5, "early"),
                bob.startPayment(shop, 6, "too much"),
                bob.startPayment(shop, 5, "rest")));

    assertThat(results)
        .extracting(PaymentResult::status)
        .containsExactly(Status.FINAL, Status.ABANDONED, Status.FINAL);
    assertThat(bob.getBalance()).isZero();
  }

  @Test
  void signsAgainWhatWasPipelinedOnRefusal() {
    CompletableFuture<PaymentResult> belowMinimum = alice.getCore().withdraw(1, "dust", TIMEOUT);
    List<PaymentResult> later = alice.joinAll(alice.startPayments(shop, "p", 20));

    assertThat(alice.join(belowMinimum).reason()).isEqualTo(AbandonReason.BELOW_MINIMUM_WITHDRAWAL);
    assertThat(later).allMatch(result -> result.status() == Status.FINAL && !result.duplicate());
    assertThat(alice.getBalance()).isEqualTo(9_980);
  }

  @ParameterizedTest
  @ValueSource(ints = {-86_400, -25, 25, 86_400})
  void paysWithSkewedClock(int skewSeconds) {
    alice.getHost().setClockSkew(Duration.ofSeconds(skewSeconds));
    alice.getHost().restart();

    assertThat(alice.pay(shop, 5, "skewed").status()).isEqualTo(Status.FINAL);
    assertThat(alice.getBalance()).isEqualTo(9_995);
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "pause", "isolate"})
  void paysOnceAcrossLeaderChange(String fault) {
    alice.pay(shop, 1, "first");
    Host leader = simulation.getHost(cluster.waitForLeader(0));
    List<CompletableFuture<PaymentResult>> started = alice.startPayments(shop, "p", 400);
    alice.join(started.get(10));
    Duration faultTime = simulation.getElapsedTime();
    switch (fault) {
      case "crash" -> leader.crash();
      case "pause" -> leader.pause();
      default ->
          simulation
              .getNetwork()
              .partition(
                  List.of(leader),
                  simulation.listHosts().stream()
                      .filter(host -> host != leader && host != alice.getHost())
                      .toList());
    }

    assertThat(alice.joinAll(started)).allMatch(result -> result.status() == Status.FINAL);
    assertThat(simulation.getElapsedTime().minus(faultTime))
        .as("simulated stall")
        .isLessThan(Duration.ofSeconds(3));
    assertThat(shop.getBalance()).isEqualTo(401);
  }

  @Test
  void distinguishesUnknownFromNotSentAtTheDeadline() {
    alice.pay(shop, 1, "first");
    simulation.getNetwork().isolate(alice.getHost());
    Duration start = simulation.getElapsedTime();

    assertThat(alice.pay(shop, 5, "signed").status()).isEqualTo(Status.UNKNOWN);
    assertThat(simulation.getElapsedTime().minus(start)).isBetween(TIMEOUT, TIMEOUT.plusMillis(10));

    alice.getHost().restart();
    assertThat(alice.pay(shop, 6, "never signed").status()).isEqualTo(Status.NOT_SENT);
    assertThat(alice.pay(shop, 5, "signed").status()).isEqualTo(Status.UNKNOWN);

    // Nobody waits for the expired transfer, so it is not signed again until a caller asks.
    simulation.getNetwork().heal();
    assertThat(alice.join(alice.getCore().synchronize(TIMEOUT)).balance()).isEqualTo(9_999);
    assertThat(alice.pay(shop, 5, "signed").status()).isEqualTo(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(6);
  }

  @Test
  void signsAgainAfterVerifiedExpiry() {
    alice.pay(shop, 1, "first");
    simulation.getNetwork().isolate(alice.getHost());
    simulation.schedule(Duration.ofSeconds(40), simulation.getNetwork()::heal);

    PaymentResult result =
        alice.join(
            alice.getCore().pay(new Payment(shop.getAddress(), 5, "late"), Duration.ofSeconds(90)));

    assertThat(result.status()).isEqualTo(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(6);
  }

  @Test
  void reportsPendingDuringPartitionWithoutBlockingLaterPayments() {
    alice.pay(shop, 1, "first");
    cluster.listReplicas(1).forEach(Host::pause);
    CompletableFuture<PaymentResult> crossZone = alice.startPayment(shop, 5, "cross");

    assertThat(alice.pay(bob, 7, "local").status()).isEqualTo(Status.FINAL);
    assertThat(crossZone).isNotDone();
    assertThat(alice.join(crossZone).status()).isEqualTo(Status.PENDING);
    PaymentResult refused = alice.pay(shop, 9, "refused");
    assertThat(refused.reason()).isEqualTo(AbandonReason.LINK_DOWN);
    assertThat(refused.transferId()).isNotNull();

    alice.getHost().restart();
    cluster.listReplicas(1).forEach(Host::resume);
    assertThat(alice.pay(shop, 5, "cross").status()).isEqualTo(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(6);
  }

  @Test
  void twoCopiesPayEachReferenceOnce() {
    TestWallet copy = alice.restoreFromKey();
    alice.getBalance();
    copy.getBalance();

    List<CompletableFuture<PaymentResult>> started = new ArrayList<>();
    started.addAll(alice.startPayments(shop, "own", 40));
    started.addAll(copy.startPayments(shop, "shared", 60));
    started.addAll(alice.startPayments(shop, "shared", 60));
    started.addAll(copy.startPayments(shop, "copy", 40));

    List<PaymentResult> results = alice.joinAll(started);
    assertThat(results).allMatch(result -> result.status() == Status.FINAL);
    assertThat(results).filteredOn(PaymentResult::duplicate).hasSize(60);
    assertThat(shop.getBalance()).isEqualTo(140);
  }

  @Test
  void oldDiskAndRestoredKeyFindEarlierPayments() {
    alice.pay(shop, 1, "before backup");
    alice.getHost().crash();
    DiskImage backup = alice.getHost().getDrive().copyImage();
    alice.getHost().start();
    alice.joinAll(alice.startPayments(shop, "p", 1_100));
    alice.pay(bob, 8_899, "everything else");

    alice.getHost().crash();
    alice.getHost().getDrive().restoreImage(backup);
    alice.getHost().start();

    for (TestWallet wallet : List.of(alice, alice.restoreFromKey())) {
      PaymentResult result = wallet.pay(shop, 1, "p1050");
      assertThat(result.status()).isEqualTo(Status.FINAL);
      assertThat(result.duplicate()).isTrue();
    }
    assertThat(shop.getBalance()).isEqualTo(1_101);
  }

  @Test
  void followsZoneToItsNextKeyGeneration() {
    alice.pay(shop, 1, "generation 0");
    long height = alice.join(alice.getNetwork().getLedger().getHead(TIMEOUT)).getHeight();
    ZoneKeys.replaceKey(cluster, 1);
    PaymentResult result =
        cluster.pollUntil(
            "a payment to the rebuilt zone",
            TIMEOUT,
            () ->
                Optional.of(alice.pay(shop, 2, "generation 1"))
                    .filter(paid -> paid.status() == Status.FINAL));

    assertThat(result.credit().inclusion().header().generation()).isEqualTo(1);
    assertThat(alice.getNetwork().getVerifier().getLedgerHeight()).isGreaterThan(height);
    assertThat(shop.getBalance()).isEqualTo(3);

    KeyRegistry learnedKeys = alice.getNetwork().getVerifier().getCurrent().getRegistry();
    alice.getHost().restart();
    assertThat(alice.getNetwork().getVerifier().getCurrent().getRegistry()).isEqualTo(learnedKeys);
  }
}
