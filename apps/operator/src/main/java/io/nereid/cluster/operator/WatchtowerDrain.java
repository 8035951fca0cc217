package io.nereid.cluster.operator;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.node.ClusterException;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Carries out a {@link WatchtowerMove}. A node reads the zones' watchtowers at its start, so every
 * process restarts, in an order that always leaves each zone two watchtowers that recognize each
 * other, and never two holders of one slot (journal/watchtower-drain.md). Calls block.
 *
 * @param restartProcess installs a process's directory on its host, and restarts it
 * @param timeout for each wait
 */
public record WatchtowerDrain(
    Deployment deployment,
    Supplier<NetworkHealth> assessNetwork,
    Consumer<String> restartProcess,
    Duration timeout) {
  public static Optional<WatchtowerMove> findUnfinishedMove(Deployment deployment) {
    return openRecord(deployment).findUnfinished();
  }

  /** Fails during a move, when a restart in another order could stop its zones. */
  public static void requireFinished(Deployment deployment) {
    findUnfinishedMove(deployment)
        .ifPresent(
            move -> {
              throw new ClusterException(
                  "the move of %s is unfinished; repeat 'operator drain-watchtower %s' first"
                      .formatted(move, move.source()));
            });
  }

  /** Fails unless every node can restart and the zones of {@code move} are healthy. */
  public void checkPreconditions(WatchtowerMove move) {
    deployment.readOperatorKey();
    List<Problem> problems =
        assessNetwork.get().problems().stream()
            .filter(
                it -> it.disqualifying() || (it.zone() != null && move.zones().contains(it.zone())))
            .toList();
    if (!problems.isEmpty()) {
      throw new ClusterException(
          "cannot move %s while these problems last: %s".formatted(move, problems));
    }
  }

  /** Starts {@code move}, or continues it if it is the unfinished one. */
  public void executeMove(WatchtowerMove move) {
    ProcedureRecord<WatchtowerMove> record = openRecord(deployment);
    boolean isResumed = record.findUnfinished().equals(Optional.of(move));
    if (!isResumed) {
      requireFinished(deployment);
      checkPreconditions(move);
    }
    Topology previous = deployment.readNetwork().topology();
    Topology next = move.applyTo(previous);
    List<NodeId> peers = move.listPeers(next);
    if (!next.equals(previous)) {
      // A peer that knows the move ignores a target whose key is older than the slot's.
      if (deployment.raiseWatchtowerKey(move.target(), move.source()) || !isResumed) {
        createRestart(previous, assessNetwork)
            .restartProcess(move.target().toString(), restartProcess, timeout);
      }
      record.recordStart(move);
      for (NodeId node : List.of(peers.getFirst(), move.source())) {
        deployment.stageTopology(node, next);
        switchProcess(node.toString(), createRestart(previous, assessNetwork), next);
      }
      // Only now can the target learn of the move, even if it restarts by itself.
      deployment.assignZones(move.target(), next);
    }
    // The target recovers only once a leader knows it, so nothing waits for it before that.
    switchProcess(
        move.target().toString(), createRestart(next, () -> assessWithout(move.target())), next);
    RollingRestart restart = createRestart(next, assessNetwork);
    next.listPeers().stream()
        .filter(node -> node.name().role() != NodeId.Role.WATCHTOWER)
        .map(Topology.Node::getProcessName)
        .distinct()
        .forEach(process -> switchProcess(process, restart, next));
    // This restart waits for the target, which is in the last peer's quorum.
    switchProcess(peers.getLast().toString(), restart, next);
    next.listNames(NodeId.Role.WATCHTOWER)
        .forEach(node -> switchProcess(node.toString(), restart, next));
    record.recordCompletion();
  }

  /** Restarts {@code process} unless it already runs with the assignment of {@code next}. */
  private void switchProcess(String process, RollingRestart restart, Topology next) {
    NetworkHealth health = assessNetwork.get();
    if (hasAssignment(health, process, next) || restart.hasOnlySealedZones(health, process)) {
      return;
    }
    if (!hasAssignment(restart.restartProcess(process, restartProcess, timeout), process, next)) {
      throw new ClusterException(
          "%s restarted with another client.json than that in %s, which --command must install"
              .formatted(process, deployment.getProcessDirectory(process)));
    }
  }

  private static boolean hasAssignment(NetworkHealth health, String process, Topology next) {
    List<NodeId> hosted = next.listHostedNodes(process);
    Hash digest = next.computeAssignmentDigest();
    return health.nodes().stream()
        .filter(status -> hosted.contains(status.name()))
        .allMatch(
            status -> status.report() != null && status.report().assignmentDigest().equals(digest));
  }

  private NetworkHealth assessWithout(NodeId node) {
    NetworkHealth health = assessNetwork.get();
    return new NetworkHealth(
        health.problems().stream().filter(problem -> !node.equals(problem.node())).toList(),
        health.warnings(),
        health.sealedZones(),
        health.nodes());
  }

  private RollingRestart createRestart(Topology topology, Supplier<NetworkHealth> assessment) {
    return new RollingRestart(topology, assessment, deployment);
  }

  private static ProcedureRecord<WatchtowerMove> openRecord(Deployment deployment) {
    return ProcedureRecord.of(deployment, "drain-watchtower", WatchtowerMove.class);
  }
}
