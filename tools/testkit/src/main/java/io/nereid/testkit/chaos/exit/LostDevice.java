package io.nereid.testkit.chaos.exit;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.EvidenceBackup;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.operator.AuditClient;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.AuditVerifier;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Directories;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Destroys a zone, its watchtowers and an owner's device. The owner's backup lacks three payments:
 * one in the zone's books on the ledger, and two above them, to this zone and to another.
 */
final class LostDevice extends CrowdScenario {
  private static final int OTHER_ZONE = ZONE + 1;
  private static final long DEPOSIT = 100_000;
  private static final long BACKED_UP_PAYMENT = 5_000;
  private static final long SETTLED_PAYMENT = 1;
  private static final long CROSS_ZONE_PAYMENT = 2_500;
  private static final long SAME_ZONE_PAYMENT = 30_000;
  private static final long MERCHANT_TOTAL =
      BACKED_UP_PAYMENT + SETTLED_PAYMENT + CROSS_ZONE_PAYMENT;

  private final ExitOptions options;

  LostDevice(ExitOptions options) {
    super(Crowd.NONE);
    this.options = options;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return options.configureLostWatchtowers(cluster);
  }

  @Override
  public boolean needsProxy(NodeId source, NodeId destination) {
    return source.equals(NodeId.LEDGER) || destination.equals(NodeId.LEDGER);
  }

  @Override
  public boolean endsIdle() {
    return false;
  }

  @Override
  public void run(ChaosRun run) {
    SigningKey ownerKey = SigningKey.generate(run.getRandom());
    Path device = Wallets.createWallet(run, ZONE, ownerKey);
    LedgerTally ledger = new LedgerTally(run);
    try (Wallet neighbor = Wallets.openNewWallet(run, ZONE);
        Wallet merchant = Wallets.openNewWallet(run, OTHER_ZONE)) {
      EvidenceBackup backup;
      PaymentResult settled;
      try (Wallet owner = Wallets.openWallet(device)) {
        run.waitUntilHealthy();
        SigningKey treasury = run.getCluster().getTreasuryKey();
        Wallets.requireFinal("the deposit", owner.deposit(treasury, DEPOSIT, "funds").status());
        makePayment(owner, merchant, BACKED_UP_PAYMENT);
        backup = owner.exportEvidence();
        settled = makePayment(owner, merchant, SETTLED_PAYMENT);
        Zones.waitForOtherZones(run, ledger, List.of());
        loseZone(run, ledger, owner, neighbor, merchant);
      }
      Directories.deleteTree(device);

      try (Wallet restored = Wallets.openWallet(Wallets.createWallet(run, ZONE, ownerKey))) {
        restored.importEvidence(backup);
        restored.exit();
        // The books hold only this payment's sum, so its payee must prove it.
        new Owners(run)
            .fileClaims(
                List.of(new Claim.Challenge(restored.getAddress(), null, null, settled.debit())));
        ledger.waitUntil("the seal", ledger.getWindow(), head -> head.getZone(ZONE).isSealed());
        neighbor.exit();
        ledger.waitForPayouts();
        ledger.waitForDeliveries(ZONE);
        Wallets.requireFinal("the withdrawal", merchant.withdraw(MERCHANT_TOTAL, "all").status());
        requireBalances(run, restored, neighbor, merchant);
      }
    }
    Zones.waitForOtherZones(run, ledger, ZONE);
    requireFreshAudit(run);
  }

  private void loseZone(
      ChaosRun run, LedgerTally ledger, Wallet owner, Wallet neighbor, Wallet merchant) {
    List<NodeId> lostNodes = new ArrayList<>(NodeId.listReplicas(ZONE));
    lostNodes.addAll(Zones.listWatchtowers(run, ZONE));
    var _ = run.beginFault("destroy-zone-watchtowers-and-device", "zone " + ZONE);
    run.getProxies().blockTraffic(lostNodes, List.of(NodeId.LEDGER));
    PaymentResult unsettled = makePayment(owner, merchant, CROSS_ZONE_PAYMENT);
    makePayment(owner, neighbor, SAME_ZONE_PAYMENT);
    // A wallet stores a credit when it reads its balance.
    neighbor.getBalance();
    Zones.destroyNodes(run, lostNodes);
    silenceZone(ZONE);
    long height = Objects.requireNonNull(unsettled.debit()).inclusion().header().height();
    run.recordMeasurement(
        "blocks_above_books", height - ledger.update().getZone(ZONE).booksHeight());
  }

  private static PaymentResult makePayment(Wallet payer, Wallet payee, long amount) {
    PaymentResult result = payer.pay(payee.getAddress(), amount, "order-" + amount);
    Wallets.requireFinal("a payment", result.status());
    return result;
  }

  private static void requireBalances(
      ChaosRun run, Wallet owner, Wallet neighbor, Wallet merchant) {
    List<Long> balances =
        List.of(owner.getLedgerBalance(), neighbor.getLedgerBalance(), merchant.getLedgerBalance());
    List<Long> expected =
        List.of(DEPOSIT - MERCHANT_TOTAL - SAME_ZONE_PAYMENT, SAME_ZONE_PAYMENT, MERCHANT_TOTAL);
    run.require(
        balances.equals(expected),
        "ExactExits",
        "the owner, the neighbor and the merchant have " + balances + ", expected " + expected);
  }

  private static void requireFreshAudit(ChaosRun run) {
    AuditProof proof =
        run.getClients().call(it -> new AuditClient(it).fetchNext(Waits.RECOVERY_TIMEOUT));
    List<Integer> unverifiedZones =
        new AuditVerifier(run.getCluster().getClientConfig().genesis())
            .verifyCurrent(proof, System.currentTimeMillis())
            .zonesWithoutCheckpoint();
    run.require(
        unverifiedZones.equals(List.of(ZONE)),
        "FreshAudit",
        "the unverified zones are " + unverifiedZones + ", expected only zone " + ZONE);
  }
}
