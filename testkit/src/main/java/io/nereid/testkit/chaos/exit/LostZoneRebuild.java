package io.nereid.testkit.chaos.exit;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.operator.DeploymentKeyStore;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import io.nereid.testkit.load.Workload;
import java.nio.file.Path;
import java.util.List;

/**
 * Rebuilds a zone from its watchtowers twice under load: after its three disks are deleted, and
 * after its replicas were only cut off and have come back with the old key.
 */
final class LostZoneRebuild extends CrowdScenario {
  private static final int DEFAULT_CHANNELS = 260_000;
  private static final long LIMIT_MILLIS = 60_000;

  private final ExitOptions options;

  LostZoneRebuild(ExitOptions options) {
    super(new Crowd(options.getChannelCount(DEFAULT_CHANNELS), Workload.DEFAULT_BALANCE, 0));
    this.options = options;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return options.configureLedger(
        cluster, Genesis.DEFAULT_BLOCK_INTERVAL_MILLIS, Genesis.DEFAULT_CHALLENGE_WINDOW);
  }

  @Override
  public boolean needsProxy(NodeId source, NodeId destination) {
    return true;
  }

  @Override
  public void run(ChaosRun run) {
    LedgerTally ledger = new LedgerTally(run);
    run.waitUntilHealthy();
    run.recordMeasurement("channels", Zones.readLeaderStatus(run, ZONE).channelCount());
    rebuildAfterDiskLoss(run);
    rebuildAfterPartition(run);
    ZoneAccount account = ledger.update().getZone(ZONE);
    run.require(
        !account.isSealed() && ledger.getExits().isEmpty() && account.getGeneration() == 2,
        "NoExit",
        "after two rebuilds the zone's account is " + account);
  }

  private static void rebuildAfterDiskLoss(ChaosRun run) {
    LocalCluster cluster = run.getCluster();
    try (var _ = run.beginFault("destroy-zone", "zone " + ZONE)) {
      Zones.destroyReplicas(run, ZONE);
      long start = System.nanoTime();
      NodeId.listReplicas(ZONE).forEach(cluster::start);
      Zones.replaceKey(run, ZONE, new DeploymentKeyStore(cluster.getDeployment(), ZONE));
      waitForRebuild(run, "rebuild_ms", start);
    }
    run.waitUntilHealthy();
  }

  private static void rebuildAfterPartition(ChaosRun run) {
    List<NodeId> replicas = NodeId.listReplicas(ZONE);
    List<NodeId> others = Zones.listOtherNodes(run, replicas);
    SigningKey nextKey = SigningKey.generate(run.getRandom());
    try (var _ = run.beginFault("partition", "zone " + ZONE + " from every other node")) {
      run.getProxies().partitionNodes(replicas, others);
      // The old replicas must not get the key, or they would rebuild themselves.
      Zones.replaceKey(run, ZONE, _ -> nextKey.getPublicKey());
      List<WatchtowerStatus.Zone> heads = Zones.readArchiveHeads(run, ZONE);
      long cutHeight = heads.stream().mapToLong(it -> it.storedHeight()).max().orElseThrow();
      long voidCount = Zones.readLeaderStatus(run, ZONE).height() - cutHeight;
      run.recordMeasurement("void_blocks", voidCount);
      run.require(voidCount > 0, "Coverage", "the old replicas committed nothing above the cut");

      // Without the ledger they cannot learn of the rebuild, so only the others can fence them.
      run.getProxies()
          .healTraffic(replicas, others.stream().filter(it -> !it.equals(NodeId.LEDGER)).toList());
      Zones.requireFenced(run, ZONE, "with a replaced key, before it learned of that");
      run.getProxies().healAll();
      Zones.requireFenced(run, ZONE, "with a replaced key");
      run.require(
          Zones.readArchiveHeads(run, ZONE).stream().allMatch(it -> it.storedHeight() <= cutHeight),
          "Fencing",
          "a watchtower stored a block of the old key above the cut at " + cutHeight);

      long start = System.nanoTime();
      run.getCluster().getDeployment().writeZoneKey(ZONE, 2, nextKey);
      waitForRebuild(run, "rebuild_after_fencing_ms", start);
    }
    run.waitUntilHealthy();
  }

  /** A rebuild ends when a new payment of the zone is final. */
  private static void waitForRebuild(ChaosRun run, String measurement, long start) {
    run.waitForPayment(System.nanoTime(), ZONE, ZONE);
    long millis = Waits.measureMillis(start);
    run.recordMeasurement(measurement, millis);
    run.requireTiming(millis <= LIMIT_MILLIS, "RebuildTime", measurement + " is " + millis);
  }
}
