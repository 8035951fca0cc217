package io.nereid.cluster.operator;

import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.node.ClusterException;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides where an added zone's replicas and watchtowers run. */
public final class ZonePlanner {
  private ZonePlanner() {}

  /**
   * Returns {@code topology} with its next zone.
   *
   * @param targets three zone servers or hosts; if empty, the servers with the fewest zones
   * @param sites empty, or the site of each target; a known host needs none
   * @param watchtowers three names; if empty, those with the fewest zones on other hosts
   * @param firstPort the first of six consecutive ports; if null, each host's free ones
   */
  public static Topology planZone(
      Topology topology,
      List<String> targets,
      List<String> sites,
      List<NodeId> watchtowers,
      @Nullable Integer firstPort) {
    List<String> names = targets.isEmpty() ? chooseServers(topology) : targets;
    Ranges.require(
        "the count of --on", names.size(), NodeId.REPLICAS_PER_ZONE, NodeId.REPLICAS_PER_ZONE);
    if (!sites.isEmpty() && sites.size() != targets.size()) {
      throw new ClusterException(
          "--sites is %s, expected one for each of --on %s".formatted(sites, targets));
    }
    List<Placement.ReplicaHost> hosts = new ArrayList<>();
    for (String name : names) {
      boolean isServer = name.matches("server-\\d+");
      if (isServer && Collections.frequency(names, name) > 1) {
        throw new ClusterException(
            "--on names " + name + " twice, expected one replica on a server");
      }
      Integer port = firstPort == null ? null : firstPort + 2 * hosts.size();
      Topology.Node server = isServer ? topology.getProcess(name).getFirst() : null;
      String knownSite = server == null ? null : server.site();
      NetworkSpec.Machine machine =
          new NetworkSpec.Machine(
              server == null ? name : server.host(),
              port,
              port == null ? null : port + 1,
              null,
              null,
              sites.isEmpty() ? knownSite : sites.get(hosts.size()));
      hosts.add(new Placement.ReplicaHost(machine, isServer ? name : null));
    }
    List<NodeId> chosen = watchtowers.isEmpty() ? chooseWatchtowers(topology, hosts) : watchtowers;
    List<NodeId> pool = topology.listNames(NodeId.Role.WATCHTOWER);
    if (chosen.size() != Topology.WATCHTOWERS_PER_ZONE
        || pool.stream().filter(chosen::contains).count() != chosen.size()) {
      throw new ClusterException("--watchtowers is " + chosen + ", expected three of " + pool);
    }
    return Placement.addZone(
        topology,
        hosts,
        chosen,
        NodeReplacement.chooseIsolation(topology, hosts.getFirst().machine()));
  }

  static List<String> chooseServers(Topology topology) {
    if (topology.listServers().isEmpty()) {
      throw new ClusterException("the network has no zone server, so name three hosts with --on");
    }
    return chooseIsolated(
        topology.listServers().stream()
            .sorted(Comparator.comparingInt(name -> topology.listHostedNodes(name).size()))
            .toList(),
        name -> topology.getProcess(name).getFirst(),
        new HashSet<>());
  }

  private static List<NodeId> chooseWatchtowers(
      Topology topology, List<Placement.ReplicaHost> replicas) {
    return chooseIsolated(
        topology.listNames(NodeId.Role.WATCHTOWER).stream()
            .sorted(Comparator.comparingInt(node -> topology.listAssignedZones(node).size()))
            .toList(),
        topology::getNode,
        replicas.stream()
            .map(it -> it.machine().host())
            .collect(Collectors.toCollection(HashSet::new)));
  }

  /**
   * Returns the first three, preferring unused sites and then unused hosts. {@link Placement}
   * judges a shared one.
   */
  private static <T> List<T> chooseIsolated(
      List<T> candidates, Function<T, Topology.Node> getNode, Set<String> usedHosts) {
    Set<String> usedSites = new HashSet<>();
    List<T> isolated = new ArrayList<>();
    for (boolean allowsSharedHost : List.of(false, true)) {
      for (T candidate : candidates) {
        Topology.Node node = getNode.apply(candidate);
        if ((allowsSharedHost || !usedHosts.contains(node.host()))
            && (node.site() == null || usedSites.add(node.site()))) {
          usedHosts.add(node.host());
          isolated.add(candidate);
        }
      }
    }
    return Stream.concat(isolated.stream(), candidates.stream())
        .distinct()
        .limit(NodeId.REPLICAS_PER_ZONE)
        .toList();
  }
}
