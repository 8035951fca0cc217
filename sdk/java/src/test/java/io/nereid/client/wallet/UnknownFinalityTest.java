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
import org.junitpioneer.jupiter.ExpectedToFail;

/** The recipient's zone has credited a transfer, and the sender's zone cannot learn of it. */
class UnknownFinalityTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2).withWatchtowers(6).withChallengeWindow(3_600));
  private final TestWallet alice = new TestWallet(cluster, 0).fund(100);
  private final TestWallet shop = new TestWallet(cluster, 1).fund(100);

  @Test
  @ExpectedToFail(
      value = "journal/bug-final-transfer-reads-as-pending.md",
      withExceptions = AssertionError.class)
  void lookupSaysThatAPendingPaymentMayBeFinal() {
    alice.pay(shop, 1, "first");
    simulation.getNetwork().partitionOneWay(listHosts(1), listHosts(0));
    alice.pay(shop, 5, "order");
    if (shop.getBalance() != 106) {
      throw new IllegalStateException("the recipient's zone has not credited the payment");
    }

    PaymentLookup lookup = alice.getPayment(shop, "order");

    assertThat(lookup.status() == Status.FINAL || lookup.message() != null).isTrue();
  }

  private List<Host> listHosts(int zone) {
    return Stream.concat(
            cluster.listReplicas(zone).stream(), cluster.listWatchtowers(zone).stream())
        .toList();
  }
}
