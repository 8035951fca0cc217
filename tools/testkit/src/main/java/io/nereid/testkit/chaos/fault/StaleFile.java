package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.node.config.NodeDirectory;
import io.nereid.node.config.StoreSettings;
import io.nereid.node.config.ZoneSettings;
import io.nereid.replication.SnapshotPolicy;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.FileFault;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Directories;
import io.nereid.testkit.chaos.Scenario;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gives one file of a replica or a watchtower each {@link FileFault} in turn, and then makes the
 * zone depend on that node. It ends with a key rotation and a rebuild, each from a watchtower whose
 * snapshot chunk is old.
 */
public final class StaleFile implements Scenario {
  /**
   * Small enough that every kind of file exists, in several versions, after a few seconds of load.
   */
  private static final ZoneSettings ZONE_SETTINGS =
      new ZoneSettings(new SnapshotPolicy(200, 64 << 10), 200L, null);

  private static final StoreSettings STORE_SETTINGS =
      new StoreSettings(500, null, 64L << 10, 128 << 10, 2, 1L << 20);
  private static final List<FileFault> FAULTS =
      Stream.of(FileFault.values()).filter(fault -> fault != FileFault.UNREADABLE).toList();
  private static final int MAX_ELECTIONS = 6;

  @Override
  public void run(ChaosRun run) {
    Round round =
        new Round(run, run.getOptions().workload().findBusiestZone(), 0, true, run.getRandom());
    List<NodeId> watchtowers = round.listWatchtowers(round.zone());
    run.waitUntilHealthy();
    Stream.concat(round.listReplicas().stream(), watchtowers.stream())
        .forEach(node -> shrinkFiles(run, node));
    // The counts are coprime, so a long run gives each fault to both roles, stopped and running.
    for (int index = 0; index < FAULTS.size() || !run.isDurationElapsed(); index++) {
      List<NodeId> group = index % 2 == 0 ? watchtowers : round.listReplicas();
      NodeId node = round.chooseNode(group);
      injectFault(round, group, node, FAULTS.get(index % FAULTS.size()), index % 4 >= 2, _ -> true);
      if (node.role() == NodeId.Role.ZONE) {
        tryElectLeader(round, node);
      }
      DiskFaults.expectQuorumMember(round, node);
      run.waitUntilHealthy();
    }
    replaceKey(round, watchtowers, false);
    replaceKey(round, watchtowers, true);
  }

  private static void shrinkFiles(ChaosRun run, NodeId node) {
    NodeDirectory directory = run.getCluster().getDeployment().getNodeDirectory(node);
    NodeDirectory.Settings settings = directory.readSettings();
    boolean isReplica = node.role() == NodeId.Role.ZONE;
    JsonFiles.write(
        directory.path().resolve("node.json"),
        new NodeDirectory.Settings(
            settings.version(),
            node,
            settings.bindAddress(),
            settings.workerCount(),
            isReplica ? ZONE_SETTINGS : null,
            isReplica ? null : STORE_SETTINGS,
            settings.fallbackWindow(),
            null));
    try (var _ = run.beginFault("restart", node)) {
      run.getCluster().restart(node);
    }
    run.waitUntilHealthy();
  }

  private static void injectFault(
      Round round,
      List<NodeId> group,
      NodeId node,
      FileFault fault,
      boolean isRunning,
      Predicate<String> isEligible) {
    LocalCluster cluster = round.getCluster();
    DiskImage earlier = copyState(round, node);
    DiskImage otherNode =
        copyState(round, round.chooseNode(Round.excludeNodes(group, List.of(node))));
    round.holdFault();
    try (var _ = round.run().beginFault("stale-file", node)) {
      if (isRunning) {
        cluster.pause(node);
      } else {
        cluster.kill(node);
      }
      DiskImage current = Directories.readImage(getStateDirectory(round, node));
      Optional<String> path =
          FileFault.drawPath(
              current.files().keySet().stream().filter(isEligible).toList(), round.random());
      round.run().require(path.isPresent(), "Coverage", node + " has no eligible file");
      path.ifPresent(
          it -> {
            round
                .run()
                .printProgress(
                    fault + " " + it + " of " + node + (isRunning ? ", running" : ", stopped"));
            Directories.replaceContent(
                getStateDirectory(round, node).resolve(it),
                fault.computeContent(it, current, earlier, otherNode, round.random()));
          });
      if (isRunning) {
        cluster.resume(node);
        round.expectPayments();
        round
            .run()
            .require(
                cluster.isRunning(node),
                "NoSpuriousStop",
                node + " stopped after " + fault + " " + path);
        cluster.kill(node); // A start reads the files that the running process did not.
      }
      cluster.start(node);
    }
    round.run().waitUntilHealthy();
  }

  private static DiskImage copyState(Round round, NodeId node) {
    try (var _ = round.run().beginFault("pause-for-backup", node)) {
      round.getCluster().pause(node);
      DiskImage image = Directories.readImage(getStateDirectory(round, node));
      round.getCluster().resume(node);
      return image;
    }
  }

  private static Path getStateDirectory(Round round, NodeId node) {
    return round.getCluster().getDataDirectory(node).resolve("state");
  }

  private static void tryElectLeader(Round round, NodeId node) {
    LocalCluster cluster = round.getCluster();
    for (int count = 0; count < MAX_ELECTIONS; count++) {
      NodeId leader = round.findLeader();
      if (leader.equals(node)) {
        return;
      }
      try (var _ = round.run().beginFault("pause", leader)) {
        cluster.pause(leader);
        round.expectPayments();
        boolean hasLed = round.findLeader().equals(node);
        cluster.resume(leader);
        if (hasLed) {
          return;
        }
      }
      round.run().waitUntilHealthy();
    }
  }

  private static void replaceKey(Round round, List<NodeId> watchtowers, boolean losesReplicas) {
    ChaosRun run = round.run();
    LocalCluster cluster = round.getCluster();
    String chunkPattern = "snapshots/zone-" + round.zone() + "/[0-9]+-[0-9a-f]+-[0-9]+";
    // A zone's downloads start at this watchtower.
    NodeId source = watchtowers.get(round.zone() % watchtowers.size());
    injectFault(
        round, watchtowers, source, FileFault.OLD, false, path -> path.matches(chunkPattern));
    try (var _ = run.beginFault(losesReplicas ? "rebuild" : "rotate-key", "zone " + round.zone())) {
      if (losesReplicas) {
        round.listReplicas().forEach(cluster::kill);
        round
            .listReplicas()
            .forEach(node -> Directories.deleteTree(cluster.getDataDirectory(node)));
        round.listReplicas().forEach(cluster::start);
        run.waitUntilListening(round.listReplicas());
        run.replaceKeys(
            ZoneOperator.KeyChange.REVOCATION,
            cluster.getClientConfig().topology().getGroup(round.zone()));
      } else {
        run.replaceKeys(ZoneOperator.KeyChange.ROTATION, List.of(round.zone()));
      }
      round.expectPayments();
    }
    run.waitUntilHealthy();
  }
}
