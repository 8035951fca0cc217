package io.nereid.cluster.operator;

import io.nereid.node.ClusterException;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeReport;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restarts processes one at a time, and never one that a zone or the ledger needs. It keeps no
 * record of an interrupted run, since a host's files or release may have changed after it. Calls
 * block.
 */
public final class RollingRestart {
  private static final Duration POLL_PERIOD = Duration.ofMillis(250);

  /** A copy fetches this many in a few round trips. */
  private static final int MAX_COPY_LAG_BLOCKS = 100;

  private static final String REFUSAL_ERROR = "Connection refused";

  private final Topology topology;
  private final Supplier<NetworkHealth> assessNetwork;
  private final boolean allowExpired;

  public RollingRestart(Topology topology, Supplier<NetworkHealth> assessNetwork) {
    this(topology, assessNetwork, false);
  }

  /**
   * With {@code allowExpired}, stopped processes and those whose certificates have expired restart
   * without checks. The local clock judges the expiry, so such a process may still be serving a
   * zone.
   */
  public RollingRestart(
      Topology topology, Supplier<NetworkHealth> assessNetwork, boolean allowExpired) {
    this.allowExpired = allowExpired;
    this.topology = topology;
    this.assessNetwork = assessNetwork;
  }

  /** Returns the problems of the nodes that payments rely on while {@code process} is down. */
  public static List<Problem> listBlockers(
      Topology topology, NetworkHealth health, String process) {
    for (NodeStatus node : health.nodes()) {
      if (node.isSingleLedger() && node.name().toString().equals(process)) {
        return listLaggingCopies(health, node);
      }
    }
    return Stream.concat(
            listPeerProblems(topology, health, process).stream(),
            listLedgerBlockers(topology, health, process).stream())
        .filter(Problem::disqualifying)
        .toList();
  }

  /**
   * A watchtower becomes ready only with a fresh ledger head, so a working one must keep running.
   */
  private static List<Problem> listLedgerBlockers(
      Topology topology, NetworkHealth health, String process) {
    List<NodeId> hosted = topology.listHostedNodes(process);
    List<NodeId> failing =
        health.problems().stream().filter(Problem::disqualifying).map(Problem::node).toList();
    boolean hasWorkingWatchtower =
        hosted.stream()
            .anyMatch(node -> node.role() == NodeId.Role.WATCHTOWER && !failing.contains(node));
    boolean isLedgerSilent =
        health.nodes().stream()
            .filter(node -> node.name().role() == NodeId.Role.LEDGER)
            .map(node -> node.report() == null || !(node.isSingleLedger() || node.isLeader()))
            .reduce(Boolean::logicalAnd)
            .orElse(false);
    return hasWorkingWatchtower && isLedgerSilent
        ? health.problems().stream()
            .filter(it -> it.node() != null && it.node().role() == NodeId.Role.LEDGER)
            .toList()
        : List.of();
  }

  /**
   * Copies that were added to a single {@code ledger} become ready only after its restart, from
   * which on it makes no block until both have caught up.
   */
  private static List<Problem> listLaggingCopies(NetworkHealth health, NodeStatus ledger) {
    return health.nodes().stream()
        .filter(node -> node.name().role() == NodeId.Role.LEDGER)
        .filter(
            node ->
                node.status() == null || getHeight(node) < getHeight(ledger) - MAX_COPY_LAG_BLOCKS)
        .map(
            node ->
                new Problem(
                    node.name(),
                    null,
                    HealthCheck.LAGGING.getLabel(),
                    true,
                    "has not fetched the ledger's " + getHeight(ledger) + " blocks"))
        .toList();
  }

  private static long getHeight(NodeStatus node) {
    return Objects.requireNonNull(node.status()).path("height").asLong();
  }

  /** Returns every problem of the nodes that share a quorum with {@code process}. */
  static List<Problem> listPeerProblems(Topology topology, NetworkHealth health, String process) {
    List<NodeId> hosted = topology.listHostedNodes(process);
    List<NodeId> peers =
        hosted.stream()
            .flatMap(node -> listQuorum(topology, health, node).stream())
            .filter(peer -> !hosted.contains(peer))
            .toList();
    return health.problems().stream()
        .filter(it -> it.node() != null && peers.contains(it.node()))
        .toList();
  }

