package io.nereid.runtime.health;

import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.runtime.net.NodeId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Decides which replica must not lead because of a broken route between two zones. No I/O. */
final class BrokenRoutes {
  private BrokenRoutes() {}

  /** Returns a few replicas that have an end of every broken route, each with the other ends. */
  static Map<NodeId, List<NodeId>> assignToReplicas(Map<NodeId, ReplicaStatus> replicas) {
    Map<NodeId, Set<NodeId>> routes = new LinkedHashMap<>();
    replicas.forEach(
        (node, status) ->
            Objects.requireNonNull(status.silentReplicas()).stream()
                .map(NodeId::parse)
                .filter(replicas::containsKey)
                .forEach(
                    peer -> {
                      routes.computeIfAbsent(node, _ -> new LinkedHashSet<>()).add(peer);
                      routes.computeIfAbsent(peer, _ -> new LinkedHashSet<>()).add(node);
                    }));
    Predicate<NodeId> isLeader = node -> Objects.requireNonNull(replicas.get(node)).leader();
    Map<NodeId, List<NodeId>> assigned = new LinkedHashMap<>();
    // A leader that reaches all other leaders works, so its routes are assigned to the followers.
    for (Predicate<NodeId> isCandidate :
        List.<Predicate<NodeId>>of(
            node -> isLeader.test(node) && getPeers(routes, node).stream().anyMatch(isLeader),
            node -> !isLeader.test(node) && !getPeers(routes, node).isEmpty())) {
      List<NodeId> mostBrokenFirst =
          routes.keySet().stream()
              .sorted(Comparator.comparingInt(node -> -getPeers(routes, node).size()))
              .toList();
      for (NodeId node : mostBrokenFirst) {
        if (isCandidate.test(node)) {
          List<NodeId> peers = List.copyOf(getPeers(routes, node));
          assigned.put(node, peers);
          getPeers(routes, node).clear();
          peers.forEach(peer -> getPeers(routes, peer).remove(node));
        }
      }
    }
    return assigned;
  }

  private static Set<NodeId> getPeers(Map<NodeId, Set<NodeId>> routes, NodeId node) {
    return Objects.requireNonNull(routes.get(node));
  }
}
