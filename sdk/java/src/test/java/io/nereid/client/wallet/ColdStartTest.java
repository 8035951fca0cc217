package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A wallet that has only its key reads no history on the way to a payment. */
class ColdStartTest {
  private static final int HISTORY_LENGTH = 300;

  /** The whole history has about 300 KB. */
  private static final int MAX_RESPONSE_BYTES = 15_000;

  private final SimulatedCluster cluster = TestWallet.startCluster(7);
  private final TestWallet alice = new TestWallet(cluster, 0).fund(10_000);
  private final TestWallet shop = new TestWallet(cluster, 1).fund(10_000);

  @Test
  void paysAndRecognizesOldPayments() {
    alice.joinAll(alice.startPayments(shop, "p", HISTORY_LENGTH));
    TestWallet restored = alice.restoreFromKey();

    assertThat(restored.pay(shop, 1, "new").status()).isEqualTo(Status.FINAL);
    assertThat(restored.getReceivedBytes()).isLessThan(MAX_RESPONSE_BYTES);
    restored.getHost().restart();
    assertThat(restored.pay(shop, 1, "p7").duplicate()).isTrue();
    assertThatThrownBy(() -> restored.pay(shop, 2, "p8"))
        .isInstanceOf(ReferenceConflictException.class);
    assertThat(restored.joinAll(restored.startPayments(shop, "p", HISTORY_LENGTH)))
        .allMatch(PaymentResult::duplicate);
    assertThat(shop.getBalance()).isEqualTo(10_001 + HISTORY_LENGTH);
  }

  @Test
  void paysInThreeExchangesAfterAnotherDeviceHasPaid() {
    alice.pay(shop, 1, "own");
    TestWallet tablet = alice.restoreFromKey();
    tablet.joinAll(tablet.startPayments(shop, "p", HISTORY_LENGTH));
    alice.getHost().restart();
    alice.join(alice.getCore().getReader().getView(TIMEOUT));
    Duration delay = Duration.ofMillis(100);
    for (Host replica : cluster.listReplicas(0)) {
      cluster
          .getSimulation()
          .getNetwork()
          .setConditions(
              alice.getHost(), replica, NetworkConditions.RELIABLE.withDelay(delay, delay));
    }
    // In simulated time. The read above has found the leader, as a gateway would have.
    Deadline fourExchanges = Deadline.after(alice.getNetwork().getLoop(), delay.multipliedBy(4));

    assertThat(alice.pay(shop, 1, "new").status()).isEqualTo(Status.FINAL);
    assertThat(fourExchanges.isExpired()).isFalse();
    assertThat(alice.pay(shop, 1, "p7").duplicate()).isTrue();
  }

  @Test
  void sumsEarlierRefunds() {
    Receipt received = alice.pay(shop, 100, "order").toReceipt().orElseThrow();
    shop.join(shop.getCore().refund(received, 60, "first", TIMEOUT));
    shop.joinAll(shop.startPayments(alice, "p", HISTORY_LENGTH));
    TestWallet restored = shop.restoreFromKey();

    assertThat(restored.join(restored.getCore().refund(received, 41, "second", TIMEOUT)).reason())
        .isEqualTo(AbandonReason.REFUND_EXCEEDS_PAYMENT);
    assertThat(restored.getReceivedBytes()).isLessThan(MAX_RESPONSE_BYTES);
    restored.join(restored.getCore().synchronize(TIMEOUT));
    assertThat(restored.join(restored.getCore().refund(received, 40, "second", TIMEOUT)).status())
        .isEqualTo(Status.FINAL);
  }

  @Test
  void repeatsDepositWithoutReadingLaterCredits() {
    shop.join(shop.getCore().deposit(cluster.getTreasuryKey(), 5, "float", TIMEOUT));
    alice.joinAll(alice.startPayments(shop, "p", HISTORY_LENGTH));
    TestWallet restored = shop.restoreFromKey();

    assertThat(
            restored
                .join(restored.getCore().deposit(cluster.getTreasuryKey(), 5, " float ", TIMEOUT))
                .status())
        .isEqualTo(Status.FINAL);
    assertThat(restored.getReceivedBytes()).isLessThan(MAX_RESPONSE_BYTES);
    assertThat(shop.getBalance()).isEqualTo(10_005 + HISTORY_LENGTH);
  }

  @Test
  void everySpellingOfReferenceIsOnePayment() {
    // An invoice of an earlier release carries its text as given, and so does its payment.
    for (String reference : List.of("Ma\u0308rz", "M\ufffd\ufffdller")) {
      Invoice.Terms terms =
          new Invoice.Terms(
              shop.getNetwork().getNetworkId(),
              shop.getAddress(),
              1,
              reference,
              Long.MAX_VALUE,
              "");
      alice.join(alice.getCore().payInvoice(Invoice.sign(terms, shop.getSigner().key()), TIMEOUT));
    }
    assertThat(alice.pay(shop, 1, "rent ").debit().terms().reference()).isEqualTo("rent");
    alice.joinAll(alice.startPayments(shop, "p", 20));

    for (TestWallet wallet : List.of(alice, alice.restoreFromKey())) {
      assertThat(wallet.pay(shop, 1, "M\u00e4rz").duplicate()).isTrue();
      assertThat(wallet.pay(shop, 1, "\u00a0rent").duplicate()).isTrue();
      assertThatThrownBy(() -> wallet.pay(shop, 1, "M\u00fcller"))
          .hasMessageContaining("may have been paid as");
      assertThatThrownBy(() -> wallet.pay(shop, 1, "M\ufffdrz")).hasMessageContaining("U+FFFD");
    }
    assertThat(shop.getBalance()).isEqualTo(10_023);
  }
}
