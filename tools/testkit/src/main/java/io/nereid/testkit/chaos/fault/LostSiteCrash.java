package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Directories;
import io.nereid.testkit.chaos.LedgerFailovers;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * While a site is silent as in {@link LostSite}, a second site's server, its watchtower, and then
 * both with a copy of the ledger lose power and restart. Three rounds give each of those failures
 * its current disk, an old one and an empty one.
 */
public final class LostSiteCrash extends RepeatedFault {
  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(2);
  private static final long MAX_RESUMPTION_MILLIS = 15_000;
  private static final List<Set<NodeId.Role>> FAILING_ROLES =
      List.of(
          Set.of(NodeId.Role.ZONE),
          Set.of(NodeId.Role.WATCHTOWER),
          Set.of(NodeId.Role.ZONE, NodeId.Role.WATCHTOWER, NodeId.Role.LEDGER));

  private enum DiskState {
    CURRENT,
    OLD,
    EMPTY
  }

  public LostSiteCrash() {
    super(LostSiteCrash::loseSiteAndPower, LostSite.SITE_COUNT);
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
    return Agents.install(
        PowerLossAgent.class, new LostSite().configureCluster(options, directory), directory);
  }

  private static void loseSiteAndPower(Round round) {
    ChaosRun run = round.run();
    LocalCluster cluster = run.getCluster();
    int site = round.variant() % LostSite.SITE_COUNT;
    NodeId ledgerLeader = LedgerFailovers.waitForLeader(run);
    NodeId secondCopy =
        round.chooseNode(Round.excludeNodes(NodeId.LEDGER_COPIES, List.of(ledgerLeader)));
    List<NodeId> lostProcesses = LostSite.listProcesses(cluster, site, ledgerLeader);
    List<NodeId> secondProcesses =
        LostSite.listProcesses(cluster, (site + 1) % LostSite.SITE_COUNT, secondCopy).stream()
            .filter(node -> node.role() != NodeId.Role.GATEWAY)
            .toList();
    takeBackups(run, secondProcesses);
    try (var _ = run.beginFault("lose-site", lostProcesses)) {
      lostProcesses.parallelStream().forEach(cluster::pause);
      for (int step = 0; step < FAILING_ROLES.size(); step++) {
        waitForPayments(run, System.nanoTime());
        Waits.sleep(FAULT_INTERVAL);
        Set<NodeId.Role> roles = FAILING_ROLES.get(step);
        restartAfterPowerLoss(
            round,
            secondProcesses.stream().filter(node -> roles.contains(node.role())).toList(),
            DiskState.values()[(round.variant() + step) % DiskState.values().length]);
      }
      LedgerFailovers.waitForNextBlock(run, ledgerLeader);
      lostProcesses.parallelStream().forEach(cluster::resume);
    }
    secondProcesses.forEach(node -> Directories.deleteTree(getBackup(cluster, node)));
    run.waitUntilChecksPass();
  }

  private static void takeBackups(ChaosRun run, List<NodeId> processes) {
    LocalCluster cluster = run.getCluster();
    try (var _ = run.beginFault("pause-for-backup", processes)) {
      for (NodeId node : processes) {
        cluster.pause(node);
        Directories.copyTree(cluster.getDataDirectory(node), getBackup(cluster, node));
        cluster.resume(node);
      }
    }
    run.waitUntilHealthy();
  }

  private static void restartAfterPowerLoss(Round round, List<NodeId> processes, DiskState disk) {
    ChaosRun run = round.run();
    LocalCluster cluster = run.getCluster();
    String diskName = disk.name().toLowerCase(Locale.ROOT);
    try (var _ = run.beginFault("power-loss-" + diskName + "-disk", processes)) {
      long lostBytes = processes.parallelStream().mapToLong(node -> cutPower(round, node)).sum();
      run.recordMeasurement("most_unsynced_bytes_lost", lostBytes);
      run.require(lostBytes > 0, "PowerLoss", processes + " had no unsynced write to lose");
      Waits.sleep(FAULT_INTERVAL);
      for (NodeId node : processes) {
        cluster.kill(node);
        replaceDisk(cluster, node, disk);
      }
      long startTime = System.nanoTime();
      processes.forEach(cluster::start);
      List<NodeId> nodes =
          processes.stream().flatMap(node -> cluster.listPeersInProcess(node).stream()).toList();
      Waits.waitUntil(
          nodes + " have caught up",
          () -> cluster.fetchStatuses(nodes).stream().allMatch(NodeStatus::isReady));
      long catchUpMillis = Waits.measureMillis(startTime);
      long millis = waitForPayments(run, startTime);
      run.printProgress(
          "%d unsynced bytes were lost; caught up %d ms and paid again %d ms after the start"
              .formatted(lostBytes, catchUpMillis, millis));
      run.recordMeasurement("longest_resumption_" + diskName + "_disk_ms", millis);
      long countedMillis = disk == DiskState.CURRENT ? millis : millis - catchUpMillis;
      run.requireTiming(
          countedMillis <= MAX_RESUMPTION_MILLIS,
          "Resumption",
          "payments resumed after %d ms, expected at most %d"
              .formatted(countedMillis, MAX_RESUMPTION_MILLIS));
    }
  }

  /** Leaves the process paused, so that no connection closes, and returns the lost bytes. */
  private static long cutPower(Round round, NodeId node) {
    LocalCluster cluster = round.getCluster();
    Path reportFile = cluster.getDataDirectory(node).resolveSibling(node + ".power-loss.json");
    Agents.writeSetting(
        PowerLossAgent.class, round, node, new PowerLossAgent.Setting(reportFile.toString()));
    Waits.waitUntil(node + " loses its unsynced writes", () -> Files.exists(reportFile));
    cluster.pause(node);
    Agents.writeSetting(PowerLossAgent.class, round, node, new PowerLossAgent.Setting(null));
    long lostBytes = JsonFiles.read(reportFile, PowerLossAgent.Report.class).lostBytes();
    Directories.deleteTree(reportFile);
    return lostBytes;
  }

  private static void replaceDisk(LocalCluster cluster, NodeId node, DiskState disk) {
    if (disk != DiskState.CURRENT) {
      Directories.deleteTree(cluster.getDataDirectory(node));
    }
    if (disk == DiskState.OLD) {
      Directories.copyTree(getBackup(cluster, node), cluster.getDataDirectory(node));
    }
  }

  /** Returns the milliseconds from {@code time} until every zone has paid itself and another. */
  private static long waitForPayments(ChaosRun run, long time) {
    int zoneCount = run.getOptions().zoneCount();
    for (int zone = 0; zone < zoneCount; zone++) {
      run.waitForPayment(time, zone, zone);
      run.waitForPayment(time, zone, (zone + 1) % zoneCount);
    }
    return Waits.measureMillis(time);
  }

  private static Path getBackup(LocalCluster cluster, NodeId node) {
    return cluster.getDataDirectory(node).resolveSibling(node + ".backup");
  }
}
