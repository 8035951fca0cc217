package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A payment that the wallet's own zone has signed needs no other zone's answer. */
class SilentZoneRepeatTest {
  @Test
  void restoredWalletFindsARepeatBehindAPaymentThatWaits() {
    SimulatedCluster cluster =
        new SimulatedCluster(
            new Simulation(1), SimulatedCluster.Options.ofZones(2).withWatchtowers(6));
    TestWallet alice = new TestWallet(cluster, 0).fund(1_000);
    TestWallet shop = new TestWallet(cluster, 0).fund(100);
    Stream.of("rent", "tea", "milk").forEach(reference -> alice.pay(shop, 5, reference));
    cluster.listReplicas(1).forEach(Host::crash);
    cluster.listWatchtowers(1).forEach(Host::crash);
    TestWallet restored = alice.restoreFromKey();

    List<PaymentResult> results =
        restored.joinAll(
            Stream.of("new", "rent")
                .map(reference -> new Payment(shop.getAddress(), 5, reference))
                .map(payment -> restored.getCore().pay(payment, TIMEOUT))
                .toList());

    assertThat(results)
        .extracting(PaymentResult::status)
        .containsExactly(Status.NOT_SENT, Status.FINAL);
  }
}
