package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Waits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Killed and paused processes. */
public final class ProcessFaults {
  /** Bounds the part of an outage that P4 does not count: from the launch until nodes listen. */
  private static final long MAX_RESTART_MILLIS = 30_000;

  private ProcessFaults() {}

  public static void killLeader(Round round) {
    NodeId leader = round.findLeader();
    try (var _ = round.run().beginReplicaFault("kill-leader", leader)) {
      round.getCluster().kill(leader);
      round.expectFailover();
      round.getCluster().start(leader);
    }
  }

  /** The leader wakes up deposed, with reads and submissions waiting in its sockets. */
  public static void pauseLeader(Round round) {
    NodeId leader = round.findLeader();
    try (var _ = round.run().beginReplicaFault("pause-leader", leader)) {
      round.getCluster().pause(leader);
      round.expectFailover();
      round.holdFault();
      round.getCluster().resume(leader);
    }
  }

  /**
   * The fault ends when every node listens, since a JVM that is still starting is unreachable.
   * Elections, catching up and the clients' backlog all count against the 30 s of P4.
   */
  public static void killAll(Round round) {
    ChaosRun run = round.run();
    List<NodeId> nodes = round.getCluster().listNodes();
    try (var _ = run.beginFault("kill-all", "every node")) {
      round.getCluster().killAll();
      long launchTime = System.nanoTime();
      startShuffled(round, round.getCluster().listProcesses());
      run.waitUntilListening(nodes);
      long millis = Waits.measureMillis(launchTime);
      run.recordMeasurement("longest_restart_ms", millis);
      run.require(
          millis <= MAX_RESTART_MILLIS,
          "Restart",
          "the nodes listened after " + millis + " ms, expected at most " + MAX_RESTART_MILLIS);
    }
  }

  public static void killZone(Round round) {
    try (var _ = round.run().beginReplicaFault("kill-zone", round.listReplicas())) {
      round.listReplicas().forEach(round.getCluster()::kill);
      round.holdFault();
      startShuffled(round, round.listReplicas());
    }
  }

  /** The variants are a crash, a pause, and two watchtowers down at once. */
  public static void loseWatchtower(Round round) {
    LocalCluster cluster = round.getCluster();
    List<NodeId> watchtowers = round.listWatchtowers(round.zone());
    NodeId target = round.chooseNode(watchtowers);
    switch (round.variant() % 3) {
      case 0 -> crashNode(round, "watchtower-loss", target);
      case 1 -> pauseNode(round, "watchtower-pause", target);
      default -> {
        List<NodeId> pair = Round.excludeNodes(watchtowers, List.of(target));
        try (var _ = round.run().beginFault("watchtower-quorum-loss", pair)) {
          pair.forEach(cluster::kill);
          long lostAt = System.nanoTime();
          round.holdFault();
          round
              .run()
              .require(
                  !round.run().getPayments().hasFinalSince(lostAt, round.zone(), round.zone()),
                  "StoreThenRelease",
                  "zone " + round.zone() + " confirmed a payment with only " + target + " running");
          pair.forEach(cluster::start);
        }
      }
    }
  }

  /** The variants are a crash and a pause. */
  public static void stopLedger(Round round) {
    if (round.variant() % 2 == 0) {
      crashNode(round, "ledger-outage", NodeId.LEDGER);
    } else {
      pauseNode(round, "ledger-pause", NodeId.LEDGER);
    }
  }

  private static void crashNode(Round round, String name, NodeId node) {
    try (var _ = round.run().beginFault(name, node)) {
      round.getCluster().kill(node);
      round.holdFault();
      round.expectPayments();
      round.getCluster().start(node);
    }
  }

  private static void pauseNode(Round round, String name, NodeId node) {
    try (var _ = round.run().beginFault(name, node)) {
      round.getCluster().pause(node);
      round.holdFault();
      round.expectPayments();
      round.getCluster().resume(node);
    }
  }

  private static void startShuffled(Round round, List<NodeId> nodes) {
    List<NodeId> order = new ArrayList<>(nodes);
    Collections.shuffle(order, round.random());
    order.forEach(round.getCluster()::start);
  }
}