  /**
   * Returns {@code processes} in the order of their restarts, failing ones first. Fails if one of
   * them could not be stopped even after the failing ones before it have recovered.
   */
  public List<String> planRestarts(List<String> processes) {
    processes.forEach(topology::getProcess);
    NetworkHealth health = assessNetwork.get();
    List<String> incompatible = CoordinatedUpgrade.listIncompatibleProcesses(topology, health);
    if (!incompatible.isEmpty()) {
      throw new ClusterException(
          ("nothing was stopped, because %s cannot talk to this release. Use 'nereid operator"
                  + " upgrade', or their own release's 'operator restart'.")
              .formatted(incompatible));
    }
    List<String> plan =
        processes.stream()
            .filter(process -> !hasOnlySealedZones(topology, health, process))
            .sorted(Comparator.comparing(process -> listFailures(health, process).isEmpty()))
            .toList();
    List<String> expired = plan.stream().filter(process -> isExpired(health, process)).toList();
    if (!expired.isEmpty() && !allowExpired) {
      throw describeExpiry(health, expired.getFirst());
    }
    if (!listUncheckedProcesses(health, plan).isEmpty()) {
      // The others' problems may end with these restarts. Each is still checked before its own.
      return plan;
    }
    for (int index = 0; index < plan.size(); index++) {
      List<String> restarted = plan.subList(0, index);
      List<Problem> blockers =
          listBlockers(topology, health, plan.get(index)).stream()
              .filter(problem -> !restarted.contains(findProcess(problem)))
              .toList();
      if (!blockers.isEmpty()) {
        throw listExpiredNodes(health, plan.get(index)).isEmpty()
            ? describeRefusal(plan.get(index), blockers)
            : describeExpiry(health, plan.get(index));
      }
    }
    return plan;
  }

  /**
   * Runs {@code restartProcess} for each planned process, and waits {@code timeout} for each step.
   */
  public List<String> restartProcesses(
      List<String> processes, Consumer<String> restartProcess, Duration timeout) {
    List<String> plan = planRestarts(processes);
    NetworkHealth health = assessNetwork.get();
    List<String> unchecked = listUncheckedProcesses(health, plan);
    unchecked.forEach(restartProcess);
    unchecked.forEach(process -> waitForRecovery(process, getStartTime(health, process), timeout));
    plan.stream()
        .filter(process -> !unchecked.contains(process))
        .forEach(process -> restartProcess(process, restartProcess, timeout));
    return plan;
  }

  /**
   * Returns the processes that {@code allowExpired} restarts together: no zone can use them, and
   * none recovers without its peers. The stopped ones count, since an expired process cannot start,
   * and come last, since their restart command may fail for another reason.
   */
  private List<String> listUncheckedProcesses(NetworkHealth health, List<String> plan) {
    return allowExpired
        ? Stream.concat(
                plan.stream().filter(process -> isExpired(health, process)),
                plan.stream().filter(process -> isStopped(health, process)))
            .toList()
        : List.of();
  }

  /** Only a refused connection counts: a process that times out may still serve its zones. */
  private boolean isStopped(NetworkHealth health, String process) {
    List<Problem> failures = listFailures(health, process);
    return topology.listHostedNodes(process).stream()
        .filter(node -> health.sealedZones().stream().noneMatch(node::isReplicaOf))
        .allMatch(
            node ->
                failures.stream()
                    .anyMatch(
                        it -> node.equals(it.node()) && it.message().endsWith(REFUSAL_ERROR)));
  }

  /** Restarts {@code process} once no zone needs it. Returns the health after its recovery. */
  NetworkHealth restartProcess(String process, Consumer<String> restartProcess, Duration timeout) {
    NetworkHealth before =
        waitUntilClear(
            health -> listBlockers(topology, health, process),
            blockers -> describeRefusal(process, blockers),
            timeout);
    long startTime = getStartTime(before, process);
    restartProcess.accept(process);
    return waitForRecovery(process, startTime, timeout);
  }

