package io.nereid.runtime.health;

import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Finds nodes that answer the probe and look current, but lack a connection that payments or a
 * quorum need. A node of an earlier release reports no connections, and is not judged. No I/O.
 */
final class ConnectivityRules {
  private static final int PEER_COUNT = NodeId.REPLICAS_PER_ZONE - 1;

  private ConnectivityRules() {}

  /** Returns the problems of {@code nodes}, which hold no replica of a sealed zone. */
  static List<Problem> listProblems(List<NodeStatus> nodes) {
    Map<Integer, Map<NodeId, ReplicaStatus>> replicasByZone = new TreeMap<>();
    Map<Integer, ReplicaStatus> leaders = new TreeMap<>();
    for (NodeStatus node : nodes) {
      node.findStatus(NodeId.Role.ZONE, ReplicaStatus.class)
          .ifPresent(
              status -> {
                replicasByZone
                    .computeIfAbsent(status.zone(), _ -> new LinkedHashMap<>())
                    .put(node.name(), status);
                if (status.leader()) {
                  leaders.put(status.zone(), status);
                }
              });
    }
    List<Problem> problems = new ArrayList<>();
    replicasByZone.values().forEach(replicas -> checkReplicas(replicas, problems));
    problems.addAll(listRouteProblems(nodes, problems));
    replicasByZone.values().forEach(replicas -> checkGatewayRoutes(replicas, problems));
    boolean isLedgerReady =
        nodes.stream().anyMatch(node -> node.name().role() == NodeId.Role.LEDGER && node.isReady());
    for (NodeStatus node : nodes) {
      node.findStatus(NodeId.Role.GATEWAY, JsonNode.class)
          .ifPresent(status -> checkGateway(node.name(), status, leaders, isLedgerReady, problems));
      node.findStatus(NodeId.Role.WATCHTOWER, WatchtowerStatus.class).stream()
          .flatMap(status -> status.zones().stream())
          .filter(zone -> zone.state() == WatchtowerStatus.State.ACCEPTING)
          .flatMap(zone -> Stream.ofNullable(leaders.get(zone.zone())))
          .forEach(leader -> checkWatchtower(node.name(), leader, problems));
    }
    return problems;
  }

  /** Returns the replicas that report one of {@code peers}, of another zone, as silent. */
  static List<NodeId> listReplicasThatMiss(Set<NodeId> peers, List<NodeStatus> nodes) {
    return nodes.stream()
        .filter(
            node ->
                node.findStatus(NodeId.Role.ZONE, ReplicaStatus.class)
                    .map(ReplicaStatus::silentReplicas)
                    .filter(names -> names.stream().map(NodeId::parse).anyMatch(peers::contains))
                    .isPresent())
        .map(NodeStatus::name)
        .toList();
  }

  /** An isolated replica lowers its peers' counts too, so only the lowest count is a problem. */
  private static void checkReplicas(Map<NodeId, ReplicaStatus> replicas, List<Problem> out) {
    if (replicas.size() < NodeId.REPLICAS_PER_ZONE) {
      return;
    }
    int minCount =
        replicas.values().stream()
            .map(ReplicaStatus::reportingPeerCount)
            .filter(Objects::nonNull)
            .reduce(PEER_COUNT, Math::min);
    replicas.forEach(
        (node, status) -> {
          if (minCount < PEER_COUNT && Objects.equals(status.reportingPeerCount(), minCount)) {
            String message = "hears %d of its %d peers".formatted(minCount, PEER_COUNT);
            out.add(createProblem(node, status.zone(), message));
          }
        });
  }

  /** A leader that misses a gateway hands over, so only its count still shows the broken route. */
  private static void checkGatewayRoutes(Map<NodeId, ReplicaStatus> replicas, List<Problem> out) {
    int maxCount =
        replicas.values().stream()
            .map(ReplicaStatus::heardGatewayCount)
            .filter(Objects::nonNull)
            .reduce(0, Math::max);
    replicas.forEach(
        (node, status) -> {
          Integer count = status.heardGatewayCount();
          if (count != null
              && count < maxCount
              && out.stream().noneMatch(it -> node.equals(it.node()))) {
            String message =
                "hears %d gateways, and another replica of its zone hears %d"
                    .formatted(count, maxCount);
            out.add(createProblem(node, status.zone(), message));
          }
        });
  }

  /** Blames one end of each broken route between zones, unless an end has another problem. */
  private static List<Problem> listRouteProblems(List<NodeStatus> nodes, List<Problem> known) {
    Map<NodeId, ReplicaStatus> replicas = new LinkedHashMap<>();
    for (NodeStatus node : nodes) {
      node.findStatus(NodeId.Role.ZONE, ReplicaStatus.class)
          .filter(status -> status.silentReplicas() != null)
          .ifPresent(status -> replicas.put(node.name(), status));
    }
    known.forEach(problem -> replicas.remove(problem.node()));
    List<Problem> problems = new ArrayList<>();
    BrokenRoutes.assignToReplicas(replicas)
        .forEach(
            (node, peers) ->
                problems.add(
                    createProblem(
                        node,
                        node.zone(),
                        "has no route to or from " + peers + ", which it needs as a leader")));
    return problems;
  }

  private static void checkGateway(
      NodeId node,
      JsonNode status,
      Map<Integer, ReplicaStatus> leaders,
      boolean isLedgerReady,
      List<Problem> out) {
    List<Integer> zones =
        status.path("zones_without_leader").values().stream()
            .map(JsonNode::asInt)
            .filter(leaders::containsKey)
            .toList();
    if (!zones.isEmpty()) {
      out.add(createProblem(node, null, "does not hear the leaders of the zones " + zones));
    } else if (isLedgerReady && status.path("ledger_silent").asBoolean(false)) {
      out.add(createProblem(node, null, "does not hear the ledger, so it can file no exit"));
    }
  }

  private static void checkWatchtower(NodeId node, ReplicaStatus leader, List<Problem> out) {
    List<String> counted = leader.quorumWatchtowers();
    if (counted != null && !counted.contains(node.toString())) {
      String message =
          "the leader of zone %d does not hear it, or cannot pair it with another watchtower"
              .formatted(leader.zone());
      out.add(createProblem(node, leader.zone(), message));
    }
  }

  private static Problem createProblem(NodeId node, @Nullable Integer zone, String message) {
    return new Problem(node, zone, HealthCheck.DISCONNECTED.getLabel(), true, message);
  }
}
