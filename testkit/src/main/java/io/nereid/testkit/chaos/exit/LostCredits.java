package io.nereid.testkit.chaos.exit;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.ClusterOptions;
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

/**
 * Destroys a zone and all its watchtowers after it has shown a payee a credit whose
 * countersignature reached neither the payer's zone nor the ledger. The payee's exit must stop the
 * reclaim.
 */
final class LostCredits extends CrowdScenario {
  private static final int PAYER_ZONE = ZONE + 1;
  private static final long DEPOSIT = 100_000;
  private static final long PAYMENT = 2_500;
  private static final Duration PAYMENT_TIMEOUT = Duration.ofSeconds(2);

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
      run.getProxies().blockTraffic(lostNodes, Zones.listOtherNodes(run, lostNodes));
      payer.setTimeout(PAYMENT_TIMEOUT);
      PaymentResult payment = payer.pay(payee.getAddress(), PAYMENT, "order");
      payer.setTimeout(Waits.RECOVERY_TIMEOUT);
      if (payment.status() != PaymentResult.Status.PENDING
          && payment.status() != PaymentResult.Status.UNKNOWN) {
        throw new ScenarioFailure(
            "the payment ended with " + payment.status() + ", expected PENDING");
      }
      Waits.waitUntil("the payee's credit", () -> payee.getBalance().balance() == PAYMENT);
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

  private static Wallet createWallet(ChaosRun run, int zone) {
    return Wallets.openWallet(
        Wallets.createWallet(run, zone, SigningKey.generate(run.getRandom())));
  }

  private static long readReceivedCount(LedgerTally ledger) {
    return ledger.readCursors(PAYER_ZONE).links().get(ZONE).peerReceivedCount();
  }
}
