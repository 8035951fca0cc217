package io.nereid.testkit.chaos.exit;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.ClusterOptions;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantStatus;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.ledger.Claim;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Destroys the zone of an offline payer, whose wallet knows none of the draws on her mandate and
 * her hold. Her exit is paid what was not drawn, with the rest of the hold, and the payee keeps the
 * rest.
 */
final class GrantsInSealedZone extends CrowdScenario {
  private static final long DEPOSIT = 100_000;
  private static final long HOLD_TOTAL = 10_000;
  private static final long CHARGE = 999;
  private static final long CAPTURE = 6_250;

  private final ExitOptions options;
  private final boolean losesHistory;

  /**
   * With {@code losesHistory} the watchtowers are destroyed too, so only the payee has the draws.
   */
  GrantsInSealedZone(ExitOptions options, boolean losesHistory) {
    super(Crowd.NONE);
    this.options = options;
    this.losesHistory = losesHistory;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return losesHistory
        ? options.configureLostWatchtowers(cluster)
        : options.configureSeparateWatchtowers(cluster);
  }

  @Override
  public boolean endsIdle() {
    return false;
  }

  @Override
  public void run(ChaosRun run) {
    run.waitUntilHealthy();
    LedgerTally ledger = new LedgerTally(run);
    try (Wallet payer = Wallets.openNewWallet(run, ZONE);
        Wallet shop = Wallets.openNewWallet(run, ZONE + 1);
        PayeeServers payee = new PayeeServers(run, shop.getAddress())) {
      SigningKey treasury = run.getCluster().getTreasuryKey();
      Wallets.requireFinal("the deposit", payer.deposit(treasury, DEPOSIT, "funds").status());
      GrantChain mandate = payee.createMandate(payer, new Limits(CHARGE, CHARGE, 0), "music");
      GrantChain hold = payee.placeHold(payer, HOLD_TOTAL, "ride");
      // The first draw is in the zone's books on the ledger, which hold only its sum.
      PaymentResult charge = payee.getPayee().charge(mandate, CHARGE, "january");
      Wallets.requireFinal("the charge", charge.status());
      Zones.waitForOtherZones(run, ledger, List.of());
      PaymentResult capture = payee.getPayee().capture(hold, CAPTURE, "fare");
      Wallets.requireFinal("the capture", capture.status());
      destroyZone(run);

      payer.exit();
      if (losesHistory) {
        // As 'wallet watch --challenge' does, since nobody else can prove a settled draw.
        new Owners(run)
            .fileClaims(
                Stream.of(charge, capture)
                    .<Claim>map(
                        it -> new Claim.Challenge(payer.getAddress(), null, null, it.debit()))
                    .toList());
      }
      ledger.waitUntil("the seal", ledger.getWindow(), head -> head.getZone(ZONE).isSealed());
      ledger.waitForPayouts();
      ledger.waitForDeliveries(ZONE);
      Stream.of(mandate, hold).forEach(it -> payee.requireEnded(it, GrantStatus.State.ZONE_SEALED));
      Wallets.requireFinal("the withdrawal", shop.withdraw(CHARGE + CAPTURE, "all").status());
      run.recordMeasurement(
          "exits_paid_exactly", WalletExit.countExact(run, payer, DEPOSIT - CHARGE - CAPTURE));
    }
    Zones.waitForOtherZones(run, ledger, ZONE);
  }

  private void destroyZone(ChaosRun run) {
    var _ =
        run.beginFault(
            losesHistory ? "destroy-zone-and-watchtowers" : "destroy-zone", "zone " + ZONE);
    Zones.destroyReplicas(run, ZONE);
    if (losesHistory) {
      Zones.destroyNodes(run, Zones.listWatchtowers(run, ZONE));
    }
    silenceZone(ZONE);
  }
}
