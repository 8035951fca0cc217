package io.nereid.testkit.chaos.exit;

import io.nereid.cluster.ClusterOptions;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Half the channels of three zones exit with their latest evidence, and keep paying and being paid.
 * One zone is healthy, one loses the ledger for a third of a window, and one loses it until after
 * its seal while it goes on running.
 */
final class ExitRace extends CrowdScenario {
  private static final int LIVE_ZONE = 0;
  private static final int CUT_OFF_ZONE = 1;
  private static final int SEALED_ZONE = 2;
  private static final List<String> ZONE_NAMES = List.of("live", "cut_off", "sealed");

  private final ExitOptions options;
  private int exitCount;

  ExitRace(ExitOptions options) {
    super(Crowd.NONE);
    this.options = options;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    Ranges.require("zones", cluster.zoneCount(), ZONE_NAMES.size(), Genesis.MAX_ZONES);
    return options.configureLedger(cluster, 100, 150);
  }

  @Override
  public boolean needsProxy(NodeId source, NodeId destination) {
    return true;
  }

  @Override
  public void run(ChaosRun run) {
    run.waitUntilHealthy();
    LedgerTally ledger = new LedgerTally(run);
    // The sealed zone never recovers, so the fault is never closed.
    var _ = run.beginFault("partition", "zones 1 and 2 from the ledger");
    cutOffLedger(run, CUT_OFF_ZONE);
    cutOffLedger(run, SEALED_ZONE);
    Owners owners = new Owners(run);
    List<List<Address>> channelsByZone =
        IntStream.range(0, ZONE_NAMES.size())
            .mapToObj(zone -> listExitingChannels(run, zone))
            .toList();
    channelsByZone.stream().map(owners::prepareLatestExits).toList().forEach(owners::fileClaims);
    exitCount = channelsByZone.stream().mapToInt(List::size).sum();

    long cutOffSince =
        ledger
            .waitUntil("an exit", 0, head -> head.getZone(CUT_OFF_ZONE).unacknowledgedSince() > 0)
            .getZone(CUT_OFF_ZONE)
            .unacknowledgedSince();
    ledger.waitForHeight(cutOffSince + ledger.getWindow() / 3);
    run.getProxies().healTraffic(NodeId.listReplicas(CUT_OFF_ZONE), List.of(NodeId.LEDGER));
    run.printProgress("Zone 1 reaches the ledger again");

    ledger.waitUntil("the seal", ledger.getWindow(), head -> head.getZone(SEALED_ZONE).isSealed());
    Zones.waitForArchives(run, SEALED_ZONE, WatchtowerStatus.State.SEALED);
    long sealTime = System.nanoTime();
    Zones.requireNoPayment(run, SEALED_ZONE, sealTime, "after its seal");
    run.getProxies().healAll();
    ledger.waitForPayouts();
    Zones.requireNoPayment(run, SEALED_ZONE, sealTime, "after it learned of its seal");
    silenceZone(SEALED_ZONE);
    ledger.waitForDeliveries(SEALED_ZONE);
    Zones.waitForOtherZones(run, ledger, SEALED_ZONE);
    waitForTopUps(run, exitCount);
    ledger.waitForWholeBonds();
    recordRaces(run, ledger);
  }

  @Override
  public void checkResult(ChaosRun run) {
    requireExactPayouts(run, exitCount);
  }

  private static void cutOffLedger(ChaosRun run, int zone) {
    run.getProxies().partitionNodes(NodeId.listReplicas(zone), List.of(NodeId.LEDGER));
  }

  /** Every second account, so that both shoppers and merchants exit. */
  private static List<Address> listExitingChannels(ChaosRun run, int zone) {
    int count = run.getOptions().workload().getAccountCount() / run.getOptions().zoneCount();
    List<Address> channels = new Owners(run).listChannels(zone, count);
    return IntStream.range(0, count).filter(it -> it % 2 == 0).mapToObj(channels::get).toList();
  }

  private static void recordRaces(ChaosRun run, LedgerTally ledger) {
    run.recordMeasurement("deliveries", ledger.getDeliveryCount());
    for (int zone : List.of(LIVE_ZONE, CUT_OFF_ZONE, SEALED_ZONE)) {
      long raceCount = ledger.countChallengedExits(channel -> channel.zone() == zone);
      run.recordMeasurement("races_in_" + ZONE_NAMES.get(zone) + "_zone", raceCount);
      run.require(raceCount > 0, "Coverage", "no payment overtook an exit in zone " + zone);
      run.require(
          ledger.update().getZone(zone).isSealed() == (zone == SEALED_ZONE),
          "Acknowledgement",
          "zone " + zone + " was sealed, although it reached the ledger inside the window");
    }
  }
}
