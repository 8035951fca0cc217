package io.nereid.cluster.deploy;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assigns ports and watchtowers, and checks that the loss of one host costs a zone one node. */
public final class Placement {
  private static final int FIRST_PORT = 7400;

  /** Whether the nodes that guard one zone may share a host. */
  public enum Isolation {
    SEPARATE_HOSTS,
    SHARED_HOST
  }

  private Placement() {}

  public static Topology createTopology(NetworkSpec spec, Isolation isolation) {
    Map<NodeId, NetworkSpec.Machine> machines = new LinkedHashMap<>();
    machines.put(NodeId.LEDGER, spec.ledger());
    for (int index = 0; index < spec.watchtowers().size(); index++) {
      machines.put(NodeId.ofWatchtower(index), spec.watchtowers().get(index));
    }
    for (int zone = 0; zone < spec.zones().size(); zone++) {
      for (NodeId replica : NodeId.listReplicas(zone)) {
        machines.put(replica, spec.zones().get(zone).replicas().get(replica.index()));
      }
    }
    for (int index = 0; index < spec.listGateways().size(); index++) {
      machines.put(NodeId.ofGateway(index), spec.listGateways().get(index));
    }
    List<Topology.Node> nodes = new ArrayList<>();
    boolean httpsOnLoopback = Boolean.TRUE.equals(spec.httpsOnLoopback());
    machines.forEach(
        (name, machine) -> nodes.add(createNode(name, machine, nodes, httpsOnLoopback)));
    Topology topology =
        createTopology(nodes, assignWatchtowers(spec, isolation), spec.findPublicEndpoint());
    if (isolation == Isolation.SEPARATE_HOSTS) {
      checkIsolation(topology);
    }
    return topology;
  }

  /** Returns {@code topology} with the node {@code name} on {@code machine}. */
  public static Topology moveNode(
      Topology topology, NodeId name, NetworkSpec.Machine machine, Isolation isolation) {
    Topology.Node previous = topology.getNode(name);
    List<Topology.Node> nodes = new ArrayList<>(topology.nodes());
    int index = nodes.indexOf(previous);
    nodes.remove(index);
    nodes.add(index, createNode(name, machine, nodes, previous.url().startsWith("https:")));
    Topology moved =
        createTopology(nodes, topology.zoneWatchtowers(), topology.findPublicEndpoint());
    if (isolation == Isolation.SEPARATE_HOSTS) {
      checkIsolation(moved);
    }
    return moved;
  }

  /** Returns {@code topology} with one more gateway, which is its last node. */
  public static Topology addGateway(Topology topology, NetworkSpec.Machine machine) {
    NodeId name = NodeId.ofGateway(topology.listNames(NodeId.Role.GATEWAY).size());
    boolean usesHttps = topology.getNode(NodeId.LEDGER).url().startsWith("https:");
    List<Topology.Node> nodes = new ArrayList<>(topology.nodes());
    nodes.add(createNode(name, machine, nodes, usesHttps));
    return createTopology(nodes, topology.zoneWatchtowers(), topology.findPublicEndpoint());
  }

  private static Topology createTopology(
      List<Topology.Node> nodes,
      List<List<NodeId>> zoneWatchtowers,
      Topology.@Nullable Endpoint publicEndpoint) {
    Topology topology = new Topology(List.copyOf(nodes), zoneWatchtowers);
    List<Topology.Endpoint> gateways =
        publicEndpoint == null ? topology.listNodeEndpoints() : List.of(publicEndpoint);
    return gateways.isEmpty()
        ? topology
        : new Topology(topology.nodes(), zoneWatchtowers, gateways);
  }

  /** Returns true for {@code localhost} and loopback literals, without a DNS lookup. */
  public static boolean isLoopback(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equals("localhost") : literal.isLoopbackAddress();
  }

