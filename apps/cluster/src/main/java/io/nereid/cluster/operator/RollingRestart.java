package io.nereid.cluster.operator;

import io.nereid.cluster.ClusterException;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeReport;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Restarts nodes one at a time, and never one that a zone needs. Calls block. */
public final class RollingRestart {
  /** By node, when its process had started before the restart; 0 if it did not answer. */
  public record Intent(Map<String, Long> startTimes) {}

  private static final Duration POLL_PERIOD = Duration.ofMillis(250);

  private final Topology topology;
  private final Supplier<NetworkHealth> assessNetwork;
  private final ProcedureRecord<Intent> record;

  public RollingRestart(
      Topology topology, Supplier<NetworkHealth> assessNetwork, ProcedureRecord<Intent> record) {
    this.topology = topology;
    this.assessNetwork = assessNetwork;
    this.record = record;
  }

  /** Returns the problems of the nodes that a zone relies on while {@code node} is down. */
  public static List<Problem> listBlockers(Topology topology, NetworkHealth health, NodeId node) {
    Stream<NodeId> quorum = Stream.empty();
    if (node.role() == NodeId.Role.ZONE) {
      quorum = NodeId.listReplicas(node.zone()).stream();
    } else if (node.role() == NodeId.Role.WATCHTOWER) {
      quorum =
          topology.listAssignedZones(node).stream()
              .flatMap(zone -> topology.getWatchtowers(zone).stream());
    }
    List<NodeId> peers = quorum.filter(peer -> !peer.equals(node)).toList();
    return health.problems().stream()
        .filter(it -> it.disqualifying() && it.node() != null && peers.contains(it.node()))
        .toList();
  }

  /**
   * Returns those of {@code nodes} that an interrupted run has not restarted, failing ones first.
   * Fails if one of them could not be stopped even after the failing ones before it have recovered.
   */
  public List<NodeId> planRestarts(List<NodeId> nodes) {
    nodes.forEach(topology::getNode);
    NetworkHealth health = assessNetwork.get();
    Map<String, Long> earlier = findIntent(nodes).map(Intent::startTimes).orElse(Map.of());
    List<NodeId> plan =
        nodes.stream()
            .filter(node -> health.sealedZones().stream().noneMatch(node::isReplicaOf))
            .filter(node -> !hasRestarted(health, node, earlier.get(node.toString())))
            .sorted(Comparator.comparing(node -> listFailures(health, node).isEmpty()))
            .toList();
    for (int index = 0; index < plan.size(); index++) {
      List<NodeId> restarted = plan.subList(0, index);
      List<Problem> blockers =
          listBlockers(topology, health, plan.get(index)).stream()
              .filter(problem -> !restarted.contains(problem.node()))
              // A node that an interrupted run has restarted is awaited instead.
              .filter(problem -> plan.contains(problem.node()) || !nodes.contains(problem.node()))
              .toList();
      if (!blockers.isEmpty()) {
        throw describeRefusal(plan.get(index), blockers);
      }
    }
    return plan;
  }

  /** Runs {@code restartNode} for each planned node, and waits {@code timeout} for each step. */
  public List<NodeId> restartNodes(
      List<NodeId> nodes, Consumer<NodeId> restartNode, Duration timeout) {
    List<NodeId> plan = planRestarts(nodes);
    if (findIntent(nodes).isEmpty()) {
      NetworkHealth health = assessNetwork.get();
      Map<String, Long> startTimes = new TreeMap<>();
      nodes.forEach(node -> startTimes.put(node.toString(), getStartTime(health, node)));
      record.recordStart(new Intent(startTimes));
    }
    for (NodeId node : plan) {
      NetworkHealth before =
          waitUntilClear(
              health -> listBlockers(topology, health, node),
              blockers -> describeRefusal(node, blockers),
              timeout);
      long startTime = getStartTime(before, node);
      restartNode.accept(node);
      waitUntilClear(
          health ->
              hasRestarted(health, node, startTime)
                  ? listFailures(health, node)
                  : List.of("no new process answers"),
          problems ->
              new ClusterException(
                  "%s has not recovered after %d s: %s. Repeat the command to continue."
                      .formatted(node, timeout.toSeconds(), problems)),
          timeout);
    }
    record.recordCompletion();
    return plan;
  }

  /** A record of another set of nodes belongs to another command. */
  private Optional<Intent> findIntent(List<NodeId> nodes) {
    List<String> names = nodes.stream().map(NodeId::toString).sorted().toList();
    return record
        .findUnfinished()
        .filter(intent -> intent.startTimes.keySet().stream().sorted().toList().equals(names));
  }

  private NetworkHealth waitUntilClear(
      Function<NetworkHealth, List<?>> listProblems,
      Function<List<?>, ClusterException> describeTimeout,
      Duration timeout) {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (true) {
      NetworkHealth health = assessNetwork.get();
      List<?> problems = listProblems.apply(health);
      if (problems.isEmpty()) {
        return health;
      } else if (System.nanoTime() - deadline > 0) {
        throw describeTimeout.apply(problems);
      }
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
    }
  }

  private static ClusterException describeRefusal(NodeId node, List<?> blockers) {
    return new ClusterException(
        "%s was not stopped, because its zone needs it while these last: %s"
            .formatted(node, blockers));
  }

  private static List<Problem> listFailures(NetworkHealth health, NodeId node) {
    return health.problems().stream()
        .filter(problem -> problem.disqualifying() && node.equals(problem.node()))
        .toList();
  }

  private static boolean hasRestarted(NetworkHealth health, NodeId node, @Nullable Long startTime) {
    long current = getStartTime(health, node);
    return startTime != null && current != 0 && current != startTime;
  }

  private static long getStartTime(NetworkHealth health, NodeId node) {
    return health.nodes().stream()
        .filter(status -> status.name().equals(node))
        .map(NodeStatus::report)
        .filter(Objects::nonNull)
        .mapToLong(NodeReport::startTime)
        .findFirst()
        .orElse(0);
  }
}
