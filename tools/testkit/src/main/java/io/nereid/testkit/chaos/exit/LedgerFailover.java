package io.nereid.testkit.chaos.exit;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.deploy.Placement;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.LedgerFailovers;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Destroys the ledger's leader with its disk, first under payments and then amid a mass exit. The
 * operator replaces each lost copy, so the second failover needs the first one's replacement.
 */
final class LedgerFailover extends MassExit {
  private static final int DEFAULT_EXITS = 20_000;

  LedgerFailover(ExitOptions options) {
    super(
        new ExitOptions(
            options.getChannelCount(DEFAULT_EXITS),
            options.staleShare(),
            options.blockInterval(),
            options.challengeWindow(),
            options.filingOnly()));
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return super.configureCluster(cluster, directory).withLedgerCopies();
  }

  @Override
  public void run(ChaosRun run) {
    run.waitUntilHealthy();
    replaceCopy(run, destroyLeader(run));
    run.waitUntilChecksPass();
    super.run(run);
  }

  /** The queue is lost with the leader, so each owner whose exit is in no block files it again. */
  @Override
  void submitExits(ChaosRun run, LedgerTally ledger, List<Claim> claims) {
    Owners owners = new Owners(run);
    CompletableFuture<Void> filing = CompletableFuture.runAsync(() -> owners.submitClaims(claims));
    ledger.waitUntil("the first exits", ledger.getWindow(), _ -> !ledger.getExits().isEmpty());
    NodeId lostCopy = destroyLeader(run);
    filing.join();
    ledger.update();
    List<Claim> remaining =
        claims.stream().filter(claim -> !ledger.getExits().containsKey(getChannel(claim))).toList();
    run.recordMeasurement("refiled_exits", remaining.size());
    owners.fileClaims(remaining);
    replaceCopy(run, lostCopy);
  }

  private static Address getChannel(Claim exit) {
    return ((Claim.Exit) exit).order().channel();
  }

  private static NodeId destroyLeader(ChaosRun run) {
    NodeId leader = LedgerFailovers.waitForLeader(run);
    try (var _ = run.beginFault("destroy-ledger-leader", leader)) {
      long lossTime = System.nanoTime();
      Zones.destroyNodes(run, List.of(leader));
      LedgerFailovers.checkFailover(run, leader, lossTime);
    }
    return leader;
  }

  private static void replaceCopy(ChaosRun run, NodeId copy) {
    LocalCluster cluster = run.getCluster();
    try (var _ = run.beginFault("replace", copy)) {
      Topology.Node previous = cluster.getClientConfig().topology().getNode(copy);
      cluster
          .getDeployment()
          .reissueProcess(
              copy.toString(), Placement.getMachine(previous), Placement.Isolation.SHARED_HOST);
      cluster.reloadTopology();
      long start = System.nanoTime();
      cluster.start(copy);
      run.waitUntilReady(NodeId.LEDGER_COPIES);
      run.recordMeasurement("longest_ledger_catch_up_ms", Waits.measureMillis(start));
    }
  }
}
