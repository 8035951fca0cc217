package io.nereid.testkit.chaos.exit;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.ClusterOptions;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Destroys a zone and all its watchtowers after it has shown a payee a credit whose
 * countersignature reached neither the payer's zone nor the ledger. The payee's exit must stop the
 * reclaim.
 */
final class LostCredits extends CrowdScenario {
  private static final int PAYER_ZONE = ZONE + 1;
  private static final long DEPOSIT = 100_000;
  private static final long PAYMENT = 2_500;

  private final ExitOptions options;

  LostCredits(ExitOptions options) {
    super(Crowd.NONE);
    this.options = options;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return options.configureLedger(cluster, 100, 80).withWatchtowers(3 * cluster.zoneCount());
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
    try (Wallet payer = createWallet(run, PAYER_ZONE);
        Wallet payee = createWallet(run, ZONE)) {
      SigningKey treasury = run.getCluster().getTreasuryKey();
      Wallets.requireFinal("the deposit", payer.deposit(treasury, DEPOSIT, "funds").status());
      run.waitUntilHealthy();
      LedgerTally ledger = new LedgerTally(run);

      var _ = run.beginFault("destroy-zone-and-watchtowers", "zone " + ZONE);
      List<NodeId> lostNodes = new ArrayList<>(NodeId.listReplicas(ZONE));
      lostNodes.addAll(Zones.listWatchtowers(run, ZONE));
      Waits.waitUntil("a credit in the cut-off zone", () -> tryPay(run, lostNodes, payer, payee));
      Zones.destroyNodes(run, lostNodes);
      silenceZone(ZONE);

      CreditRecord credit = Objects.requireNonNull(payee.exportEvidence().evidence().credit());
      run.getChecker().recordCredits(payee.getAddress(), 1, List.of(credit));
      long linkSequence = Objects.requireNonNull(credit.debit()).linkSequence();
      long booksCount = readReceivedCount(ledger);
      payee.exit();
      run.recordMeasurement("received_by_exit", readReceivedCount(ledger) - booksCount);
      run.require(
          booksCount < linkSequence && readReceivedCount(ledger) == linkSequence,
          "ReceivedCursor",
          "the exit raised the cursor from %d to %d, expected %d"
              .formatted(booksCount, readReceivedCount(ledger), linkSequence));
      Zones.filePayeeReceipts(run, ZONE);

      ledger.waitForPayouts();
      ledger.waitForReclaims(ZONE);
      Zones.waitForOtherZones(run, ledger, ZONE);
      List<Long> balances = List.of(payer.getBalance().balance(), payee.getLedgerBalance());
      List<Long> expected = List.of(DEPOSIT - PAYMENT, PAYMENT);
      run.require(
          balances.equals(expected),
          "ExactExits",
          "the payer and the payee have " + balances + ", expected " + expected);
      run.recordMeasurement("reclaims", ledger.getReclaimCount());
    }
  }

  /** Returns false, after a heal, if the payer's zone found the link down before it signed. */
  private static boolean tryPay(ChaosRun run, List<NodeId> lostNodes, Wallet payer, Wallet payee) {
    run.getProxies().blockTraffic(lostNodes, Zones.listOtherNodes(run, lostNodes));
    CompletableFuture<PaymentResult> payment =
        payer.payAsync(new Payment(payee.getAddress(), PAYMENT, "order"));
    Waits.waitUntil(
        "a credit or a refusal", () -> payment.isDone() || payee.getBalance().balance() == PAYMENT);
    if (payment.isDone()) {
      run.getProxies().healAll();
      run.waitUntilHealthy();
    }
    return !payment.isDone();
  }

  private static Wallet createWallet(ChaosRun run, int zone) {
    return Wallets.openWallet(
        Wallets.createWallet(run, zone, SigningKey.generate(run.getRandom())));
  }

  private static long readReceivedCount(LedgerTally ledger) {
    return ledger.readCursors(PAYER_ZONE).links().get(ZONE).peerReceivedCount();
  }
}
