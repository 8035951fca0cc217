package io.nereid.runtime.config;

import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where the nodes of a network run. It holds no secret, and clients use it to find servers.
 *
 * @param zoneWatchtowers for each zone, its three watchtowers
 */
public record Topology(List<Node> nodes, List<List<NodeId>> zoneWatchtowers) {
  /** A node's address for other nodes, and the base URL of its HTTP API. */
  public record Node(NodeId name, String host, int peerPort, String url) {}

  public Node getNode(NodeId name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the topology has no node " + name));
  }

  public List<NodeId> getWatchtowers(int zone) {
    return zoneWatchtowers.get(zone);
  }

  public List<Integer> listAssignedZones(NodeId watchtower) {
    return IntStream.range(0, zoneWatchtowers.size())
        .filter(zone -> getWatchtowers(zone).contains(watchtower))
        .boxed()
        .toList();
  }

  public List<NodeId> listNames() {
    return nodes.stream().map(Node::name).toList();
  }
}
