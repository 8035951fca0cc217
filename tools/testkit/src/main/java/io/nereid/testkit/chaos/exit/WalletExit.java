package io.nereid.testkit.chaos.exit;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.EvidenceSource;
import io.nereid.cluster.ClusterOptions;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Destroys a zone and all its watchtowers. Two wallets then exit with only their own files. */
final class WalletExit extends CrowdScenario {
  private static final long DEPOSIT = 100_000;
  private static final long SAME_ZONE_PAYMENT = 30_000;
  private static final long CROSS_ZONE_PAYMENT = 2_500;
  private static final long WITHDRAWAL = 700;

  private final ExitOptions options;

  WalletExit(ExitOptions options) {
    super(Crowd.NONE);
    this.options = options;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return options.configureLostWatchtowers(cluster);
  }

  /** Nobody can read the lost zone's channels any more, or complete a new audit cut. */
  @Override
  public boolean endsIdle() {
    return false;
  }

  @Override
  public void run(ChaosRun run) {
    Path payer = Wallets.createWallet(run, ZONE, SigningKey.generate(run.getRandom()));
    Path payee = Wallets.createWallet(run, ZONE, SigningKey.generate(run.getRandom()));
    makePayments(run, payer, payee);
    LedgerTally ledger = new LedgerTally(run);

    var _ = run.beginFault("destroy-zone-and-watchtowers", "zone " + ZONE);
    Zones.destroyReplicas(run, ZONE);
    Zones.destroyNodes(run, Zones.listWatchtowers(run, ZONE));
    silenceZone(ZONE);

    try (Wallet first = Wallets.openWallet(payer);
        Wallet second = Wallets.openWallet(payee)) {
      Stream.of(first, second)
          .parallel()
          .map(wallet -> wallet.exit().evidenceSource())
          .forEach(
              source ->
                  run.require(
                      source == EvidenceSource.WALLET,
                      "OwnFiles",
                      "the evidence is from " + source));
      ledger.waitUntil("both exits", 0, _ -> ledger.getExits().size() == 2);
      ledger.waitForPayouts();
      // A ledger account receives its key's withdrawals and its exit payout.
      int exactCount =
          countExact(run, first, DEPOSIT - SAME_ZONE_PAYMENT - CROSS_ZONE_PAYMENT)
              + countExact(run, second, SAME_ZONE_PAYMENT);
      run.recordMeasurement("exits", 2);
      run.recordMeasurement("exits_paid_exactly", exactCount);
    }
    ledger.waitForDeliveries(ZONE);
    run.recordMeasurement("deliveries", ledger.getDeliveryCount());
    Zones.waitForOtherZones(run, ledger, ZONE);
  }

  private static void makePayments(ChaosRun run, Path payerDirectory, Path payeeDirectory) {
    Address outsider = run.getClients().addChannel(ZONE + 1, SigningKey.generate(run.getRandom()));
    run.waitUntilHealthy();
    try (Wallet payer = Wallets.openWallet(payerDirectory);
        Wallet payee = Wallets.openWallet(payeeDirectory)) {
      SigningKey treasury = run.getCluster().getTreasuryKey();
      Wallets.requireFinal("the deposit", payer.deposit(treasury, DEPOSIT, "funds").status());
      Wallets.requireFinal("the withdrawal", payer.withdraw(WITHDRAWAL, "cash").status());
      Wallets.requireFinal("a payment", payer.pay(outsider, CROSS_ZONE_PAYMENT, "far").status());
      Wallets.requireFinal(
          "a payment", payer.pay(payee.getAddress(), SAME_ZONE_PAYMENT, "near").status());
      // A wallet stores a credit when it reads its balance.
      payee.getBalance();
    }
  }

  static int countExact(ChaosRun run, Wallet wallet, long expected) {
    long balance = wallet.getLedgerBalance();
    run.require(
        balance == expected,
        "ExactExits",
        "%s was paid %d, expected %d".formatted(wallet.getAddress(), balance, expected));
    return balance == expected ? 1 : 0;
  }
}
