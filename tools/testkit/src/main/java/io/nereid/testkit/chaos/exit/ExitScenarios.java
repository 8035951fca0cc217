package io.nereid.testkit.chaos.exit;

import io.nereid.testkit.chaos.Scenarios.Definition;
import java.util.List;

/** The scenarios in which money leaves a zone or the network. */
public final class ExitScenarios {
  private ExitScenarios() {}

  public static List<Definition> listDefinitions(ExitOptions options) {
    return List.of(
        new Definition(
            "drain",
            "Moves 80% of the shoppers' funds to merchants who withdraw. Netting keeps up.",
            new Drain(options)),
        new Definition(
            "mass-exit",
            "Destroys a zone. All its channels exit, and each is paid its true balance.",
            new MassExit(options)),
        new Definition(
            "exit-slow-history",
            "mass-exit while each read of the watchtowers' history takes 120 ms.",
            new ImpairedMassExit.SlowHistory(options)),
        new Definition(
            "exit-lost-watchtower",
            "mass-exit with one watchtower lost and another restarted.",
            new ImpairedMassExit.LostWatchtower(options)),
        new Definition(
            "ledger-failover",
            "Destroys the ledger's leader with its disk, also amid a mass-exit. Blocks resume in 10 s.",
            new LedgerFailover(options)),
        new Definition(
            "wallet-exit",
            "Destroys a zone and its watchtowers. Wallets exit from their own files.",
            new WalletExit(options)),
        new Definition(
            "archive-outage",
            "Makes the archive fail. Payments go on, and an exit is paid an archived credit.",
            new ArchiveOutage(options)),
        new Definition(
            "lost-credits",
            "A lost zone's last credit reached only its payee, whose exit is paid it once.",
            new LostCredits(options)),
        new Definition(
            "lost-device",
            "Destroys a zone, its watchtowers and an owner's device. All are paid exactly.",
            new LostDevice(options)),
        new Definition(
            "last-books",
            "A destroyed zone's last blocks are on one watchtower. The ledger passes them on.",
            new LastBooks(options)),
        new Definition(
            "exit-race",
            "Exits race payments on a live, a cut-off and a sealed zone. Nothing is paid twice.",
            new ExitRace(options)),
        new Definition(
            "exit-flood",
            "Floods the ledger with dust exits and stale challenges. No challenge is late.",
            new ExitFlood(options)),
        new Definition(
            "lost-zone-rebuild",
            "Rebuilds a zone whose disks are deleted, then one whose old replicas return.",
            new LostZoneRebuild(options)),
        new Definition(
            "lost-group",
            "Destroys a triple of servers and rebuilds its zones; then again, and all owners exit.",
            new LostGroup(options)),
        new Definition(
            "grants",
            "Devices, mandates, holds, hostile grantees and freezes under faults. No limit is exceeded.",
            new Grants(options)),
        new Definition(
            "grants-sealed",
            "Destroys the zone of an offline payer with a mandate and a hold. All are paid exactly.",
            new GrantsInSealedZone(options, false)),
        new Definition(
            "grants-lost",
            "grants-sealed with the zone's watchtowers destroyed, so that the payee proves its draws.",
            new GrantsInSealedZone(options, true)),
        new Definition(
            "equivocation",
            "A conflicting signature retires a zone's key. Honest evidence cannot.",
            new Equivocation(options)));
  }
}
