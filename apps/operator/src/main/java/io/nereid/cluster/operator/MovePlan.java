package io.nereid.cluster.operator;

import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.node.ClusterException;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a zone moves to.
 *
 * @param targetGroup the first zone of that group, which is {@code zone} itself for a new one
 * @param addedReplicas the nodes of a new group, of which the first leads
 */
public record MovePlan(int zone, int targetGroup, List<Topology.Node> addedReplicas) {
  private static final Pattern SERVER = Pattern.compile("(server-\\d{1,5})(?:=([^@]+)(?:@(.+))?)?");

  /** Plans a move into the group of the zone {@code member}. */
  public static MovePlan toGroup(Topology topology, int zone, int member) {
    Ranges.require("--to-group", member, 0, topology.getZoneCount() - 1);
    return new MovePlan(zone, topology.getGroup(member).getFirst(), List.of()).check(topology);
  }

  /**
   * Plans a move into a new group.
   *
   * @param servers three of {@code server-N} or, for a new one, {@code server-N=HOST[@SITE]}. If
   *     empty, those with the fewest zones
   * @param firstPort the first of six consecutive ports; if null, each host's free ones
   */
  public static MovePlan toNewGroup(
      Topology topology, int zone, List<String> servers, @Nullable Integer firstPort) {
    requireMovable(topology, zone);
    List<String> names = servers.isEmpty() ? ZonePlanner.chooseServers(topology) : servers;
    if (names.size() != NodeId.REPLICAS_PER_ZONE
        || names.stream().map(MovePlan::parseServerName).distinct().count() != names.size()) {
      throw new ClusterException("--on is " + names + ", expected three different servers");
    }
    List<Placement.ReplicaHost> hosts = new ArrayList<>();
    for (String name : names) {
      hosts.add(
          parseServer(topology, name, firstPort == null ? null : firstPort + 2 * hosts.size()));
    }
    return new MovePlan(zone, zone, Placement.createReplicas(topology, zone, hosts))
        .check(topology);
  }

  /** Returns {@code server-N} of {@code server-N[=HOST[@SITE]]}. */
  public static String parseServerName(String text) {
    return matchServer(text).group(1);
  }

  /** Returns the topology that announces this move, with the {@code number} of that revision. */
  public Topology announce(Topology topology, long number, int generation) {
    ZoneMove move =
        new ZoneMove(number, zone, topology.getGroup(zone).getFirst(), generation, false);
    return Placement.announceMove(topology, move, targetGroup, addedReplicas);
  }

  public List<String> listServers() {
    return addedReplicas.stream().map(Topology.Node::getProcessName).toList();
  }

  public String describe() {
    return zone == targetGroup
        ? "zone %d to a new group on %s".formatted(zone, String.join(", ", listServers()))
        : "zone %d to the group of zone %d".formatted(zone, targetGroup);
  }

  /** Fails if the move would put two nodes of a quorum on one host or site. */
  private MovePlan check(Topology topology) {
    requireMovable(topology, zone);
    var _ = announce(topology, 0, 0);
    return this;
  }

  private static void requireMovable(Topology topology, int zone) {
    List<Integer> group = topology.getGroup(zone);
    if (group.getFirst() == zone) {
      throw new ClusterException(
          "zone is %d, after which its group is named, so it cannot leave. %s"
              .formatted(
                  zone,
                  group.size() == 1
                      ? "Move its replicas with 'operator move-replica'"
                      : "To give it a group of its own, move the zones "
                          + group.subList(1, group.size())));
    }
  }

  static Placement.ReplicaHost parseServer(Topology topology, String text, @Nullable Integer port) {
    Matcher parts = matchServer(text);
    String name = parts.group(1);
    Topology.Node known =
        topology.listServers().contains(name) ? topology.getProcess(name).getFirst() : null;
    String host = parts.group(2) != null ? parts.group(2) : known == null ? null : known.host();
    if (host == null) {
      throw new ClusterException("%s is a new server, so name it as %s=HOST".formatted(name, name));
    } else if (known != null && !known.host().equals(host)) {
      throw new ClusterException(
          "host is '%s', but %s runs on '%s'".formatted(host, name, known.host()));
    }
    String site = parts.group(3) == null && known != null ? known.site() : parts.group(3);
    return new Placement.ReplicaHost(
        new NetworkSpec.Machine(host, port, port == null ? null : port + 1, null, null, site),
        name);
  }

  private static Matcher matchServer(String text) {
    Matcher parts = SERVER.matcher(text);
    if (!parts.matches()) {
      throw new ClusterException(
          "server is '" + text + "', expected server-N or server-N=HOST[@SITE]");
    }
    return parts;
  }
}
