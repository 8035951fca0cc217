package io.nereid.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The sender's zone gets no confirmation of a transfer from the recipient's. */
class UnknownFinalityTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2).withWatchtowers(6).withChallengeWindow(3_600));
  private final TestWallet alice = new TestWallet(cluster, 0).fund(100);
  private final TestWallet shop = new TestWallet(cluster, 1).fund(100);

  @Test
  void lookupSaysThatAPendingPaymentMayBeFinal() {
    alice.pay(shop, 1, "first");
    simulation.getNetwork().partitionOneWay(listHosts(1), listHosts(0));
    PaymentResult result = alice.pay(shop, 5, "order");
    if (shop.getBalance() != 106) {
      throw new IllegalStateException("the recipient's zone has not credited the payment");
    }

    PaymentLookup lookup = alice.getPayment(shop, "order");

    assertThat(result.isFinalityUnknown()).isTrue();
    assertThat(lookup.isFinalityUnknown()).isTrue();
    assertThat(lookup.message()).contains("may already be final");
  }

  @Test
  void lookupSaysThatAPaymentWhichTheRecipientsWatchtowersLackIsNotFinal() {
    alice.pay(shop, 1, "first");
    simulation.getNetwork().partitionOneWay(cluster.listReplicas(0), cluster.listReplicas(1));
    simulation.getNetwork().partitionOneWay(cluster.listWatchtowers(0), cluster.listReplicas(1));
    alice.pay(shop, 5, "order");

    PaymentLookup lookup = alice.getPayment(shop, "order");

    assertThat(lookup.status()).isEqualTo(Status.PENDING);
    assertThat(lookup.isFinalityUnknown()).isFalse();
  }

  private List<Host> listHosts(int zone) {
    return Stream.concat(
            cluster.listReplicas(zone).stream(), cluster.listWatchtowers(zone).stream())
        .toList();
  }
}
