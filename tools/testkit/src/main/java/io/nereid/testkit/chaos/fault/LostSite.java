package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.LedgerFailovers;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Each of three sites goes silent in turn, and returns. Its processes are paused, so that no peer
 * or client sees a connection close. A process is in the site of its index modulo 3, except that
 * the ledger's leader is always in the lost site.
 */
public final class LostSite extends RepeatedFault {
  static final int SITE_COUNT = 3;
  private static final long MAX_FAILOVER_MILLIS = 1_000;
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

  public LostSite() {
    super(LostSite::loseSite, SITE_COUNT);
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
    return ServerFaults.addProcesses(options, SITE_COUNT, SITE_COUNT)
        .withLedgerCopies()
        .withWatchtowers(SITE_COUNT * Math.ceilDiv(options.watchtowerCount(), SITE_COUNT));
  }

  @Override
  public void checkResult(ChaosRun run) {
    run.requireNoMisses();
  }

  private static void loseSite(Round round) {
    ChaosRun run = round.run();
    LocalCluster cluster = run.getCluster();
    int site = round.variant() % SITE_COUNT;
    long usualP99 = LoadPhases.measureLatency(run, "p99_before_ms");
    NodeId ledgerLeader = LedgerFailovers.waitForLeader(run);
    List<NodeId> processes = listProcesses(cluster, site, ledgerLeader);
    try (var _ = run.beginFault("lose-site", processes)) {
      processes.parallelStream().forEach(cluster::pause);
      long lossTime = System.nanoTime();
      CompletableFuture<Void> ledgerFailover =
          CompletableFuture.runAsync(
              () -> LedgerFailovers.checkFailover(run, ledgerLeader, lossTime));
      measureElections(run, site, lossTime);
      checkFailover(run, lossTime);
      ledgerFailover.join();
      long streamedCount = run.getClients().getStreamedCount();
      Waits.sleep(
          SETTLING_TIME.minusMillis(
              Math.min(Waits.measureMillis(lossTime), SETTLING_TIME.toMillis())));
      checkLatency(run, "p99_without_site_ms", usualP99);
      Waits.waitUntil(
          "a streamed element without site " + site,
          () -> run.getClients().getStreamedCount() > streamedCount);
      processes.parallelStream().forEach(cluster::resume);
    }
    checkLatency(run, "p99_during_return_ms", usualP99);
    run.waitUntilChecksPass();
  }

  /** Returns the processes of {@code site}, whose copy of the ledger is {@code ledgerCopy}. */
  static List<NodeId> listProcesses(LocalCluster cluster, int site, NodeId ledgerCopy) {
    Topology topology = cluster.getClientConfig().topology();
    return cluster.listProcesses().stream()
        .filter(
            node ->
                node.role() == NodeId.Role.LEDGER
                    ? node.equals(ledgerCopy)
                    : getSite(topology, node) == site)
        .toList();
  }

  private static int getSite(Topology topology, NodeId node) {
    String server = topology.getNode(node).server();
    return (server == null ? node.index() : topology.listServers().indexOf(server)) % SITE_COUNT;
  }

  /** Records the servers' share of the failover. The rest is the clients' change of gateway. */
  private static void measureElections(ChaosRun run, int site, long lossTime) {
    LocalCluster cluster = run.getCluster();
    Topology topology = cluster.getClientConfig().topology();
    List<NodeId> survivors =
        topology.listNames(NodeId.Role.ZONE).stream()
            .filter(node -> getSite(topology, node) != site)
            .toList();
    Waits.waitUntil(
        "every zone has a leader outside site " + site,
        () ->
            cluster.fetchStatuses(survivors).stream().filter(NodeStatus::isLeader).count()
                == topology.getZoneCount());
    long millis = Waits.measureMillis(lossTime);
    run.printProgress("every zone had a leader after " + millis + " ms");
    run.recordMeasurement("longest_election_ms", millis);
  }

  /** Requires a payment within each zone, and then one to each zone from another. */
  private static void checkFailover(ChaosRun run, long lossTime) {
    int zoneCount = run.getOptions().zoneCount();
    IntStream.range(0, zoneCount).forEach(zone -> run.waitForPayment(lossTime, zone, zone));
    long millis = Waits.measureMillis(lossTime);
    run.printProgress("every zone paid again after " + millis + " ms");
    run.recordMeasurement("longest_failover_ms", millis);
    run.requireTiming(
        millis <= MAX_FAILOVER_MILLIS,
        "Failover",
        "the last zone resumed payments after %d ms, expected at most %d"
            .formatted(millis, MAX_FAILOVER_MILLIS));
    IntStream.range(0, zoneCount)
        .forEach(zone -> run.waitForPayment(lossTime, zone, (zone + 1) % zoneCount));
  }

  private static void checkLatency(ChaosRun run, String key, long usualP99) {
    long finalCount = run.getPayments().getFinalCount();
    long p99 = LoadPhases.measureLatency(run, key);
    run.printProgress("%s is %d, and was %d before".formatted(key, p99, usualP99));
    // Only a final payment has a latency, so a stall must not pass for a low one.
    run.requireTiming(
        run.getPayments().getFinalCount() > finalCount && p99 <= 2 * usualP99,
        "SiteLatency",
        "%s is %d, expected at most twice the usual %d".formatted(key, p99, usualP99));
  }
}
