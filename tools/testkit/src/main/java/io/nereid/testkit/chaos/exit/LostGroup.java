package io.nereid.testkit.chaos.exit;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.deploy.GroupLayout;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosOptions;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.fault.ServerFaults;
import io.nereid.testkit.load.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Destroys the first triple of servers twice under load. The first time, one procedure rebuilds all
 * its zones. The second time they are sealed, and every channel exits.
 */
final class LostGroup extends CrowdScenario {
  private static final int DEFAULT_CHANNELS_PER_ZONE = 2_000;
  private static final long MAX_REBUILD_MILLIS = 60_000;

  private final ExitOptions options;

  LostGroup(ExitOptions options) {
    super(
        new CrowdWorkload.Crowd(
            options.getChannelCount(DEFAULT_CHANNELS_PER_ZONE), Workload.DEFAULT_BALANCE, 0));
    this.options = options;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return options.configureLedger(addServers(cluster), 200, 300);
  }

  @Override
  List<Integer> listFundedZones(ChaosOptions chaos) {
    ClusterOptions cluster = addServers(chaos.cluster());
    GroupLayout layout =
        GroupLayout.create(cluster.zoneCount(), cluster.serverCount(), cluster.hotZones());
    return IntStream.range(0, layout.groups().size())
        .filter(group -> layout.getServer(group, 0) < NodeId.REPLICAS_PER_ZONE)
        .mapToObj(layout.groups()::get)
        .flatMap(List::stream)
        .sorted()
        .toList();
  }

  @Override
  public void run(ChaosRun run) {
    List<Integer> zones = listFundedZones(run.getOptions());
    run.recordMeasurement("lost_zones", zones.size());
    run.waitUntilHealthy();
    LedgerTally ledger = new LedgerTally(run);
    rebuildZones(run, ledger, zones);
    run.waitUntilHealthy();
    run.getClients().readNextAudit();
    sealZones(run, ledger, zones);
  }

  @Override
  public void checkResult(ChaosRun run) {
    requireExactPayouts(run, listFundedZones(run.getOptions()).size() * getCrowd().channelCount());
  }

  private static ClusterOptions addServers(ClusterOptions cluster) {
    return ServerFaults.addProcesses(cluster, 2 * NodeId.REPLICAS_PER_ZONE, 0);
  }

  private static void rebuildZones(ChaosRun run, LedgerTally ledger, List<Integer> zones) {
    try (var _ = run.beginReplicaFault("destroy-servers", "zones " + zones)) {
      Zones.destroyReplicas(run, ZONE);
      Zones.waitForOtherZones(run, ledger, zones);
      long start = System.nanoTime();
      NodeId.listReplicas(ZONE).forEach(run.getCluster()::start);
      run.replaceKeys(ZoneOperator.KeyChange.REBUILD, zones);
      long registrationTime = System.nanoTime();
      zones.forEach(zone -> run.waitForPayment(registrationTime, zone, zone));
      long millis = Waits.measureMillis(start);
      run.recordMeasurement("rebuild_ms", millis);
      run.requireTiming(millis <= MAX_REBUILD_MILLIS, "RebuildTime", "rebuild_ms is " + millis);
    }
  }

  private void sealZones(ChaosRun run, LedgerTally ledger, List<Integer> zones) {
    // The zones never return, so the fault is never closed.
    var _ = run.beginReplicaFault("destroy-servers", "zones " + zones);
    Zones.destroyReplicas(run, ZONE);
    zones.forEach(this::silenceZone);
    run.getClients().readNextAudit();
    Owners owners = new Owners(run);
    for (int zone : zones) {
      List<Address> channels = owners.listChannels(zone, getCrowd().channelCount());
      run.printProgress("Filing " + channels.size() + " exits of zone " + zone);
      int expectedCount = ledger.getExits().size() + channels.size();
      owners.fileClaims(owners.prepareLatestExits(channels));
      // The ledger's queue holds the exits of one full zone.
      ledger.waitUntil(
          "the exits of zone " + zone,
          channels.size() / 100,
          _ -> ledger.getExits().size() == expectedCount);
    }
    run.printProgress("Waiting for the seals and the window");
    ledger.waitForPayouts();
    zones.forEach(ledger::waitForDeliveries);
    Zones.waitForOtherZones(run, ledger, zones);
    ledger.waitForWholeBonds();
    run.recordMeasurement("deliveries", ledger.getDeliveryCount());
  }
}
