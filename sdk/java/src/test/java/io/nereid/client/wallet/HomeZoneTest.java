package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.ZoneOptions;
import io.nereid.zone.state.ExecutionRules;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A key pays only from its home channel until that is closed, and so needs no other zone. */
class HomeZoneTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(3).withWatchtowers(9).withChallengeWindow(400));
  private final TestWallet alice = TestWallet.withHomeKey(cluster, 0);
  private final TestWallet shop = TestWallet.withHomeKey(cluster, 2).fund(1_000);

  /** The first rules log no revocation, and so no {@link FirstPaymentFlag}. */
  @Test
  void onlyAKeyWithoutAHomeZoneWaitsForTheUpgradeOfTheFirstReleasesRules() {
    SimulatedCluster old =
        new SimulatedCluster(
            new Simulation(2),
            SimulatedCluster.Options.ofZones(1),
            ZoneOptions.DEFAULT.withMaxRules(ExecutionRules.V1),
            StoreOptions.DEFAULT);
    TestWallet newKey = TestWallet.withHomeKey(old, 0).fund(100);
    TestWallet oldKey = new TestWallet(old, 0).fund(100);

    assertThat(newKey.pay(oldKey, 5, "tea").status()).isEqualTo(Status.FINAL);
    PaymentResult blocked = oldKey.pay(newKey, 5, "cake");
    assertThat(blocked.status()).isEqualTo(Status.NOT_SENT);
    assertThat(blocked.toString()).contains("rules_version is 1");

    for (Host replica : old.listReplicas(0)) {
      old.upgradeNode(replica.getNodeId());
      replica.restart();
      old.getSimulation().runFor(Duration.ofSeconds(5));
    }
    assertThat(oldKey.pay(newKey, 5, "cake").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void depositsPaysAndRestoresWhileAnotherZoneAndItsWatchtowersAreDown() {
    listHosts(1).forEach(Host::crash);
    Duration start = simulation.getElapsedTime();

    assertThat(alice.fund(100).pay(shop, 5, "tea").status()).isEqualTo(Status.FINAL);
    assertThat(alice.getPayment(shop, "cake").status()).isEqualTo(Status.NOT_FOUND);
    TestWallet restored = alice.restoreFromKey();
    assertThat(restored.join(restored.getCore().restoreFromNetwork(TIMEOUT)))
        .isEqualTo(EvidenceSource.ZONE);
    assertThat(restored.pay(shop, 5, "tea").duplicate()).isTrue();
    assertThat(restored.pay(shop, 5, "cake").status()).isEqualTo(Status.FINAL);
    // In simulated time. A search gives a silent zone at least 4 s.
    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void otherChannelWaitsForTheExitOfAHomeChannelThatWasNeverFunded() {
    TestWallet copy = alice.restoreInZone(1);
    shop.pay(copy, 100, "salary");

    assertThat(copy.pay(shop, 70, "rent").reason()).isEqualTo(AbandonReason.OTHER_CHANNEL_OPEN);
    assertThatThrownBy(() -> copy.fund(1)).hasMessageContaining("home channel");
    assertThat(alice.fund(100).pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
    assertThat(copy.pay(shop, 70, "rent").duplicate()).isTrue();
    assertThat(shop.getBalance()).isEqualTo(970);
  }

  @Test
  void moveKeepsReferencesAndDeposits() {
    deposit(alice, "savings");
    alice.pay(shop, 70, "rent");
    exit(alice);
    TestWallet moved = alice.restoreInZone(1);

    assertThat(deposit(moved, "savings").duplicate()).isTrue();
    assertThat(deposit(moved, "bonus").duplicate()).isFalse();
    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
    assertThat(moved.pay(shop, 5, "tea").status()).isEqualTo(Status.FINAL);
    for (TestWallet home : List.of(alice, alice.restoreFromKey())) {
      assertThat(home.pay(shop, 5, "tea").duplicate()).isTrue();
      assertThat(deposit(home, "bonus").duplicate()).isTrue();
    }
    assertThat(shop.getBalance()).isEqualTo(1_075);
  }

  @Test
  void exitedHomeChannelReportsItsExitWhileTheZoneOfAMovedCopyIsSilent() {
    alice.fund(100).pay(shop, 70, "rent");
    exit(alice);
    alice.restoreInZone(1).fund(100).pay(shop, 5, "tea");
    listHosts(1).forEach(Host::pause);

    for (TestWallet home : List.of(alice, alice.restoreFromKey())) {
      Duration start = simulation.getElapsedTime();
      Payment tea = new Payment(shop.getAddress(), 5, "tea");
      PaymentResult result = home.join(home.getCore().pay(tea, Duration.ofSeconds(100)));
      assertThat(result.status()).isEqualTo(Status.NOT_SENT);
      assertThat(result.reason()).isEqualTo(AbandonReason.CHANNEL_EXITING);
      assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofSeconds(11));
      assertThat(home.pay(shop, 70, "rent").duplicate()).isTrue();
    }
    listHosts(1).forEach(Host::resume);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(alice.pay(shop, 5, "tea").duplicate()).isTrue();
    assertThat(alice.pay(shop, 5, "cake").status()).isEqualTo(Status.ABANDONED);
  }

  @Test
  void restoredExitedChannelFindsAQueuedCallsPaymentWhileAnotherZoneIsSilent() {
    alice.fund(100).pay(shop, 70, "rent");
    alice.pay(shop, 5, "tea");
    exit(alice);
    listHosts(1).forEach(Host::pause);
    TestWallet restored = alice.restoreFromKey();

    List<PaymentResult> results =
        restored.joinAll(
            List.of(
                restored.startPayment(shop, 5, "cake"), restored.startPayment(shop, 70, "rent")));

    assertThat(results.getFirst().reason()).isEqualTo(AbandonReason.CHANNEL_EXITING);
    assertThat(results.getLast().status()).isEqualTo(Status.FINAL);
  }

  @Test
  void onlyOneChannelPaysAfterTheHomeChannelHasClosed() {
    exit(alice.fund(1));
    alice.restoreInZone(1).fund(100).pay(shop, 70, "rent");
    TestWallet third = alice.restoreInZone(2).fund(100);

    assertThat(third.pay(shop, 70, "rent").duplicate()).isTrue();
    assertThat(third.pay(shop, 5, "tea").reason()).isEqualTo(AbandonReason.OTHER_CHANNEL_OPEN);
  }

  @Test
  void movedKeyWaitsForAHomeZoneThatMayHoldAnUnreleasedFirstPayment() {
    alice.fund(100).getBalance();
    simulation.getNetwork().partition(cluster.listReplicas(0), cluster.listWatchtowers(0));
    Payment rent = new Payment(shop.getAddress(), 70, "rent");
    assertThat(alice.join(alice.getCore().pay(rent, Duration.ofMillis(300))).status())
        .isEqualTo(Status.UNKNOWN);
    cluster.listReplicas(0).forEach(Host::pause);
    simulation.getNetwork().heal();
    alice.join(alice.getCore().exit(TIMEOUT));
    TestWallet moved = alice.restoreInZone(1).fund(500);

    assertThat(moved.pay(shop, 70, "rent").status()).isEqualTo(Status.NOT_SENT);
    cluster.listReplicas(0).forEach(Host::resume);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
    assertThat(shop.getBalance()).isEqualTo(1_070);
  }

  @Test
  void keyMovesOutOfASealedHomeZone() {
    alice.fund(100).pay(shop, 70, "rent");
    simulation.runFor(Duration.ofSeconds(2));
    cluster.listReplicas(0).forEach(Host::crash);
    exit(alice);
    simulation.runFor(Duration.ofSeconds(10));
    TestWallet moved = alice.restoreInZone(1).fund(100);

    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
    assertThat(moved.pay(shop, 5, "tea").status()).isEqualTo(Status.FINAL);
    assertThat(alice.getPayment(shop, "tea").status()).isEqualTo(Status.FINAL);
  }

  private DepositResult deposit(TestWallet wallet, String reference) {
    return wallet.join(wallet.getCore().deposit(cluster.getTreasuryKey(), 100, reference, TIMEOUT));
  }

  private void exit(TestWallet wallet) {
    wallet.join(wallet.getCore().exit(TIMEOUT));
    wallet.waitForExitPhase(ExitView.Phase.CHALLENGE_WINDOW);
  }

  private List<Host> listHosts(int zone) {
    return Stream.concat(
            cluster.listReplicas(zone).stream(), cluster.listWatchtowers(zone).stream())
        .toList();
  }
}