  private NetworkHealth waitForRecovery(String process, long startTime, Duration timeout) {
    return waitUntilClear(
        health ->
            hasRestarted(health, process, startTime)
                ? listFailures(health, process)
                : List.of("no new process answers"),
        problems ->
            new ClusterException(
                "%s has not recovered after %d s: %s. Repeat the command to continue."
                    .formatted(process, timeout.toSeconds(), problems)),
        timeout);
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

  private static ClusterException describeRefusal(String process, List<?> blockers) {
    return new ClusterException(
        "%s was not stopped, because %s needs it while these last: %s"
            .formatted(
                process,
                process.startsWith(NodeId.LEDGER.toString()) ? "the ledger" : "a zone",
                blockers));
  }

  private ClusterException describeExpiry(NetworkHealth health, String process) {
    return new ClusterException(
        ("%s was not stopped, because its certificates appear expired at the local time %s: %s."
                + " If that time is correct, 'nereid operator restart --allow-expired' restarts"
                + " all expired processes without checking whether a zone needs them.")
            .formatted(process, Instant.now(), listFailures(health, process)));
  }

  private List<Problem> listFailures(NetworkHealth health, String process) {
    return health.problems().stream()
        .filter(problem -> problem.disqualifying() && process.equals(findProcess(problem)))
        .toList();
  }

  private List<NodeId> listExpiredNodes(NetworkHealth health, String process) {
    return listFailures(health, process).stream()
        .filter(problem -> problem.check().equals(HealthCheck.CERTIFICATE_EXPIRED.getLabel()))
        .map(Problem::node)
        .toList();
  }

  /**
   * A server that took a replica later has certificates of several expiries. Unless all have
   * expired, the usual checks can still permit its restart, so only {@code allowExpired} counts it.
   */
  private boolean isExpired(NetworkHealth health, String process) {
    List<NodeId> expiredNodes = listExpiredNodes(health, process);
    if (allowExpired) {
      return !expiredNodes.isEmpty();
    }
    return topology.listHostedNodes(process).stream()
        .allMatch(
            node ->
                expiredNodes.contains(node)
                    || health.sealedZones().stream().anyMatch(node::isReplicaOf));
  }

  private boolean hasRestarted(NetworkHealth health, String process, long startTime) {
    long current = getStartTime(health, process);
    return current != 0 && current != startTime;
  }

  private long getStartTime(NetworkHealth health, String process) {
    NodeId node = topology.getProcess(process).getFirst().name();
    return health.nodes().stream()
        .filter(status -> status.name().equals(node))
        .map(NodeStatus::report)
        .filter(Objects::nonNull)
        .mapToLong(NodeReport::startTime)
        .findFirst()
        .orElse(0);
  }

  private static List<NodeId> listQuorum(Topology topology, NetworkHealth health, NodeId node) {
    if (node.role() == NodeId.Role.GATEWAY) {
      // One working gateway is enough, so the others matter only to the last one.
      List<NodeId> gateways = topology.listNames(NodeId.Role.GATEWAY);
      List<NodeId> working = new ArrayList<>(gateways);
      health.problems().stream()
          .filter(Problem::disqualifying)
          .map(Problem::node)
          .forEach(working::remove);
      return working.equals(List.of(node)) ? gateways : List.of();
    }
    if (node.role() == NodeId.Role.LEDGER) {
      return topology.listNames(NodeId.Role.LEDGER);
    }
    return node.role() == NodeId.Role.ZONE
        ? NodeId.listReplicas(node.zone())
        : topology.listAssignedZones(node).stream()
            .flatMap(zone -> topology.getWatchtowers(zone).stream())
            .toList();
  }

  static boolean hasOnlySealedZones(Topology topology, NetworkHealth health, String process) {
    return topology.listHostedNodes(process).stream()
        .allMatch(node -> health.sealedZones().stream().anyMatch(node::isReplicaOf));
  }

  private @Nullable String findProcess(Problem problem) {
    NodeId node = problem.node();
    return node == null ? null : topology.getNode(node).getProcessName();
  }
}
