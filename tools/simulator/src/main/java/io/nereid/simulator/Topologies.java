package io.nereid.simulator;

import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds topologies whose addresses exist only in a {@link Simulation}. */
public final class Topologies {
  private static final int PEER_PORT = 7000;

  private Topologies() {}

  /** Returns a ledger, then the watchtowers, which are assigned round-robin, then the replicas. */
  public static Topology create(int zoneCount, int watchtowerCount) {
    if (zoneCount > 0 && watchtowerCount < Topology.WATCHTOWERS_PER_ZONE) {
      throw new IllegalArgumentException(
          "watchtowerCount is "
              + watchtowerCount
              + ", expected at least "
              + Topology.WATCHTOWERS_PER_ZONE);
    }
    List<NodeId> names = new ArrayList<>(List.of(NodeId.LEDGER));
    IntStream.range(0, watchtowerCount).mapToObj(NodeId::ofWatchtower).forEach(names::add);
    List<List<NodeId>> zoneWatchtowers = new ArrayList<>();
    for (int zone = 0; zone < zoneCount; zone++) {
      names.addAll(NodeId.listReplicas(zone));
      zoneWatchtowers.add(
          IntStream.range(
                  zone * Topology.WATCHTOWERS_PER_ZONE, (zone + 1) * Topology.WATCHTOWERS_PER_ZONE)
              .mapToObj(index -> NodeId.ofWatchtower(index % watchtowerCount))
              .toList());
    }
    return new Topology(
        names.stream().map(Topologies::createNode).toList(), List.copyOf(zoneWatchtowers));
  }

  public static Topology addGateways(Topology topology, int count) {
    List<Topology.Node> nodes = new ArrayList<>(topology.nodes());
    for (int index = 0; index < count; index++) {
      Topology.Node node = createNode(NodeId.ofGateway(index));
      nodes.add(new Topology.Node(node.name(), node.host(), PEER_PORT, node.url(), node.url()));
    }
    return new Topology(
            nodes,
            topology.zoneWatchtowers(),
            topology.withNodes(nodes).listNodeEndpoints(),
            topology.groups())
        .withMovesOf(topology);
  }

  public static Topology addLedgerCopies(Topology topology) {
    List<Topology.Node> nodes = new ArrayList<>(topology.nodes());
    nodes.addAll(1, NodeId.LEDGER_COPIES.stream().skip(1).map(Topologies::createNode).toList());
    return topology.withNodes(List.copyOf(nodes));
  }

  /** Adds a zone as a group of its own, with the watchtowers of zone 0. */
  public static Topology addZone(Topology topology) {
    int zone = topology.getZoneCount();
    return new Topology(
            Stream.concat(
                    topology.nodes().stream(),
                    NodeId.listReplicas(zone).stream().map(Topologies::createNode))
                .toList(),
            Stream.concat(
                    topology.zoneWatchtowers().stream(), Stream.of(topology.getWatchtowers(0)))
                .toList(),
            topology.gateways(),
            topology.groups() == null
                ? null
                : Stream.concat(topology.listGroups().stream(), Stream.of(List.of(zone))).toList())
        .withMovesOf(topology);
  }

  /** Puts every {@code groupSize} consecutive zones in one group. */
  public static Topology formGroups(Topology topology, int groupSize) {
    return groupSize == 1
        ? topology
        : topology.withGroups(
            IntStream.range(0, topology.zoneWatchtowers().size())
                .boxed()
                .gather(Gatherers.windowFixed(groupSize))
                .toList());
  }

  public static Topology.Node createNode(NodeId name) {
    String host = name + ".invalid";
    return new Topology.Node(name, host, PEER_PORT, "http://" + host);
  }
}
