package io.nereid.cluster.operator;

import io.nereid.node.ClusterException;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeReport;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.net.VersionRange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Upgrades a network that has no peer protocol version in common with this release, by restarting
 * all processes at once. They need no order: old and new ones refuse each other, which to both is a
 * partition. Calls block.
 */
public record CoordinatedUpgrade(Topology topology, Supplier<NetworkHealth> assessNetwork) {
  private static final Duration POLL_PERIOD = Duration.ofMillis(250);

  /** Returns the processes that answer, and cannot be a peer of this release. */
  static List<String> listIncompatibleProcesses(Topology topology, NetworkHealth health) {
    return health.nodes().stream()
        .filter(CoordinatedUpgrade::isIncompatible)
        .map(node -> topology.getNode(node.name()).getProcessName())
        .distinct()
        .toList();
  }

  /**
   * Returns the processes to restart: all but those that an earlier run has upgraded.
   *
   * @param force whether to begin although a node fails. Its zones then wait for it after the stop.
   */
  public List<String> planRestarts(boolean force) {
    NetworkHealth health = assessNetwork.get();
    List<String> incompatible = listIncompatibleProcesses(topology, health);
    List<String> upgraded =
        health.nodes().stream()
            .filter(node -> node.report() != null && !isIncompatible(node))
            .map(node -> topology.getNode(node.name()).getProcessName())
            .toList();
    List<Problem> blockers = health.problems().stream().filter(Problem::disqualifying).toList();
    // Once a process is upgraded, the others' problems end only with their own restarts.
    if (upgraded.isEmpty() && !blockers.isEmpty() && !force) {
      throw new ClusterException(
          ("nothing was stopped, because after the stop a zone needs all of its nodes: %s."
                  + " Fix these, or pass --force.")
              .formatted(blockers));
    }
    return topology.getProcesses().keySet().stream()
        .filter(process -> !upgraded.contains(process))
        .filter(
            process ->
                incompatible.contains(process)
                    || !RollingRestart.hasOnlySealedZones(topology, health, process))
        .toList();
  }

  /**
   * Prepares all {@code processes} while they run, restarts them, and waits until the network is
   * healthy. Each consumer acts on the processes concurrently, and throws if any has failed.
   *
   * @return the time from the first restart until then, which bounds the pause of payments
   */
  public Duration upgradeProcesses(
      List<String> processes,
      Consumer<List<String>> prepareProcesses,
      Consumer<List<String>> restartProcesses,
      Duration timeout) {
    prepareProcesses.accept(processes);
    long startTime = System.nanoTime();
    restartProcesses.accept(processes);
    while (true) {
      NetworkHealth health = assessNetwork.get();
      List<String> incompatible = listIncompatibleProcesses(topology, health);
      List<Problem> problems =
          health.problems().stream()
              .filter(problem -> problem.disqualifying() || problem.check().equals("no_leader"))
              .toList();
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startTime);
      if (incompatible.isEmpty() && problems.isEmpty()) {
        return elapsed;
      } else if (elapsed.compareTo(timeout) > 0) {
        throw new ClusterException(
            "the network has not recovered after %d s: %s. Repeat the command to continue."
                .formatted(
                    timeout.toSeconds(),
                    incompatible.isEmpty() ? problems : incompatible + " run an earlier release"));
      }
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
    }
  }

  private static boolean isIncompatible(NodeStatus node) {
    NodeReport report = node.report();
    return report != null && report.peerVersions().negotiate(VersionRange.SUPPORTED).isEmpty();
  }
}
