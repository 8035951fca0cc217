package io.nereid.cluster.operator;

import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.node.ClusterException;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives the slot of {@code source} to {@code target}, in zones that have the same watchtowers. */
public record WatchtowerMove(NodeId source, NodeId target, List<Integer> zones) {
  /**
   * Returns the moves that take zones from {@code source}, each to the eligible candidate with the
   * fewest zones.
   *
   * @param zones those to move, unless they have moved already; if empty, all
   * @param candidates if empty, the whole pool
   */
  public static List<WatchtowerMove> planMoves(
      Topology topology, NodeId source, List<Integer> zones, List<NodeId> candidates) {

    Stream.concat(Stream.of(source), candidates.stream())
        .forEach(node -> Placement.requireNode(topology, NodeId.Role.WATCHTOWER, node));
    zones.forEach(zone -> Ranges.require("zone", zone, 0, topology.getZoneCount() - 1));
    Map<Set<NodeId>, List<Integer>> zonesByWatchtowers = new LinkedHashMap<>();
    for (int zone : topology.listAssignedZones(source)) {
      if (zones.isEmpty() || zones.contains(zone)) {
        zonesByWatchtowers
            .computeIfAbsent(Set.copyOf(topology.getWatchtowers(zone)), _ -> new ArrayList<>())
            .add(zone);
      }
    }
    List<NodeId> pool =
        candidates.isEmpty() ? topology.listNames(NodeId.Role.WATCHTOWER) : candidates;
    List<WatchtowerMove> moves = new ArrayList<>();
    Topology current = topology;
    for (List<Integer> moved : zonesByWatchtowers.values()) {
      moves.add(new WatchtowerMove(source, chooseTarget(current, source, moved, pool), moved));
      current = moves.getLast().applyTo(current);
    }
    return moves;
  }

  /** Returns {@code topology} after this move. Applying it twice changes nothing more. */
  public Topology applyTo(Topology topology) {
    List<List<NodeId>> assignment =
        IntStream.range(0, topology.getZoneCount())
            .mapToObj(
                zone ->
                    topology.getWatchtowers(zone).stream()
                        .map(node -> node.equals(source) && zones.contains(zone) ? target : node)
                        .toList())
            .toList();
    return new Topology(topology.nodes(), assignment, topology.gateways(), topology.groups())
        .withMovesOf(topology);
  }

  /** Returns the two watchtowers that keep the zones. */
  List<NodeId> listPeers(Topology topology) {
    return topology.getWatchtowers(zones.getFirst()).stream()
        .filter(node -> !node.equals(source) && !node.equals(target))
        .toList();
  }

  @Override
  public String toString() {
    return "the zones %s from %s to %s".formatted(zones, source, target);
  }

  private static NodeId chooseTarget(
      Topology topology, NodeId source, List<Integer> zones, List<NodeId> pool) {
    List<String> peerSites =
        topology.getWatchtowers(zones.getFirst()).stream()
            .filter(node -> !node.equals(source))
            .flatMap(node -> Stream.ofNullable(topology.getNode(node).site()))
            .toList();
    List<NodeId> members = new ArrayList<>(topology.getWatchtowers(zones.getFirst()));
    zones.forEach(zone -> members.addAll(NodeId.listReplicas(zone)));
    return pool.stream()
        .filter(node -> !members.contains(node) && isIsolated(topology, node, members))
        .filter(
            node ->
                peerSites.stream().noneMatch(site -> site.equals(topology.getNode(node).site())))
        .min(Comparator.comparingInt(node -> topology.listAssignedZones(node).size()))
        .orElseThrow(
            () ->
                new ClusterException(
                    ("each of %s already stores the zones %s, shares a host with one of their nodes"
                            + " or a site with one of their other watchtowers;"
                            + " add another with 'operator add-watchtower'")
                        .formatted(pool, zones)));
  }

  private static boolean isIsolated(Topology topology, NodeId node, List<NodeId> members) {
    String host = topology.getNode(node).host();
    return members.stream().noneMatch(member -> topology.getNode(member).host().equals(host))
        || NodeReplacement.chooseIsolation(
                topology, new NetworkSpec.Machine(host, null, null, null))
            == Placement.Isolation.SHARED_HOST;
  }
}
