package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.simulator.Host;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A key whose exit from zone 0 is paid does not depend on that zone's replicas. */
class ExitedZoneOutageTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(6);
  private final TestWallet alice = new TestWallet(cluster, 0).fund(1_000);
  private final TestWallet shop = new TestWallet(cluster, 1).fund(100);
  private TestWallet newStore;

  @BeforeEach
  void moveKeyToZoneOne() {
    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
    alice.join(alice.getCore().exit(TIMEOUT));
    alice.waitForExitPhase(ExitView.Phase.PAID);
    TestWallet moved = alice.restoreInZone(1).fund(500);
    assertThat(moved.pay(shop, 1, "after the move").status()).isEqualTo(Status.FINAL);
    newStore = moved.restoreFromKey();
  }

  @Test
  void newStorePaysWhileTheExitedZoneIsUp() {
    assertThat(newStore.pay(shop, 5, "tea").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void newStorePaysWhileTheExitedZoneIsDown() {
    cluster.listReplicas(0).forEach(Host::crash);

    PaymentResult result = newStore.pay(shop, 5, "tea");

    assertThat(result.status()).as("status of %s", result).isEqualTo(Status.FINAL);
    assertThat(newStore.pay(shop, 70, "rent").duplicate()).isTrue();
  }

  @Test
  void keyPaysInTheChallengeWindowWhileTheZoneThatApprovedItsExitIsDown() {
    TestWallet bob = new TestWallet(cluster, 0).fund(1_000);
    bob.pay(shop, 70, "rent");
    bob.join(bob.getCore().exit(TIMEOUT));
    bob.waitForExitPhase(ExitView.Phase.CHALLENGE_WINDOW);
    TestWallet moved = bob.restoreInZone(1).fund(500);
    cluster.listReplicas(0).forEach(Host::crash);

    assertThat(moved.pay(shop, 5, "tea").status()).isEqualTo(Status.FINAL);
    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
    assertThat(bob.join(bob.getCore().getExitStatus(TIMEOUT)).orElseThrow().phase())
        .isEqualTo(ExitView.Phase.CHALLENGE_WINDOW);
  }
}