  private static Topology.Node createNode(
      NodeId name,
      NetworkSpec.Machine machine,
      List<Topology.Node> others,
      boolean httpsOnLoopback) {
    Map<Integer, NodeId> portOwners = new HashMap<>();
    for (Topology.Node other : others) {
      if (other.host().equals(machine.host())) {
        portOwners.put(other.peerPort(), other.name());
        portOwners.put(URI.create(other.url()).getPort(), other.name());
        if (other.streamUrl() != null) {
          portOwners.put(URI.create(other.streamUrl()).getPort(), other.name());
        }
      }
    }
    int peerPort = claimPort(name, machine.peerPort(), portOwners);
    int httpPort = claimPort(name, machine.httpPort(), portOwners);
    String scheme = isLoopback(machine.host()) && !httpsOnLoopback ? "http" : "https";
    String streamUrl =
        name.role() == NodeId.Role.GATEWAY
            ? formatUrl(
                name, scheme, machine.host(), claimPort(name, machine.streamPort(), portOwners))
            : null;
    return new Topology.Node(
        name,
        machine.host(),
        peerPort,
        formatUrl(name, scheme, machine.host(), httpPort),
        streamUrl);
  }

  private static String formatUrl(NodeId name, String scheme, String host, int port) {
    try {
      return new URI(scheme, null, host, port, null, null, null).toString();
    } catch (URISyntaxException e) {
      throw new MalformedException("host of " + name + " is invalid: " + e.getMessage());
    }
  }

  private static int claimPort(
      NodeId name, @Nullable Integer requested, Map<Integer, NodeId> owners) {
    int port = Objects.requireNonNullElse(requested, FIRST_PORT);
    while (requested == null && owners.containsKey(port)) {
      port++;
    }
    NodeId owner = owners.putIfAbsent(port, name);
    if (owner != null) {
      throw new MalformedException(
          "port " + port + " of " + name + " is already used by " + owner + " on that host");
    }
    return port;
  }

  /** Gives each zone its least loaded eligible watchtowers; zones with a region choose first. */
  private static List<List<NodeId>> assignWatchtowers(NetworkSpec spec, Isolation isolation) {
    Ranges.require(
        "watchtower count", spec.watchtowers().size(), Topology.WATCHTOWERS_PER_ZONE, 10_000);
    int[] zoneCounts = new int[spec.watchtowers().size()];
    Map<Integer, List<NodeId>> assignments = new TreeMap<>();
    IntStream.range(0, spec.zones().size())
        .boxed()
        .sorted(Comparator.comparing(zone -> spec.zones().get(zone).region() == null))
        .forEachOrdered(
            zone -> assignments.put(zone, chooseWatchtowers(spec, zone, zoneCounts, isolation)));
    return List.copyOf(assignments.values());
  }

  private static List<NodeId> chooseWatchtowers(
      NetworkSpec spec, int zone, int[] zoneCounts, Isolation isolation) {
    String region = spec.zones().get(zone).region();
    Set<String> usedHosts = new HashSet<>();
    spec.zones().get(zone).replicas().forEach(replica -> usedHosts.add(replica.host()));
    List<Integer> candidates =
        IntStream.range(0, zoneCounts.length)
            .boxed()
            .sorted(Comparator.comparingInt(index -> zoneCounts[index]))
            .toList();
    List<NodeId> chosen = new ArrayList<>();
    for (int index : candidates) {
      NetworkSpec.Machine machine = spec.watchtowers().get(index);
      if ((region == null || region.equals(machine.region()))
          && (usedHosts.add(machine.host()) || isolation == Isolation.SHARED_HOST)) {
        zoneCounts[index]++;
        chosen.add(NodeId.ofWatchtower(index));
        if (chosen.size() == Topology.WATCHTOWERS_PER_ZONE) {
          return List.copyOf(chosen);
        }
      }
    }
    throw new MalformedException(
        "zone %d needs %d watchtowers%s on distinct hosts that run none of its replicas, but only %s qualify"
            .formatted(
                zone,
                Topology.WATCHTOWERS_PER_ZONE,
                region == null ? "" : " in region '" + region + "'",
                chosen));
  }

  private static void checkIsolation(Topology topology) {
    for (int zone = 0; zone < topology.zoneWatchtowers().size(); zone++) {
      List<NodeId> members = new ArrayList<>(NodeId.listReplicas(zone));
      members.addAll(topology.getWatchtowers(zone));
      Map<String, NodeId> membersByHost = new HashMap<>();
      for (NodeId member : members) {
        String host = topology.getNode(member).host();
        NodeId other = membersByHost.putIfAbsent(host, member);
        if (other != null) {
          throw new MalformedException(
              "%s and %s both serve zone %d, so they cannot share host '%s'"
                  .formatted(other, member, zone, host));
        }
      }
    }
  }
}
