package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.Directories;
import io.nereid.testkit.chaos.NodeProcesses;
import io.nereid.testkit.chaos.ScenarioFailure;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lost, restored, damaged and full disks. Even variants strike a replica, odd ones a watchtower.
 */
public final class DiskFaults {
  /** Leaves the node room to log why it stops. Its data files are longer, or soon will be. */
  private static final long LOG_ALLOWANCE_BYTES = 16 << 10;

  private DiskFaults() {}

  public static void emptyDisk(Round round) {
    NodeId node = chooseTarget(round);
    replaceDisk(round, "empty-disk", node, Directories::deleteTree);
  }

  public static void restoreOldDisk(Round round) {
    LocalCluster cluster = round.getCluster();
    NodeId node = chooseTarget(round);
    Path backup = cluster.getDataDirectory(node).resolveSibling(node + ".backup");
    try (var _ = round.run().beginFault("pause-for-backup", node)) {
      cluster.pause(node);
      Directories.copyTree(cluster.getDataDirectory(node), backup);
      cluster.resume(node);
    }
    round.holdFault();
    replaceDisk(
        round,
        "old-disk",
        node,
        directory -> {
          Directories.deleteTree(directory);
          Directories.copyTree(backup, directory);
          Directories.deleteTree(backup);
        });
  }

  /** Damages every file, or one of them, so that no single checksum can hide a missing one. */
  public static void corruptDisk(Round round) {
    replaceDisk(
        round,
        "corrupt-disk",
        chooseTarget(round),
        directory -> {
          List<Path> files = Directories.listFiles(directory.resolve("state"));
          Path largest =
              Collections.max(files, Comparator.comparingLong(it -> it.toFile().length()));
          (round.variant() % 4 < 2 ? List.of(largest) : files)
              .forEach(file -> Directories.corruptByte(file, round.random()));
        });
  }

  public static void fillDisk(Round round) {
    LocalCluster cluster = round.getCluster();
    NodeId node = chooseTarget(round);
    try (var _ = round.run().beginFault("disk-full", node)) {
      long logBytes = Path.of(cluster.getNode(node).log()).toFile().length();
      NodeProcesses.limitFileSize(cluster, node, logBytes + LOG_ALLOWANCE_BYTES);
      if (round.isIsolated()) {
        Waits.waitUntil(node + " stops after a failed write", () -> !cluster.isRunning(node));
        String message = NodeProcesses.findHaltMessage(cluster, node);
        round
            .run()
            .require(
                message.contains("File too large"),
                "CleanStop",
                node + " did not log the failed write; it logged '" + message + "'");
      } else {
        round.holdFault();
      }
      round.expectPayments();
      cluster.restart(node);
    }
  }

  private static NodeId chooseTarget(Round round) {
    return round.variant() % 2 == 0
        ? round.findLeader()
        : round.chooseNode(round.listWatchtowers(round.zone()));
  }

  private static void replaceDisk(Round round, String name, NodeId node, Consumer<Path> change) {
    LocalCluster cluster = round.getCluster();
    Runnable restart =
        () -> {
          cluster.kill(node);
          change.accept(cluster.getDataDirectory(node));
          cluster.start(node);
        };
    long startTime = System.nanoTime();
    try (var _ = round.run().beginFault(name, node)) {
      if (round.isIsolated() && node.role() == NodeId.Role.ZONE) {
        restartBesideLaggingPeer(round, node, restart);
      } else {
        restart.run();
      }
    }
    if (round.isIsolated()) {
      round.run().waitUntilReady(cluster.listNodes());
      round.run().recordMeasurement("longest_disk_recovery_ms", Waits.measureMillis(startTime));
      expectQuorumMember(round, node);
    }
  }

  /**
   * Makes {@code node} forget commits that only one paused peer also holds. If it voted or answered
   * now, it and the lagging peer would lose final payments.
   */
  private static void restartBesideLaggingPeer(Round round, NodeId node, Runnable restart) {
    LocalCluster cluster = round.getCluster();
    List<NodeId> peers = Round.excludeNodes(round.listReplicas(), List.of(node));
    NodeId lagging = peers.get(0);
    NodeId current = peers.get(1);
    cluster.pause(lagging);
    round.expectPayments();
    cluster.pause(current);
    // A restart, unlike a resume, discards the entries that wait in the peer's sockets.
    cluster.kill(lagging);
    restart.run();
    cluster.start(lagging);
    List<NodeId> restarted = List.of(node, lagging);
    Waits.waitUntil(
        restarted + " answer status requests",
        () -> cluster.fetchStatuses(restarted).stream().allMatch(it -> it.status() != null));
    boolean isServing =
        Waits.tryWaitUntil(
            Duration.ofSeconds(3),
            () -> cluster.fetchStatuses(restarted).stream().anyMatch(it -> it.isReady()));
    round
        .run()
        .require(
            !isServing,
            "StartUpGuard",
            restarted + " became ready while " + current + " was paused");
    cluster.resume(current);
  }

  /** Payments go on without one of its peers only if {@code node} has really caught up. */
  static void expectQuorumMember(Round round, NodeId node) {
    List<NodeId> group =
        node.role() == NodeId.Role.ZONE
            ? round.listReplicas()
            : round.listWatchtowers(round.zone());
    expectPaymentsWithout(round, round.chooseNode(Round.excludeNodes(group, List.of(node))));
  }

  /** A stall is a violation. Since the resume can end it, the remaining faults still run. */
  static void expectPaymentsWithout(Round round, NodeId node) {
    try (var _ = round.run().beginFault("pause-peer", node)) {
      round.getCluster().pause(node);
      try {
        round.expectPayments();
      } catch (ScenarioFailure e) {
        round.run().require(false, "Progress", "while " + node + " was paused, " + e.getMessage());
      }
      round.getCluster().resume(node);
    }
  }
}
