package io.nereid.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.grant.Limits;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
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

  @Test
  void oldCopyOfTheStoreRepeatsNothingAndReportsAnotherAmount() {
    DiskImage backup = alice.getHost().getDrive().copyImage();
    restartAndPay();

    restoreStore(alice, backup);
    List<String> paths =
        alice.recordRequests(() -> assertThat(alice.pay(shop, 5, "second").duplicate()).isTrue());
    assertThat(paths.getFirst()).isEqualTo("/v1/transfers/batch");
    restoreStore(alice, backup);
    assertThatThrownBy(() -> alice.pay(shop, 6, "second"))
        .isInstanceOf(ReferenceConflictException.class);

    assertThat(shop.getBalance()).isEqualTo(10);
  }

  @Test
  void reportsAPaymentOfAnotherCopyThatHasSpentTheRestAndExited() {
    TestWallet copy = alice.restoreFromKey();
    copy.pay(shop, 95, "second");
    copy.join(copy.getCore().exit(TestWallet.TIMEOUT));
    simulation.runFor(Duration.ofSeconds(10));
    alice.getHost().start();

    assertThat(alice.pay(shop, 95, "second").duplicate()).isTrue();
    assertThat(alice.pay(shop, 1, "third").reason()).isEqualTo(AbandonReason.CHANNEL_EXITING);
  }

  @Test
  void reportsAPaymentThatTheKeyHasMadeAfterAMove() {
    TestWallet copy = alice.restoreFromKey();
    copy.join(copy.getCore().exit(TestWallet.TIMEOUT));
    copy.waitForExitPhase(ExitView.Phase.CHALLENGE_WINDOW);
    TestWallet moved = alice.restoreInZone(1);
    shop.pay(moved, 5, "top-up");
    assertThat(moved.pay(shop, 5, "second").status()).isEqualTo(Status.FINAL);
    alice.getHost().start();

    assertThat(alice.pay(shop, 5, "second").duplicate()).isTrue();
    assertThat(shop.getBalance()).isEqualTo(5);
  }

  /** Two copies and a device pay overlapping references, and keep returning to old stores. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void staleStoresPayEachReferenceOnce(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    alice.getHost().start();
    List<TestWallet> payers =
        List.of(
            alice,
            alice.restoreFromKey(),
            alice.addDevice(new DeviceOptions(new Limits(90, 90, 0), Duration.ofDays(1), "phone")));
    Map<TestWallet, List<DiskImage>> backups = new HashMap<>();
    for (TestWallet payer : payers) {
      // After these, its store does not expect another device.
      payer.joinAll(payer.startPayments(shop, payer.getHost() + "-", 3));
      simulation.runFor(Duration.ofSeconds(1));
      backups.put(payer, new ArrayList<>(List.of(payer.getHost().getDrive().copyImage())));
    }
    Map<String, Transfer> transfers = new HashMap<>();
    int unreadCount = 0;
    for (int step = 0; step < 40; step++) {
      TestWallet payer = payers.get(random.nextInt(payers.size()));
      List<DiskImage> images = backups.get(payer);
      images.add(payer.getHost().getDrive().copyImage());
      restoreStore(payer, images.get(random.nextBoolean() ? 0 : random.nextInt(images.size())));
      String reference = "r" + random.nextInt(30);
      // The next step may interrupt this payment.
      CompletableFuture<PaymentResult> result = payer.startPayment(shop, 1, reference);
      if (random.nextInt(4) == 0) {
        simulation.runFor(Duration.ofMillis(random.nextInt(10)));
        continue;
      }
      List<String> paths = payer.recordRequests(() -> payer.join(result));
      unreadCount += paths.indexOf("/v1/transfers/batch") == 0 ? 1 : 0;
      assertThat(result.join().status()).isEqualTo(Status.FINAL);
      Transfer terms = result.join().debit().terms();
      assertThat(transfers.computeIfAbsent(reference, _ -> terms)).isEqualTo(terms);
    }
    simulation.runFor(Duration.ofSeconds(45));

    assertThat(alice.joinAll(alice.startPayments(shop, "r", 30)))
        .allMatch(result -> result.status() == Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(44);
    assertThat(unreadCount).isGreaterThan(5);
  }

  private static void restoreStore(TestWallet wallet, DiskImage image) {
    if (wallet.getHost().isRunning()) {
      wallet.getHost().crash();
    }
    wallet.getHost().getDrive().restoreImage(image);
    wallet.getHost().start();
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
