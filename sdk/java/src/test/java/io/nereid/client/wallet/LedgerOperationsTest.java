package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LedgerOperationsTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(3);
  private final Simulation simulation = cluster.getSimulation();
  private final TestWallet alice = new TestWallet(cluster, 0).fund(10_000);
  private final TestWallet shop = new TestWallet(cluster, 1);

  @Test
  void withdrawsAndDepositsOncePerReference() {
    for (int i = 0; i < 2; i++) {
      assertThat(alice.join(alice.getCore().withdraw(4_000, "out", TIMEOUT)).status())
          .isEqualTo(Status.FINAL);
    }
    for (int i = 0; i < 2; i++) {
      assertThat(
              alice
                  .join(alice.getCore().deposit(alice.getSigner().key(), 3_000, "in", TIMEOUT))
                  .status())
          .isEqualTo(Status.FINAL);
    }

    assertThat(alice.getBalance()).isEqualTo(9_000);
    assertThat(alice.getLedgerBalance()).isEqualTo(1_000);
    assertThatThrownBy(
            () ->
                alice.join(
                    alice.getCore().deposit(alice.getSigner().key(), 3_000, "unfunded", TIMEOUT)))
        .isInstanceOf(ApiException.class);
  }

  @Test
  void rejectionOfADepositIsFinalAndTheReferenceCanBeUsedAgain() {
    TestWallet owner = new TestWallet(cluster, 0);
    SigningKey accountKey = SigningKey.generate(cluster.getSimulation().getRandom());
    Supplier<DepositResult> deposit =
        () -> owner.join(owner.getCore().deposit(accountKey, 100, "funds", TestWallet.TIMEOUT));
    assertThatThrownBy(deposit::get)
        .isInstanceOfSatisfying(
            ApiException.class, it -> assertThat(it.getError().outcomeKnown()).isTrue());

    cluster.submitClaim(
        new DepositOrder(
                cluster.getGenesis().computeNetworkId(),
                cluster.getTreasuryKey().getPublicKey(),
                Address.ofLedgerAccount(accountKey.getPublicKey()),
                200,
                Hash.ZERO)
            .sign(cluster.getTreasuryKey()));
    assertThat(deposit.get().duplicate()).isFalse();
    assertThat(owner.getBalance()).isEqualTo(100);
  }

  @Test
  void depositOutlastsLedgerRestartAndReportsSilentZone() {
    cluster.listReplicas(1).forEach(Host::pause);
    CompletableFuture<DepositResult> deposit =
        shop.getCore().deposit(cluster.getTreasuryKey(), 5, "float", Duration.ofSeconds(5));
    simulation.runFor(Duration.ofMillis(10));
    simulation.getHost(NodeId.LEDGER).restart();

    assertThat(shop.join(deposit).status()).isEqualTo(Status.PENDING);
    cluster.listReplicas(1).forEach(Host::resume);
    assertThat(
            shop.join(shop.getCore().deposit(cluster.getTreasuryKey(), 5, "float", TIMEOUT))
                .status())
        .isEqualTo(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(5);
  }

  @Test
  void exitsFromLiveZone() {
    alice.pay(shop, 700, "order");

    assertExit(alice, EvidenceSource.ZONE, 9_300);
    assertThat(alice.pay(shop, 1, "after the exit").reason())
        .isEqualTo(AbandonReason.CHANNEL_EXITING);
    assertThat(alice.getBalance()).isZero();
  }

  @Test
  void balanceExcludesPayoutBeforeTheZoneLearnsOfIt() {
    alice.join(alice.getCore().exit(TIMEOUT));
    alice.waitForExitPhase(ExitView.Phase.CHALLENGE_WINDOW);
    simulation
        .getNetwork()
        .partition(cluster.listReplicas(0), List.of(simulation.getHost(NodeId.LEDGER)));
    alice.waitForExitPhase(ExitView.Phase.PAID);

    assertThat(alice.getViewer().getView().balance().signum()).isPositive();
    assertThat(alice.getBalance()).isZero();
    assertThat(alice.getViewer().getBalance().balance()).isZero();
  }

  @Test
  void exitsWithKeyAloneThroughWatchtowers() {
    alice.pay(shop, 700, "order");
    simulation.runFor(Duration.ofSeconds(1));
    cluster.listReplicas(0).forEach(Host::crash);

    assertExit(alice.restoreFromKey(), EvidenceSource.WATCHTOWERS, 9_300);
  }

  @Test
  void exitsFromOwnFilesOrBackupWithEveryServerGone() {
    alice.pay(shop, 700, "order");
    shop.pay(alice, 200, "change");
    alice.getBalance();
    EvidenceBackup backup = shop.getCore().exportEvidence();
    simulation.runFor(Duration.ofSeconds(10));
    stopZonesAndWatchtowers(0, 1);
    alice.getHost().losePower();
    alice.getHost().start();
    TestWallet restored = shop.restoreFromKey();
    restored.join(restored.getCore().importEvidence(backup, TIMEOUT));

    assertExit(alice, EvidenceSource.WALLET, 9_500);
    assertExit(restored, EvidenceSource.WALLET, 500);
    assertThatThrownBy(() -> alice.getCore().importEvidence(backup, TIMEOUT))
        .hasMessageContaining("the evidence is for");
  }

  @Test
  void payeeHoldsStaleExitUntilItsStateIsOpened() {
    EvidenceBackup stale = alice.getCore().exportEvidence();
    alice.pay(shop, 300, "earlier order");
    alice.pay(shop, 400, "order");
    List<DebitEvidence> challenges = new ArrayList<>();
    Runnable startChallenger =
        () ->
            new ExitChallenger(
                    shop.getNetwork(),
                    shop.getHost().getDisk().openDirectory("challenger"),
                    shop.getSigner().toCredentials())
                .run(challenges::add);
    startChallenger.run();
    simulation.runFor(Duration.ofSeconds(10));
    stopZonesAndWatchtowers(0, 1);
    shop.getHost().losePower();
    shop.getHost().start();
    startChallenger.run();

    TestWallet staleWallet = alice.restoreFromKey();
    staleWallet.join(staleWallet.getCore().importEvidence(stale, TIMEOUT));
    staleWallet.join(staleWallet.getCore().exit(TIMEOUT));

    waitForPhase(staleWallet, ExitView.Phase.PAID);
    assertThat(challenges).extracting(debit -> debit.terms().reference()).containsExactly("order");
    assertExit(alice, EvidenceSource.WALLET, 9_300);
  }

  @Test
  void subtractsChallengedPaymentWhoseOutcomeNeverArrived() {
    alice.pay(shop, 100, "answered");
    simulation.getNetwork().partitionOneWay(cluster.listReplicas(0), List.of(alice.getHost()));
    assertThat(alice.pay(shop, 700, "unanswered").status()).isEqualTo(Status.UNKNOWN);
    new ExitChallenger(
            shop.getNetwork(),
            shop.getHost().getDisk().openDirectory("challenger"),
            shop.getSigner().toCredentials())
        .run(_ -> {});
    simulation.runFor(Duration.ofSeconds(2));
    stopZonesAndWatchtowers(0, 1);

    alice.join(alice.getCore().exit(TIMEOUT));

    assertExit(alice, EvidenceSource.WALLET, 9_200);
  }

  private void stopZonesAndWatchtowers(int... zones) {
    Arrays.stream(zones).forEach(zone -> cluster.listReplicas(zone).forEach(Host::crash));
    cluster.listWatchtowers(0).forEach(Host::crash);
  }

  private void assertExit(TestWallet wallet, EvidenceSource expectedSource, long expectedPayout) {
    assertThat(wallet.join(wallet.getCore().exit(TIMEOUT)).evidenceSource())
        .isEqualTo(expectedSource);
    waitForPhase(wallet, ExitView.Phase.PAID);
    assertThat(wallet.getLedgerBalance()).isEqualTo(expectedPayout);
  }

  private ExitView waitForPhase(TestWallet wallet, ExitView.Phase phase) {
    return cluster.pollUntil(
        "exit phase " + phase,
        Duration.ofMinutes(4),
        () -> {
          simulation.runFor(Duration.ofMillis(500));
          return wallet
              .join(wallet.getCore().getExitStatus(TIMEOUT))
              .filter(exit -> exit.phase() == phase);
        });
  }
}
