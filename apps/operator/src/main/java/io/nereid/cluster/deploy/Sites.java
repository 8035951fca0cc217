package io.nereid.cluster.deploy;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rule that the loss of a site costs each quorum at most one member. */
public final class Sites {
  private static final int TRIPLE_SIZE = NodeId.REPLICAS_PER_ZONE;

  private Sites() {}

  /** Returns the site of the nodes on {@code host}, or null if they have none or several. */
  public static @Nullable String findSite(List<Topology.Node> nodes, String host) {
    List<String> sites =
        nodes.stream()
            .filter(node -> node.host().equals(host))
            .map(Topology.Node::site)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    return sites.size() == 1 ? sites.getFirst() : null;
  }

  /**
   * Returns the indexes of {@code servers} in an order in which each three consecutive ones are in
   * three sites. Unless all have a site, that is the listed order.
   */
  static List<Integer> orderInTriples(List<NetworkSpec.Machine> servers) {
    List<Integer> indexes = IntStream.range(0, servers.size()).boxed().toList();
    if (servers.stream().anyMatch(server -> server.site() == null)) {
      return indexes;
    }
    Map<@Nullable String, Deque<Integer>> unplacedBySite = new LinkedHashMap<>();
    indexes.forEach(
        index ->
            unplacedBySite
                .computeIfAbsent(servers.get(index).site(), _ -> new ArrayDeque<>())
                .add(index));
    int tripleCount = servers.size() / TRIPLE_SIZE;
    unplacedBySite.forEach(
        (site, members) -> {
          if (members.size() > tripleCount) {
            throw new MalformedException(
                ("site '%s' has %d of the %d servers, expected at most %d, since the servers of"
                        + " a triple must be in three sites")
                    .formatted(site, members.size(), servers.size(), tripleCount));
          }
        });
    List<Integer> order = new ArrayList<>();
    for (int triple = 0; triple < tripleCount; triple++) {
      // Taking from the largest sites keeps each within a third of the remaining servers.
      List<Deque<Integer>> largestSites =
          unplacedBySite.values().stream()
              .sorted(Comparator.comparingInt(members -> -members.size()))
              .limit(TRIPLE_SIZE)
              .toList();
      order.addAll(largestSites.stream().map(Deque::remove).sorted().toList());
    }
    return order;
  }

  /** Fails unless every quorum is in three sites, or no member of a quorum has a site. */
  static void checkQuorums(Topology topology) {
    List<Topology.Node> members =
        topology.listPeers().stream()
            .filter(
                node ->
                    node.name().role() == NodeId.Role.ZONE
                        || node.name().role() == NodeId.Role.WATCHTOWER
                        || (node.name().role() == NodeId.Role.LEDGER && topology.hasLedgerCopies()))
            .toList();
    Topology.Node withSite =
        members.stream().filter(it -> it.site() != null).findAny().orElse(null);
    if (withSite == null) {
      return;
    }
    for (Topology.Node node : members) {
      if (node.site() == null) {
        throw new MalformedException(
            ("%s on host '%s' has no site, but %s is in site '%s'; expected a site for every"
                    + " %s and watchtower, or for none")
                .formatted(
                    node.getProcessName(),
                    node.host(),
                    withSite.getProcessName(),
                    withSite.site(),
                    topology.hasLedgerCopies() ? "copy of the ledger, replica" : "replica"));
      }
    }
    for (int zone = 0; zone < topology.getZoneCount(); zone++) {
      checkQuorum(topology, "replicas of zone " + zone, NodeId.listReplicas(zone));
      checkQuorum(topology, "watchtowers of zone " + zone, topology.getWatchtowers(zone));
    }
    checkQuorum(topology, "copies of the ledger", topology.listNames(NodeId.Role.LEDGER));
  }

  static boolean isOneHost(Topology topology) {
    return topology.nodes().stream().map(Topology.Node::host).distinct().count() == 1;
  }

  /** Fails if a host is in two sites, unless it runs the whole network, as in a test. */
  static void checkHosts(Topology topology) {
    if (isOneHost(topology)) {
      return;
    }
    Map<String, Topology.Node> firstByHost = new HashMap<>();
    for (Topology.Node node : topology.listPeers()) {
      Topology.Node first = node.site() == null ? null : firstByHost.putIfAbsent(node.host(), node);
      if (first != null && !Objects.equals(first.site(), node.site())) {
        throw new MalformedException(
            "host '%s' is in site '%s' for %s, but in site '%s' for %s"
                .formatted(
                    node.host(),
                    first.site(),
                    first.getProcessName(),
                    node.site(),
                    node.getProcessName()));
      }
    }
  }

  private static void checkQuorum(Topology topology, String kind, List<NodeId> quorum) {
    Map<@Nullable String, Topology.Node> membersBySite = new HashMap<>();
    for (NodeId name : quorum) {
      Topology.Node member = topology.getNode(name);
      Topology.Node other = membersBySite.putIfAbsent(member.site(), member);
      if (other != null) {
        throw new MalformedException(
            "%s and %s are both in site '%s', whose loss would take two %s"
                .formatted(other.getProcessName(), member.getProcessName(), member.site(), kind));
      }
    }
  }
}
