package io.nereid.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A zone signs nothing after an exit, so an earlier transfer need not expire to be decided. */
class TransferBeforeExitTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2)
              .withWatchtowers(6)
              .withBlockIntervalMillis(500)
              .withChallengeWindow(400));
  private final TestWallet alice = new TestWallet(cluster, 0).fund(1_000);
  private final TestWallet shop = new TestWallet(cluster, 0).fund(100);

  @Test
  void exitDecidesALostTransferWhileAnotherZoneIsSilent() {
    alice.pay(shop, 1, "first");
    Payment rent = new Payment(shop.getAddress(), 70, "rent");
    simulation.getNetwork().partition(cluster.listReplicas(0), List.of(alice.getHost()));
    assertThat(alice.join(alice.getCore().pay(rent, Duration.ofMillis(300))).status())
        .isEqualTo(Status.UNKNOWN);
    alice.join(alice.getCore().exit(Duration.ofSeconds(4)));
    alice.waitForExitPhase(ExitView.Phase.CHALLENGE_WINDOW);
    simulation.runFor(Duration.ofSeconds(2));
    cluster.listReplicas(1).forEach(Host::crash);
    cluster.listWatchtowers(1).forEach(Host::crash);
    simulation.getNetwork().heal();

    assertThat(alice.join(alice.getCore().pay(rent, Duration.ofSeconds(4))).status())
        .isEqualTo(Status.NOT_SENT);
  }
}
