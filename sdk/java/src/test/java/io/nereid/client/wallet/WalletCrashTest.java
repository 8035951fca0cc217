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
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stops the wallet at each step of three pipelined payments, then repeats them. */
class WalletCrashTest {
  private static final int PAYMENT_COUNT = 3;

  private final SimulatedCluster cluster = TestWallet.startCluster(2);
  private final Simulation simulation = cluster.getSimulation();
  private final TestWallet alice = new TestWallet(cluster, 0).fund(1_000_000);
  private final TestWallet shop = new TestWallet(cluster, 1);
  private long expectedPaymentCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesStopAtEveryDiskOperation(boolean losePower) {
    int faultCount = 0;
    for (boolean stopped = true; stopped; faultCount++) {
      alice.getHost().restart();
      alice.getHost().injectDiskFault(faultCount, losePower ? Host::losePower : Host::crash);
      List<CompletableFuture<PaymentResult>> started =
          alice.startPayments(shop, "disk" + faultCount + "-", PAYMENT_COUNT);
      simulation.runUntil(
          () ->
              !alice.getHost().isRunning() || started.stream().allMatch(CompletableFuture::isDone),
          TIMEOUT);
      stopped = !alice.getHost().isRunning();
      if (stopped) {
        checkRecovery(started, "disk" + faultCount + "-");
      }
    }
    assertThat(faultCount).isGreaterThan(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesStopAtEveryInstant(boolean losePower) {
    boolean finished = false;
    for (int step = 0; !finished; step++) {
      List<CompletableFuture<PaymentResult>> started =
          alice.startPayments(shop, "time" + step + "-", PAYMENT_COUNT);
      simulation.runFor(Duration.ofNanos(step * 250_000L));
      finished = started.stream().allMatch(CompletableFuture::isDone);
      (losePower ? (Consumer<Host>) Host::losePower : (Consumer<Host>) Host::crash)
          .accept(alice.getHost());
      checkRecovery(started, "time" + step + "-");
    }
    assertThat(expectedPaymentCount).isGreaterThan(10 * PAYMENT_COUNT);
  }

  @Test
  void compactionKeepsReceiptsAndTransfersInFlight() {
    List<PaymentResult> paid = alice.joinAll(alice.startPayments(shop, "paid", 200));
    simulation.getNetwork().isolate(alice.getHost());
    alice.startPayments(shop, "unsent", PAYMENT_COUNT);
    simulation.runFor(Duration.ofMillis(100));
    long initialBytes = alice.getHost().getDrive().getUsedBytes();

    alice.join(alice.getCore().compactStore());
    alice.getHost().losePower();
    alice.getHost().start();

    assertThat(alice.getHost().getDrive().getUsedBytes()).isLessThan(initialBytes / 2);
    assertThat(alice.getCore().listUnresolvedPayments()).hasSize(PAYMENT_COUNT);
    assertThat(alice.joinAll(alice.startPayments(shop, "paid", 200)))
        .allMatch(PaymentResult::duplicate)
        .map(result -> result.toReceipt().orElseThrow())
        .isEqualTo(paid.stream().map(result -> result.toReceipt().orElseThrow()).toList());
  }

  private void checkRecovery(List<CompletableFuture<PaymentResult>> started, String prefix) {
    long reportedSequence =
        started.stream()
            .filter(CompletableFuture::isDone)
            .mapToLong(result -> result.join().debit().terms().sequence())
            .max()
            .orElse(0);
    alice.getHost().start();
    assertThat(alice.getCore().getStoredBalance().sequence())
        .as("stored evidence")
        .isGreaterThanOrEqualTo(reportedSequence);

    // Store, then send: the zone has signed nothing that the restarted wallet does not know.
    Balance stored = alice.getCore().getStoredBalance();
    assertThat(alice.getViewer().getBalance().sequence())
        .isLessThanOrEqualTo(stored.sequence() + stored.inFlightCount());

    assertThat(alice.joinAll(alice.startPayments(shop, prefix, PAYMENT_COUNT)))
        .allMatch(result -> result.status() == Status.FINAL);
    expectedPaymentCount += PAYMENT_COUNT;
    assertThat(shop.getBalance()).isEqualTo(expectedPaymentCount);
  }
}
