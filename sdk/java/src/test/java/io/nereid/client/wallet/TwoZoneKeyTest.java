package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A key with channels in several zones pays a reference once, and silence proves no absence. */
class TwoZoneKeyTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(3)
              .withWatchtowers(9)
              .withBlockIntervalMillis(500)
              .withChallengeWindow(400));
  private final TestWallet alice = new TestWallet(cluster, 0).fund(1_000);
  private final TestWallet shop = new TestWallet(cluster, 2).fund(100);

  @Test
  void storeThatHasNotPaidFindsThePaymentsOfALaterChannel() {
    alice.restoreInZone(1).fund(500).pay(shop, 70, "rent");

    assertThat(alice.getPayment(shop, "rent").status()).isEqualTo(Status.FINAL);
    assertThat(alice.pay(shop, 70, "rent").duplicate()).isTrue();
    assertThat(shop.getBalance()).isEqualTo(170);
  }

  @Test
  void secondChannelPaysOnlyAfterTheExitOfTheFirst() {
    alice.pay(shop, 1, "first");
    TestWallet moved = alice.restoreInZone(1).fund(500);
    PaymentResult refused = moved.pay(shop, 70, "rent");
    assertThat(refused.status()).isEqualTo(Status.ABANDONED);
    assertThat(refused.message()).contains("zone 0");

    exit(alice);
    assertThat(moved.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
    assertThat(alice.getPayment(shop, "rent").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void keyWithAnEmptiedChannelPaysFromAnotherZone() {
    alice.pay(shop, 1_000, "everything");
    exit(alice);
    TestWallet moved = alice.restoreInZone(1).fund(500);

    assertThat(moved.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
    shop.pay(alice, 100, "refill");
    assertThat(alice.pay(shop, 70, "rent").duplicate()).isTrue();
  }

  @Test
  void emptiedChannelClosesAfterADeposit() {
    alice.pay(shop, 1_000, "everything");
    exit(alice.fund(1));
    TestWallet moved = alice.restoreInZone(1).fund(500);

    assertThat(moved.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void exitedStoreFindsThePaymentsOfALaterChannel() {
    alice.pay(shop, 1, "first");
    exit(alice);
    TestWallet moved = alice.restoreInZone(1).fund(500);
    moved.pay(shop, 70, "rent");

    simulation.getNetwork().partition(listHosts(1), List.of(alice.getHost()));
    assertThat(alice.getPayment(shop, "rent").status()).isEqualTo(Status.UNKNOWN);
    simulation.getNetwork().heal();
    assertThat(alice.pay(shop, 70, "rent").duplicate()).isTrue();
  }

  @Test
  void exitedStoreDoesNotWaitForADeadZoneWhoseWatchtowersAnswer() {
    exit(alice);
    cluster.listReplicas(1).forEach(Host::crash);
    Payment rent = new Payment(shop.getAddress(), 70, "rent");

    assertThat(alice.join(alice.getCore().pay(rent, Duration.ofSeconds(2))).reason())
        .isEqualTo(AbandonReason.CHANNEL_EXITING);
  }

  @Test
  void storeWhoseFirstPaymentWasAnotherDevicesFindsAClosedChannel() {
    TestWallet moved = alice.restoreInZone(1).fund(500);
    moved.pay(shop, 70, "rent");
    exit(moved);
    assertThat(alice.restoreFromKey().pay(shop, 1, "first").status()).isEqualTo(Status.FINAL);
    alice.getBalance();

    assertThat(alice.pay(shop, 70, "rent").duplicate()).isTrue();
  }

  @Test
  void movedKeyWaitsForAnUnsealedZoneThatMayHoldAnUnreleasedPayment() {
    alice.pay(shop, 1, "first");
    simulation.getNetwork().partition(cluster.listReplicas(0), cluster.listWatchtowers(0));
    Payment rent = new Payment(shop.getAddress(), 70, "rent");
    assertThat(alice.join(alice.getCore().pay(rent, Duration.ofMillis(300))).status())
        .isEqualTo(Status.UNKNOWN);
    cluster.listReplicas(0).forEach(Host::pause);
    simulation.getNetwork().heal();
    alice.join(alice.getCore().exit(TIMEOUT));
    TestWallet moved = alice.restoreInZone(1).fund(500);

    Status lookupStatus = moved.getPayment(shop, "rent").status();
    Status paymentStatus = moved.pay(shop, 70, "rent").status();
    cluster.listReplicas(0).forEach(Host::resume);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(shop.getBalance()).isEqualTo(171);
    assertThat(List.of(lookupStatus, paymentStatus))
        .containsExactly(Status.UNKNOWN, Status.NOT_SENT);
    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
  }

  @Test
  void movedKeyWaitsForTheSilentWatchtowersOfASealedZone() {
    alice.pay(shop, 70, "rent");
    sealZoneOfAlice();
    TestWallet moved = alice.restoreInZone(1);
    simulation.getNetwork().partition(cluster.listWatchtowers(0), List.of(moved.getHost()));
    moved.fund(500);

    assertThat(moved.pay(shop, 70, "rent").status()).isEqualTo(Status.NOT_SENT);
    simulation.getNetwork().heal();
    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
  }

  @Test
  void searchOfASealedZoneWithoutAnExitWaitsForItsWatchtowers() {
    TestWallet bob = new TestWallet(cluster, 0).fund(100);
    bob.pay(shop, 70, "rent");
    sealZoneOfAlice();
    TestWallet moved = bob.restoreInZone(1);
    simulation.getNetwork().partition(cluster.listWatchtowers(0), List.of(moved.getHost()));
    moved.fund(500);

    assertThat(moved.pay(shop, 70, "rent").status()).isEqualTo(Status.NOT_SENT);
    simulation.getNetwork().heal();
    assertThat(moved.pay(shop, 70, "rent").duplicate()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/bug-new-key-waits-for-every-zone.md",
      withExceptions = AssertionError.class)
  void generatedKeyWithoutAHomeZonePaysWhileAnotherZoneAndItsWatchtowersAreDown() {
    listHosts(1).forEach(Host::crash);
    TestWallet bob = TestWallet.withGeneratedKey(cluster, 0).fund(100);

    assertThat(bob.pay(shop, 5, "tea").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void importedKeyWaitsForAZoneThatIsDownWithItsWatchtowers() {
    alice.pay(shop, 5, "tea");
    listHosts(1).forEach(Host::crash);

    assertThat(alice.restoreFromKey().pay(shop, 5, "cake").status()).isEqualTo(Status.NOT_SENT);
    assertThat(alice.pay(shop, 5, "cake").status()).isEqualTo(Status.FINAL);
  }

  /** The ledger knows nothing of a channel that only payments have funded. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstPaymentBesideASilentZoneRepeatsNoneOfItsPayments(boolean isGenerated) {
    TestWallet original = isGenerated ? TestWallet.withGeneratedKey(cluster, 0) : alice;
    TestWallet copy = original.restoreInZone(1);
    shop.pay(copy, 100, "salary");
    copy.pay(shop, 70, "rent");
    simulation.getNetwork().partition(listHosts(1), List.of(original.getHost()));
    original.fund(500);

    assertThat(original.getPayment(shop, "rent").status()).isEqualTo(Status.UNKNOWN);
    PaymentResult repeat = original.pay(shop, 70, "rent");
    assertThat(repeat.status()).isEqualTo(Status.NOT_SENT);
    assertThat(repeat.message()).contains("zone 1");
    simulation.getNetwork().heal();
    assertThat(original.pay(shop, 70, "rent").duplicate()).isTrue();
    assertThat(shop.getBalance()).isEqualTo(70);
  }

  @Test
  void storeWhoseFirstPaymentWasAnotherDevicesWaitsForASilentZone() {
    TestWallet moved = alice.restoreInZone(1).fund(500);
    moved.pay(shop, 70, "rent");
    exit(moved);
    alice.restoreFromKey().pay(shop, 1, "first");
    simulation.getNetwork().partition(listHosts(1), List.of(alice.getHost()));

    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.NOT_SENT);
    assertThat(shop.getBalance()).isEqualTo(171);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void zoneThatHasJustReturnedIsSearchedBeforeTheFirstPayment(boolean isLookup) {
    alice.restoreInZone(1).fund(500).pay(shop, 70, "rent");
    simulation.getNetwork().partition(listHosts(1), List.of(alice.getHost()));
    simulation.getNetwork().partition(listHosts(0), List.of(alice.getHost()));
    CompletableFuture<Status> status =
        isLookup
            ? alice
                .getCore()
                .getPayment(shop.getAddress(), "rent", TIMEOUT)
                .thenApply(PaymentLookup::status)
            : alice.startPayment(shop, 70, "rent").thenApply(PaymentResult::status);
    simulation.runFor(Duration.ofSeconds(17));
    simulation.getNetwork().heal();

    assertThat(alice.join(status)).isEqualTo(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(170);
  }

  @Test
  void overlappingFirstPaymentsInTwoZonesPayOnce() {
    TestWallet other = alice.restoreInZone(1).fund(500);

    Duration delay = Duration.ofMillis(500);
    for (Host replica : cluster.listReplicas(0)) {
      simulation
          .getNetwork()
          .setConditions(
              alice.getHost(), replica, NetworkConditions.RELIABLE.withDelay(delay, delay));
    }
    CompletableFuture<PaymentResult> first = alice.startPayment(shop, 70, "rent");
    simulation.runUntil(() -> !alice.getCore().listUnresolvedPayments().isEmpty(), TIMEOUT);

    other.pay(shop, 70, "rent");
    alice.join(first);

    assertThat(shop.getBalance()).isEqualTo(170);
  }

  /** The second channel is funded only after the first one's search. */
  @Test
  void firstPaymentInFlightStopsAChannelThatOpensLater() {
    CompletableFuture<PaymentResult> first = alice.startPayment(shop, 70, "rent");
    simulation.runUntil(() -> !alice.getCore().listUnresolvedPayments().isEmpty(), TIMEOUT);
    alice.getHost().pause();

    PaymentResult second = alice.restoreInZone(1).fund(500).pay(shop, 70, "rent");
    alice.getHost().resume();

    assertThat(alice.join(first).status()).isEqualTo(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(170);
    assertThat(second.reason()).isEqualTo(AbandonReason.OTHER_CHANNEL_OPEN);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4, 8, 16, 32})
  void simultaneousFirstPaymentsPayOnceAndAnExitResolvesATie(int offsetMillis) {
    TestWallet other = alice.restoreInZone(1).fund(500);
    CompletableFuture<PaymentResult> first = alice.startPayment(shop, 70, "rent");
    simulation.runFor(Duration.ofMillis(offsetMillis));
    other.pay(shop, 70, "rent");
    alice.join(first);
    exit(other);

    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(170);
  }

  @Test
  void refusedSecondChannelDoesNotStopTheFirstWhosePaymentWasRefused() {
    TestWallet other = alice.restoreInZone(1).fund(500);
    cluster.listReplicas(2).forEach(Host::crash);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(alice.pay(shop, 70, "rent").reason()).isEqualTo(AbandonReason.LINK_DOWN);
    cluster.listReplicas(2).forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(other.pay(shop, 70, "rent").reason()).isEqualTo(AbandonReason.OTHER_CHANNEL_OPEN);
    alice.getHost().restart();
    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void paymentThatWasNeverSignedStopsNoOtherChannel() {
    assertThat(alice.pay(shop, 5_000, "rent").reason()).isEqualTo(AbandonReason.INSUFFICIENT_FUNDS);

    assertThat(alice.restoreInZone(1).fund(5_000).pay(shop, 5_000, "rent").status())
        .isEqualTo(Status.FINAL);
  }

  @Test
  void channelThatAStrangerOpenedStopsNoPayment() {
    shop.pay(alice.restoreInZone(1), 1, "dust");
    assertThat(alice.pay(shop, 1, "first").status()).isEqualTo(Status.FINAL);
    alice.fund(1);
    assertThat(alice.pay(shop, 1, "second").status()).isEqualTo(Status.FINAL);
    listHosts(1).forEach(Host::crash);
    alice.getHost().restart();

    assertThat(alice.pay(shop, 1, "third").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void pendingPaymentOfAnEarlierChannelBecomesFinal() {
    alice.pay(shop, 1, "first");
    cluster.listReplicas(2).forEach(Host::pause);
    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.PENDING);
    exit(alice);
    TestWallet moved = alice.restoreInZone(1);
    assertThat(moved.getPayment(shop, "rent").status()).isEqualTo(Status.PENDING);

    cluster.listReplicas(2).forEach(Host::resume);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(moved.getPayment(shop, "rent").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void repeatOfAPendingPaymentInASealedZoneReportsItsDelivery() {
    alice.pay(shop, 1, "first");
    cluster.listReplicas(2).forEach(Host::pause);
    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.PENDING);
    cluster.listReplicas(0).forEach(Host::crash);
    cluster.listReplicas(2).forEach(Host::resume);
    sealZoneOfAlice();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(shop.getBalance()).isEqualTo(171);
    alice.getHost().restart();

    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void unknownPaymentInASealedZoneIsAbandonedOnceTheBooksAreFrozen() {
    alice.pay(shop, 1, "first");
    cluster.listReplicas(0).forEach(Host::pause);
    Payment rent = new Payment(shop.getAddress(), 70, "rent");
    assertThat(alice.join(alice.getCore().pay(rent, Duration.ofSeconds(1))).status())
        .isEqualTo(Status.UNKNOWN);
    sealZoneOfAlice();

    assertThat(alice.getPayment(shop, "rent").status()).isEqualTo(Status.NOT_FOUND);
    assertThat(alice.getCore().listUnresolvedPayments()).isEmpty();
  }

  @Test
  void creditInAnotherZoneDoesNotStopTheFirstPayment() {
    shop.pay(alice.restoreInZone(1), 1, "unsolicited");

    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void creditInASilentZoneDoesNotStopTheFirstPayment() {
    shop.pay(alice.restoreInZone(1), 1, "unsolicited");
    cluster.listReplicas(1).forEach(Host::crash);

    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void creditInASilentZoneStopsTheFirstPaymentOnlyWhileNoWatchtowerIsCurrent() {
    shop.pay(alice.restoreInZone(1), 1, "unsolicited");
    simulation.runFor(Duration.ofSeconds(2));
    cluster.listReplicas(1).forEach(Host::crash);
    List<Host> paused = cluster.listWatchtowers(1).subList(1, 3);
    paused.forEach(Host::pause);
    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.NOT_SENT);
    paused.forEach(Host::resume);

    assertThat(alice.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void creditThatAnImportedKeyHasSeenDoesNotStopItsFirstPaymentInAnOutage() {
    shop.pay(alice.restoreInZone(1), 1, "unsolicited");
    TestWallet imported = alice.restoreFromKey().fund(1);
    cluster.listReplicas(1).forEach(Host::crash);
    imported.getHost().restart();

    assertThat(imported.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void unreleasedFirstPaymentInASilentZoneIsNotRepeated() {
    TestWallet other = alice.restoreInZone(1).fund(500);
    var unused = other.startPayment(shop, 70, "rent");
    simulation.runUntil(() -> !other.getCore().listUnresolvedPayments().isEmpty(), TIMEOUT);
    simulation.getNetwork().partition(cluster.listReplicas(1), cluster.listWatchtowers(1));
    simulation.runFor(Duration.ofMillis(300));
    cluster.listReplicas(1).forEach(Host::pause);
    simulation.getNetwork().heal();

    Status status = alice.pay(shop, 70, "rent").status();
    cluster.listReplicas(1).forEach(Host::resume);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(status).isEqualTo(Status.NOT_SENT);
    assertThat(shop.getBalance()).isEqualTo(170);
  }

  /** An earlier release's first payment, in that zone's log alone, would look the same. */
  @Test
  void firstSearchOfAnImportedKeyWaitsForACreditedChannelsZone() {
    shop.pay(alice.restoreInZone(1), 1, "salary");
    cluster.listReplicas(1).forEach(Host::pause);
    TestWallet imported = alice.restoreFromKey();

    assertThat(imported.pay(shop, 70, "rent").status()).isEqualTo(Status.NOT_SENT);
    cluster.listReplicas(1).forEach(Host::resume);
    assertThat(imported.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void restoreWithoutTheLedgerShowsTheExit() {
    exit(alice);
    simulation.getHost(NodeId.LEDGER).crash();
    TestWallet restored = alice.restoreFromKey();
    restored.join(restored.getCore().restoreFromNetwork(TIMEOUT));

    assertThat(restored.getCore().getStoredBalance().balance()).isZero();
  }

  private void exit(TestWallet wallet) {
    wallet.join(wallet.getCore().exit(TIMEOUT));
    wallet.waitForExitPhase(ExitView.Phase.CHALLENGE_WINDOW);
  }

  private void sealZoneOfAlice() {
    simulation.runFor(Duration.ofSeconds(2));
    cluster.listReplicas(0).forEach(Host::crash);
    exit(alice);
    simulation.runFor(Duration.ofSeconds(10));
  }

  private List<Host> listHosts(int zone) {
    return Stream.concat(
            cluster.listReplicas(zone).stream(), cluster.listWatchtowers(zone).stream())
        .toList();
  }
}
