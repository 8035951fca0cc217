package io.nereid.cluster.operator;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.node.ClusterException;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  /** The revision of the signed topology when a move began to stage its assignment. */
  private record StagedRevision(long revision) {}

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
    ZoneMover.findUnfinished(deployment)
        .ifPresent(
            plan -> {
              throw new ClusterException(
                  "the move of %s is unfinished; run 'operator move-zone %d' first"
                      .formatted(plan.describe(), plan.zone()));
            });
    deployment.readOperatorKey();
    List<Problem> problems =
        assessNetwork.get().problems().stream()
            .filter(
                it ->
                    NodeReplacement.preventsCopy(it)
                        || (it.zone() != null && move.zones().contains(it.zone())))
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
    ClientConfig network = deployment.readNetwork();
    Topology previous = network.topology();
    Topology next = move.applyTo(previous);
    List<NodeId> peers = move.listPeers(next);
    if (!next.equals(previous)) {
      // A peer that knows the move ignores a target whose key is older than the slot's.
      if (deployment.raiseWatchtowerKey(move.target(), move.source()) || !isResumed) {
        createRestart(previous, assessNetwork)
            .restartProcess(move.target().toString(), restartProcess, timeout);
      }
      ProcedureRecord<StagedRevision> revisionRecord =
          ProcedureRecord.of(deployment, "drain-watchtower-revision", StagedRevision.class);
      StagedRevision revision = new StagedRevision(network.getRevision());
      if (!isResumed) {
        revisionRecord.recordStart(revision);
      }
      // Another command's client.json, which is copied to every host, has the old assignment.
      boolean isOverwritten = !revisionRecord.findUnfinished().equals(Optional.of(revision));
      record.recordStart(move);
      // The last peer can still recover, and may need the source's blocks for that.
      List<NodeId> firstNodes = List.of(peers.getFirst(), move.source());
      for (NodeId node : firstNodes) {
        deployment.stageTopology(node, next);
        RollingRestart restart =
            createRestart(previous, () -> assessDuringMove(move, peers, firstNodes));
        if (isOverwritten) {
          installProcess(node.toString(), restart, next);
        } else {
          switchProcess(node.toString(), restart, next);
        }
      }
      // Only now can the target learn of the move, even if it restarts by itself.
      if (!deployment.runExclusively(() -> tryAssignZones(move, revision, next))) {
        executeMove(move);
        return;
      }
      revisionRecord.recordCompletion();
    }
    Supplier<NetworkHealth> assessMove =
        () -> assessDuringMove(move, peers, next.listNames(NodeId.Role.WATCHTOWER));
    // The target recovers only once a leader knows it, so nothing waits for it before that.
    switchProcess(
        move.target().toString(),
        createRestart(
            next, () -> dropProblems(assessMove.get(), it -> move.target().equals(it.node()))),
        next);
    RollingRestart restart = createRestart(next, assessMove);
    // The replicas of a stalled zone lag until the last peer has restarted.
    RollingRestart resumingRestart =
        createRestart(
            next,
            () -> {
              NetworkHealth health = assessNetwork.get();
              if (isStalled(health, move, peers)) {
                switchProcess(peers.getLast().toString(), restart, next);
              }
              return health;
            });
    next.listPeers().stream()
        .filter(node -> node.name().role() != NodeId.Role.WATCHTOWER)
        .map(Topology.Node::getProcessName)
        .distinct()
        .forEach(process -> switchProcess(process, resumingRestart, next));
    // This restart waits for the target, which is in the last peer's quorum.
    switchProcess(peers.getLast().toString(), restart, next);
    next.listNames(NodeId.Role.WATCHTOWER)
        .forEach(node -> switchProcess(node.toString(), restart, next));
    record.recordCompletion();
  }

  /** Returns false if another command has changed the topology that {@code next} is based on. */
  private boolean tryAssignZones(WatchtowerMove move, StagedRevision base, Topology next) {
    boolean isCurrent = deployment.readNetwork().getRevision() == base.revision;
    if (isCurrent) {
      deployment.assignZones(move.target(), next);
    }
    return isCurrent;
  }

  /** Restarts {@code process} unless it already runs with the assignment of {@code next}. */
  private void switchProcess(String process, RollingRestart restart, Topology next) {
    NetworkHealth health = assessNetwork.get();
    if (!hasAssignment(health, process, next)
        && !RollingRestart.hasOnlySealedZones(next, health, process)) {
      installProcess(process, restart, next);
    }
  }

  private void installProcess(String process, RollingRestart restart, Topology next) {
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

  /** In a stall, those of {@code stalledNodes} that recover only moved zones delay no restart. */
  private NetworkHealth assessDuringMove(
      WatchtowerMove move, List<NodeId> peers, List<NodeId> stalledNodes) {
    NetworkHealth health = assessNetwork.get();
    if (!isStalled(health, move, peers)) {
      return health;
    }
    return dropProblems(
        health,
        problem -> {
          List<Integer> zones = listRecoveringZones(health, problem.node());
          return problem.check().equals("recovering")
              && !zones.isEmpty()
              && stalledNodes.contains(problem.node())
              && move.zones().containsAll(zones);
        });
  }

  /**
   * Returns whether a moved zone waits for the end of the move. Without a leader, a restarted
   * watchtower needs both peers of its own assignment, and one of them has the other assignment.
   */
  private static boolean isStalled(NetworkHealth health, WatchtowerMove move, List<NodeId> peers) {
    List<Integer> leaderlessZones =
        health.problems().stream()
            .filter(problem -> problem.check().equals("no_leader"))
            .map(Problem::zone)
            .toList();
    return Stream.concat(peers.stream(), Stream.of(move.source()))
        .flatMap(node -> listRecoveringZones(health, node).stream())
        .anyMatch(zone -> move.zones().contains(zone) && leaderlessZones.contains(zone));
  }

  private static List<Integer> listRecoveringZones(NetworkHealth health, @Nullable NodeId node) {
    return health.nodes().stream()
        .filter(it -> it.name().equals(node) && it.name().role() == NodeId.Role.WATCHTOWER)
        .flatMap(it -> Stream.ofNullable(it.status()))
        .flatMap(it -> Json.MAPPER.treeToValue(it, WatchtowerStatus.class).zones().stream())
        .filter(zone -> zone.state() == WatchtowerStatus.State.RECOVERING)
        .map(WatchtowerStatus.Zone::zone)
        .toList();
  }

  private static NetworkHealth dropProblems(NetworkHealth health, Predicate<Problem> isIgnored) {
    return new NetworkHealth(
        health.problems().stream().filter(isIgnored.negate()).toList(),
        health.warnings(),
        health.sealedZones(),
        health.nodes());
  }

  private RollingRestart createRestart(Topology topology, Supplier<NetworkHealth> assessment) {
    List<Integer> zones =
        findUnfinishedMove(deployment).map(WatchtowerMove::zones).orElse(List.of());
    // Watchtowers with different assignments of a moved zone form no quorum, which the order
    // allows.
    Predicate<Problem> isExpected =
        problem ->
            problem.check().equals(HealthCheck.DISCONNECTED.getLabel())
                && problem.node() != null
                && problem.node().role() == NodeId.Role.WATCHTOWER
                && problem.zone() != null
                && zones.contains(problem.zone());
    return new RollingRestart(topology, () -> dropProblems(assessment.get(), isExpected));
  }

  private static ProcedureRecord<WatchtowerMove> openRecord(Deployment deployment) {
    return ProcedureRecord.of(deployment, "drain-watchtower", WatchtowerMove.class);
  }
}
