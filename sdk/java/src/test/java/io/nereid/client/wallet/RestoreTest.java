package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.store.KeyFile;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.Invoice;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lost store's last transfer can reach the zone after the wallet has been restored. */
class RestoreTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(5);
  private final Simulation simulation = cluster.getSimulation();
  private final TestWallet alice = new TestWallet(cluster, 0).fund(1_000);
  private final TestWallet shop = new TestWallet(cluster, 1);

  @Test
  void paymentInFlightIsNotAbandoned() {
    assertNotAbandonedWhileInFlight(this::restoreWallet, Status.UNKNOWN);
  }

  @Test
  void paymentInFlightIsNotAbandonedByAnEarlierCopyOfTheStore() {
    TestWallet copy = alice.restoreFromKey();
    copy.getBalance();
    assertNotAbandonedWhileInFlight(() -> copy, Status.NOT_FOUND);
  }

  private void assertNotAbandonedWhileInFlight(
      Supplier<TestWallet> replacement, Status expectedStatus) {
    alice.pay(shop, 1, "first");
    delayRequestsOfAlice(Duration.ofSeconds(3));
    alice.startPayment(shop, 70, "rent");
    simulation.runFor(Duration.ofMillis(100));
    alice.getHost().pause();
    TestWallet restored = replacement.get();

    Status firstStatus = restored.getPayment(shop, "rent").status();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(restored.getPayment(shop, "rent").status()).isEqualTo(Status.FINAL);
    assertThat(firstStatus).isEqualTo(expectedStatus);
  }

  @Test
  void copyOfAStoreThatWasNeverOpenedWaitsForLostTransfers(@TempDir Path directory)
      throws IOException {
    Path original = directory.resolve("original");
    Path copy = directory.resolve("copy");
    WalletDirectory.create(
        original,
        new ClientConfig(cluster.getGenesis(), cluster.getTopology(), ""),
        KeyFile.create(
            alice.getNetwork().getNetworkId(),
            0,
            alice.getSigner().key(),
            null,
            simulation.getRandom()));
    try (Stream<Path> paths = Files.walk(original)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, copy.resolve(original.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }

    assertThat(lookUpRent(original)).isEqualTo(Status.NOT_FOUND);
    assertThat(lookUpRent(copy)).isEqualTo(Status.UNKNOWN);
  }

  private Status lookUpRent(Path directory) {
    try (Wallet wallet =
        Wallet.open(
            new WalletDirectory(directory), alice.getSigner(), unused -> alice.restoreFromKey())) {
      return wallet.getPayment(shop.getAddress(), "rent").status();
    }
  }

  /** The original may have pipelined further transfers on it. */
  @Test
  void repeatOfAStoredTransferDoesNotEndTheWaitOfACopy() {
    alice.join(alice.getCore().recordStoreInstance("original", null));
    alice.pay(shop, 1, "first");
    delayRequestsOfAlice(Duration.ofSeconds(10));
    Payment tea = new Payment(shop.getAddress(), 1, "tea");
    assertThat(alice.join(alice.getCore().pay(tea, Duration.ofMillis(300))).status())
        .isEqualTo(Status.UNKNOWN);
    delayRequestsOfAlice(Duration.ofMillis(1));
    alice.getHost().restart();
    alice.join(alice.getCore().recordStoreInstance("copy", null));

    assertThat(alice.pay(shop, 1, "tea").status()).isEqualTo(Status.FINAL);
    assertThat(alice.getPayment(shop, "rent").status()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void largerAmountIsAbandonedTogetherWithASmallerOneInFlight() {
    alice.pay(shop, 1, "first");
    delayRequestsOfAlice(Duration.ofSeconds(3));
    alice.startPayment(shop, 70, "rent");
    simulation.runFor(Duration.ofMillis(100));
    alice.getHost().pause();

    Status status = restoreWallet().pay(shop, 5_000, "rent").status();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(shop.getBalance()).isEqualTo(1);
    assertThat(status).isEqualTo(Status.ABANDONED);
  }

  @Test
  void emptyChannelExcludesTheLostTransfers() {
    alice.pay(shop, 1_000, "everything");

    assertThat(restoreWallet().pay(shop, 1, "tea").reason())
        .isEqualTo(AbandonReason.INSUFFICIENT_FUNDS);
  }

  @Test
  void expiredInvoiceIsAbandonedTogetherWithItsPaymentInFlight() {
    alice.pay(shop, 1, "first");
    Invoice invoice =
        shop.getSigner()
            .signInvoice(
                70,
                "rent",
                "",
                Instant.ofEpochMilli(shop.getHost().getLoop().currentTimeMillis() + 1_000));
    delayRequestsOfAlice(Duration.ofSeconds(6));
    var unused = alice.getCore().payInvoice(invoice, TIMEOUT);
    simulation.runFor(Duration.ofMillis(100));
    alice.getHost().pause();
    simulation.runFor(Duration.ofSeconds(2));
    TestWallet restored = restoreWallet();

    Status firstStatus = restored.join(restored.getCore().payInvoice(invoice, TIMEOUT)).status();
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(shop.getBalance()).isEqualTo(1);
    assertThat(firstStatus).isEqualTo(Status.ABANDONED);
  }

  @Test
  void refusalCancelsTheLostTransfers() {
    TestWallet restored = restoreWallet();
    cluster.listReplicas(1).forEach(Host::crash);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(restored.getPayment(shop, "car").status()).isEqualTo(Status.UNKNOWN);
    assertThat(restored.pay(shop, 70, "rent").reason()).isEqualTo(AbandonReason.LINK_DOWN);
    assertThat(restored.getPayment(shop, "car").status()).isEqualTo(Status.NOT_FOUND);
    assertThat(restored.pay(shop, 5_000, "car").reason())
        .isEqualTo(AbandonReason.INSUFFICIENT_FUNDS);
  }

  @Test
  void refusalOfANewReferenceIsAnAbandonment() {
    TestWallet restored = restoreWallet();
    cluster.listReplicas(1).forEach(Host::crash);
    simulation.runFor(Duration.ofSeconds(10));
    Payment payment =
        new Payment(shop.getAddress(), 70, Payment.generateReference(simulation.getRandom()));

    assertThat(restored.join(restored.getCore().payWithNewReference(payment, TIMEOUT)).reason())
        .isEqualTo(AbandonReason.LINK_DOWN);
    assertThat(restored.getPayment(shop, "rent").status()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void exitThatTheZoneLacksNeedsACancellation() {
    alice.pay(shop, 1, "first");
    delayRequestsOfAlice(Duration.ofSeconds(6));
    alice.startPayment(shop, 70, "rent");
    simulation.runFor(Duration.ofMillis(100));
    alice.getHost().pause();
    TestWallet restored = restoreWallet();
    simulation
        .getNetwork()
        .partition(cluster.listReplicas(0), List.of(simulation.getHost(NodeId.LEDGER)));
    restored.join(restored.getCore().exit(TIMEOUT));

    Status firstStatus = restored.pay(shop, 70, "rent").status();
    simulation.runFor(Duration.ofSeconds(6));

    assertThat(shop.getBalance()).isEqualTo(1);
    assertThat(firstStatus).isEqualTo(Status.ABANDONED);
  }

  @Test
  void paymentAfterAnAcknowledgedExitIsAbandoned() {
    TestWallet restored = restoreWallet();
    restored.join(restored.getCore().exit(TIMEOUT));
    restored.waitForExitPhase(ExitView.Phase.CHALLENGE_WINDOW);

    assertThat(restored.pay(shop, 70, "rent").reason()).isEqualTo(AbandonReason.CHANNEL_EXITING);
  }

  @Test
  void unpaidReferenceIsNotFoundAfterTheLongestLifetimeOrAPayment() {
    TestWallet waiting = restoreWallet();
    waiting.getHost().restart();
    assertThat(waiting.getPayment(shop, "rent").status()).isEqualTo(Status.UNKNOWN);
    simulation.runFor(Duration.ofSeconds(41));
    assertThat(waiting.getPayment(shop, "rent").status()).isEqualTo(Status.NOT_FOUND);

    TestWallet paying = restoreWallet();
    paying.pay(shop, 1, "first");
    assertThat(paying.getPayment(shop, "rent").status()).isEqualTo(Status.NOT_FOUND);
  }

  private void delayRequestsOfAlice(Duration delay) {
    for (Host replica : cluster.listReplicas(0)) {
      simulation
          .getNetwork()
          .setConditions(
              alice.getHost(), replica, NetworkConditions.RELIABLE.withDelay(delay, delay));
    }
  }

  private TestWallet restoreWallet() {
    TestWallet restored = alice.restoreFromKey();
    restored.join(restored.getCore().restoreFromNetwork(TIMEOUT));
    return restored;
  }
}
