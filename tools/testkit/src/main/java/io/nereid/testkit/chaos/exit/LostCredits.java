package io.nereid.testkit.chaos.exit;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.ClusterOptions;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.ScenarioFailure;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Destroys a zone and all its watchtowers after it has shown a payee a credit whose
 * countersignature reached neither the payer's zone nor the ledger. The ledger delivers that
 * transfer too, and the payee's exit must pay it once.
 */
final class LostCredits extends CrowdScenario {
  private static final int PAYER_ZONE = ZONE + 1;
  private static final long DEPOSIT = 100_000;
  private static final long PAYMENT = 2_500;

  private final ExitOptions options;
  private int attemptCount;
  private long paidAmount;

  LostCredits(ExitOptions options) {
    super(Crowd.NONE);
    this.options = options;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return options.configureLostWatchtowers(cluster);
  }

  @Override
  public boolean needsProxy(NodeId source, NodeId destination) {
    return true;
  }

  @Override
  public boolean endsIdle() {
    return false;
  }

  @Override
  public void run(ChaosRun run) {
    try (Wallet payer = Wallets.openNewWallet(run, PAYER_ZONE);
        Wallet payee = Wallets.openNewWallet(run, ZONE)) {
      SigningKey treasury = run.getCluster().getTreasuryKey();
      Wallets.requireFinal("the deposit", payer.deposit(treasury, DEPOSIT, "funds").status());
      run.waitUntilHealthy();
      LedgerTally ledger = new LedgerTally(run);

      var _ = run.beginFault("destroy-zone-and-watchtowers", "zone " + ZONE);
      List<NodeId> lostNodes = new ArrayList<>(NodeId.listReplicas(ZONE));
      lostNodes.addAll(Zones.listWatchtowers(run, ZONE));
      Waits.waitUntil("a credit in the cut-off zone", () -> tryPay(run, lostNodes, payer, payee));
      run.recordMeasurement("attempts", attemptCount);
      Zones.destroyNodes(run, lostNodes);
      silenceZone(ZONE);

      CreditRecord credit = Objects.requireNonNull(payee.exportEvidence().evidence().credit());
      run.getChecker().recordCredits(payee.getAddress(), paidAmount / PAYMENT, List.of(credit));
      long linkSequence = Objects.requireNonNull(credit.debit()).linkSequence();
      run.recordMeasurement("credits_above_books", linkSequence - readReceivedCount(ledger));
      payee.exit();

      ledger.waitForPayouts();
      ledger.waitForDeliveries(ZONE);
      Zones.waitForOtherZones(run, ledger, ZONE);
      List<Long> balances = List.of(payer.getBalance().balance(), payee.getLedgerBalance());
      List<Long> expected = List.of(DEPOSIT - paidAmount, paidAmount);
      run.require(
          balances.equals(expected),
          "ExactExits",
          "the payer and the payee have " + balances + ", expected " + expected);
      run.recordMeasurement("deliveries", ledger.getDeliveryCount());
    }
  }

  /**
   * Returns false, after a heal, if the payer's zone found the link down before it signed. A credit
   * that the payee cannot read in time fails a timing check.
   */
  private boolean tryPay(ChaosRun run, List<NodeId> lostNodes, Wallet payer, Wallet payee) {
    // Half a window without the ledger fences the watchtowers, and then no read is answered.
    Genesis genesis = run.getCluster().getClientConfig().genesis();
    Duration timeout =
        Duration.ofMillis(genesis.blockIntervalMillis())
            .multipliedBy(genesis.challengeWindow() / 3);
    long expectedBalance = paidAmount + PAYMENT;
    run.getProxies().blockTraffic(lostNodes, Zones.listOtherNodes(run, lostNodes));
    CompletableFuture<PaymentResult> payment =
        payer.payAsync(new Payment(payee.getAddress(), PAYMENT, "order-" + ++attemptCount));
    BooleanSupplier hasResult =
        () -> payment.isDone() || payee.getBalance().balance() == expectedBalance;
    // A balance read blocks for longer than the timeout, so another thread makes it.
    CompletableFuture<Boolean> read =
        CompletableFuture.supplyAsync(
            () -> Waits.tryWaitUntil(timeout, hasResult), Thread::startVirtualThread);
    boolean isCredited =
        Waits.tryWaitUntil(timeout, read::isDone)
            && read.exceptionally(_ -> false).join()
            && !payment.isDone();
    if (!isCredited) {
      run.getProxies().healAll();
      run.waitUntilHealthy();
      Waits.waitUntil("the payment and the read end", () -> payment.isDone() && read.isDone());
      if (read.isCompletedExceptionally()) {
        throw new ScenarioFailure("the payee's read failed: " + read.exceptionNow());
      }
      if (payment.join().status() == PaymentResult.Status.ABANDONED) {
        return false;
      }
      Wallets.requireFinal("the payment", payment.join().status());
      run.requireTiming(
          false,
          "Progress",
          "the payer's zone signed, but the payee saw no credit within %d ms"
              .formatted(timeout.toMillis()));
    }
    paidAmount = expectedBalance;
    return isCredited;
  }

  private static long readReceivedCount(LedgerTally ledger) {
    return ledger.readCursors(PAYER_ZONE).links().get(ZONE).peerReceivedCount();
  }
}
