package io.nereid.runtime.config;

import io.nereid.runtime.net.NodeId;
import java.net.URI;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the nodes of a network run. It holds no secret, and clients use it to find servers.
 *
 * @param zoneWatchtowers for each zone, its three watchtowers
 * @param gateways where wallets connect: one public name, or each gateway's own. Without any, they
 *     call the other nodes directly.
 */
public record Topology(
    List<Node> nodes, List<List<NodeId>> zoneWatchtowers, @Nullable List<Endpoint> gateways) {
  public static final int WATCHTOWERS_PER_ZONE = 3;

  /** A block is released once this many of its zone's watchtowers have synced it. */
  public static final int WATCHTOWER_QUORUM = 2;

  /**
   * A node's address for other nodes, and the base URL of its HTTP API.
   *
   * @param streamUrl a gateway's listener for streams
   */
  public record Node(
      NodeId name, String host, int peerPort, String url, @Nullable String streamUrl) {
    public Node(NodeId name, String host, int peerPort, String url) {
      this(name, host, peerPort, url, null);
    }

    public Node withPeerPort(int port) {
      return new Node(name, host, port, url, streamUrl);
    }
  }

  /** The base URLs of the whole API, and of its streams, for every zone. */
  public record Endpoint(String url, String streamUrl) {}

  public Topology(List<Node> nodes, List<List<NodeId>> zoneWatchtowers) {
    this(nodes, zoneWatchtowers, null);
  }

  public Topology withNodes(List<Node> replacements) {
    return new Topology(replacements, zoneWatchtowers, gateways);
  }

  /** Returns the topology of a client that calls the nodes directly. */
  public Topology withoutGateways() {
    return new Topology(nodes, zoneWatchtowers);
  }

  public List<Endpoint> listGateways() {
    return gateways == null ? List.of() : gateways;
  }

  /** Returns each gateway node's own URLs. */
  public List<Endpoint> listNodeEndpoints() {
    return nodes.stream()
        .filter(node -> node.streamUrl != null)
        .map(node -> new Endpoint(node.url, Objects.requireNonNull(node.streamUrl)))
        .toList();
  }

  /** Returns the one name of all gateways, or null if wallets call each by its own. */
  public @Nullable Endpoint findPublicEndpoint() {
    List<Endpoint> own = listNodeEndpoints();
    return listGateways().stream().filter(it -> !own.contains(it)).findFirst().orElse(null);
  }

  public Set<String> listPublicHosts() {
    Endpoint endpoint = findPublicEndpoint();
    return endpoint == null
        ? Set.of()
        : Set.copyOf(
            List.of(URI.create(endpoint.url).getHost(), URI.create(endpoint.streamUrl).getHost()));
  }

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

  /** Returns, by zone, the position of {@code watchtower} among that zone's watchtowers. */
  public Map<Integer, Integer> getSlots(NodeId watchtower) {
    return listAssignedZones(watchtower).stream()
        .collect(Collectors.toMap(zone -> zone, zone -> getWatchtowers(zone).indexOf(watchtower)));
  }

  /**
   * Returns the replica to which {@code leader} should hand over so that leaders spread evenly over
   * the hosts, or null if it should stay. A leader that has its host to itself always stays.
   */
  public @Nullable NodeId findPreferredLeader(NodeId leader) {
    Map<String, Integer> leaderCountByHost = new HashMap<>();
    Node preferred = getNode(leader);
    for (int zone = 0; zone <= leader.zone(); zone++) {
      preferred =
          Collections.min(
              NodeId.listReplicas(zone).stream().map(this::getNode).toList(),
              Comparator.comparing(node -> leaderCountByHost.getOrDefault(node.host(), 0)));
      leaderCountByHost.merge(preferred.host(), 1, Integer::sum);
    }
    String host = getNode(leader).host();
    boolean isShared =
        nodes.stream()
                .filter(node -> node.name().role() == NodeId.Role.ZONE && node.host().equals(host))
                .count()
            > 1;
    return isShared && !preferred.host().equals(host) ? preferred.name() : null;
  }

  public List<NodeId> listNames(NodeId.Role role) {
    return listNames().stream().filter(name -> name.role() == role).toList();
  }

  public List<NodeId> listNames() {
    return nodes.stream().map(Node::name).toList();
  }
}
