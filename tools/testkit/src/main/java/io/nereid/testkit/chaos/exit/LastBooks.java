package io.nereid.testkit.chaos.exit;

import io.nereid.cluster.ClusterOptions;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import io.nereid.testkit.load.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Destroys a zone whose last blocks are on one watchtower, which cannot reach its peers. That
 * watchtower loses its disk once it has claimed the last books; its peers must fetch the blocks
 * from the ledger, and challenge the zone's exits with them.
 */
final class LastBooks extends CrowdScenario {
  private final ExitOptions options;
  private int exitCount;

  LastBooks(ExitOptions options) {
    super(Crowd.NONE);
    this.options = options;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return options.configureSeparateWatchtowers(cluster);
  }

  @Override
  public boolean needsProxy(NodeId source, NodeId destination) {
    return true;
  }

  @Override
  public void run(ChaosRun run) {
    run.waitUntilHealthy();
    Owners owners = new Owners(run);
    List<Claim> exits = owners.prepareLatestExits(listFundedChannels(run, owners));
    exitCount = exits.size();
    LedgerTally ledger = new LedgerTally(run);
    List<NodeId> watchtowers = Zones.listWatchtowers(run, ZONE);
    List<NodeId> holder = watchtowers.subList(0, 1);
    List<NodeId> peers = watchtowers.subList(1, 3);

    // The zone never returns, so the fault is never closed.
    var _ =
        run.beginFault("destroy-zone", "zone " + ZONE + ", with blocks on " + holder + " alone");
    run.getProxies().partitionNodes(peers, holder);
    run.getProxies().partitionNodes(peers, NodeId.listReplicas(ZONE));
    Waits.waitUntil("blocks on one watchtower", () -> countSingleCopies(run) >= 2);
    Zones.destroyReplicas(run, ZONE);
    silenceZone(ZONE);
    run.recordMeasurement("last_blocks", countSingleCopies(run));
    long lastHeight = Zones.readArchiveHeads(run, ZONE).getFirst().storedHeight();

    // Both peers' attestations could otherwise reach the ledger first, and rightly end the chain
    // below blocks that were never released.
    run.getProxies().partitionNodes(peers.subList(0, 1), List.of(NodeId.LEDGER));
    owners.fileClaims(exits);
    ledger.waitUntil(
        "the last books", ledger.getWindow(), it -> it.getZone(ZONE).booksHeight() >= lastHeight);
    run.require(
        ledger.update().getZone(ZONE).isSealed(),
        "StoreThenRelease",
        "the books of block " + lastHeight + " settled before the seal");
    Zones.destroyNodes(run, holder);
    // The other partitions stay: their proxies may still buffer the replicas' last blocks.
    run.getProxies().healTraffic(peers, List.of(NodeId.LEDGER));
    run.getCluster().start(holder.getFirst());
    run.waitUntilListening(holder);
    Waits.waitUntil(
        "the release of block " + lastHeight + " in the peers",
        () ->
            Zones.readArchiveHeads(run, ZONE).stream()
                .skip(1)
                .allMatch(head -> head.releasedHeight() >= lastHeight));
    run.getProxies().healAll();

    ledger.waitForPayouts();
    ledger.waitForDeliveries(ZONE);
    Zones.waitForOtherZones(run, ledger, ZONE);
    ledger.waitForWholeBonds();
    run.recordMeasurement("challenges", ledger.getChallengeCount());
  }

  @Override
  public void checkResult(ChaosRun run) {
    requireExactPayouts(run, exitCount);
  }

  /** Returns the zone's shoppers; a merchant may have no balance to exit with yet. */
  private static List<Address> listFundedChannels(ChaosRun run, Owners owners) {
    Workload workload = run.getOptions().workload();
    long fundedCount =
        IntStream.range(0, workload.getAccountCount())
            .takeWhile(account -> workload.getInitialBalance(account) > 0)
            .count();
    return owners.listChannels(ZONE, (int) fundedCount / run.getOptions().zoneCount());
  }

  /** Returns how many blocks the first watchtower has stored beyond both of its peers. */
  private static long countSingleCopies(ChaosRun run) {
    List<WatchtowerStatus.Zone> heads = Zones.readArchiveHeads(run, ZONE);
    return heads.get(0).storedHeight()
        - Math.max(heads.get(1).storedHeight(), heads.get(2).storedHeight());
  }
}
