package io.nereid.cluster.deploy;

import static java.util.Objects.requireNonNull;

import io.nereid.node.config.Hosts;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.net.NodeId;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns ports and watchtowers, and checks that the loss of one host costs a zone one node. {@link
 * Sites} has the same rule for sites.
 */
public final class Placement {
  private static final int FIRST_PORT = 7400;

  /** Whether the nodes that guard one zone may share a host. */
  public enum Isolation {
    SEPARATE_HOSTS,
    SHARED_HOST
  }

  /** Where a replica runs: in the zone server {@code server}, or else as a process of its own. */
  public record ReplicaHost(NetworkSpec.Machine machine, @Nullable String server) {}

  private Placement() {}

  public static Topology createTopology(NetworkSpec spec, Isolation isolation) {
    boolean usesHttps = Boolean.TRUE.equals(spec.httpsOnLoopback());
    List<Topology.Node> nodes = new ArrayList<>();
    BiConsumer<NodeId, NetworkSpec.Machine> addNode =
        (name, machine) -> nodes.add(createNode(name, machine, null, nodes, usesHttps));
    for (int index = 0; index < spec.ledger().size(); index++) {
      addNode.accept(NodeId.LEDGER_COPIES.get(index), spec.ledger().get(index));
    }
    for (int index = 0; index < spec.watchtowers().size(); index++) {
      addNode.accept(NodeId.ofWatchtower(index), spec.watchtowers().get(index));
    }
    GroupLayout layout = spec.findGroupLayout();
    for (int zone = 0; layout == null && zone < spec.listZones().size(); zone++) {
      List<NetworkSpec.Machine> replicas = requireNonNull(spec.listZones().get(zone).replicas());
      NodeId.listReplicas(zone).forEach(name -> addNode.accept(name, replicas.get(name.index())));
    }
    if (layout != null) {
      List<NetworkSpec.Machine> servers = requireNonNull(spec.servers());
      List<Integer> order = Sites.orderInTriples(servers);
      for (int server = 0; server < servers.size(); server++) {
        List<NodeId> replicas = layout.listReplicas(order.indexOf(server));
        addProcess(replicas, servers.get(server), "server-" + server, nodes, usesHttps);
      }
    }
    for (int index = 0; index < spec.listGateways().size(); index++) {
      addNode.accept(NodeId.ofGateway(index), spec.listGateways().get(index));
    }
    List<List<Integer>> groups = layout == null ? null : layout.groups();
    List<List<NodeId>> watchtowers = WatchtowerAssignment.assignWatchtowers(spec, nodes, isolation);
    return assembleTopology(nodes, watchtowers, groups, spec.findPublicEndpoint(), isolation);
  }

  /** Returns the host, ports and site of {@code node}. */
  public static NetworkSpec.Machine getMachine(Topology.Node node) {
    return new NetworkSpec.Machine(
        node.host(),
        node.peerPort(),
        URI.create(node.url()).getPort(),
        node.streamUrl() == null ? null : URI.create(node.streamUrl()).getPort(),
        null,
        node.site());
  }

  /** Returns {@code topology} with the nodes of each host of {@code sitesByHost} in its site. */
  public static Topology setSites(Topology topology, Map<String, String> sitesByHost) {
    List<Topology.Node> nodes = new ArrayList<>(topology.listPeers());
    sitesByHost.forEach(
        (host, site) -> {
          NetworkSpec.Machine machine = new NetworkSpec.Machine(host, null, null, null, null, site);
          if (nodes.stream().noneMatch(node -> node.host().equals(machine.host()))) {
            throw new MalformedException("host is '" + host + "', which runs no node");
          }
          nodes.replaceAll(
              it -> it.host().equals(machine.host()) ? it.withSite(machine.site()) : it);
        });
    Topology next = replacePeers(topology, nodes, Isolation.SHARED_HOST);
    if (next.getNode(NodeId.ofReplica(0, 0)).site() == null) {
      throw new MalformedException(
          "the hosts are %s, expected every host of a replica or a watchtower"
              .formatted(sitesByHost.keySet()));
    }
    return next;
  }

  /** Returns {@code topology} with the process {@code name} on {@code machine}. */
  public static Topology moveProcess(
      Topology topology, String name, NetworkSpec.Machine machine, Isolation isolation) {
    List<Topology.Node> moved = topology.getProcess(name);
    if (machine.equals(getMachine(moved.getFirst()))) {
      // Keeps the ports of a server's other replicas.
      return topology;
    }
    List<Topology.Node> nodes = new ArrayList<>(topology.listPeers());
    nodes.removeAll(moved);
    addProcess(
        moved.stream().map(Topology.Node::name).toList(),
        machine,
        moved.getFirst().server(),
        nodes,
        moved.getFirst().url().startsWith("https:"));
    return replacePeers(topology, nodes, isolation);
  }

  /** Returns {@code topology} with a group's replica on {@code server}, which may be a new one. */
  public static Topology moveReplica(
      Topology topology,
      NodeId replica,
      String server,
      NetworkSpec.Machine machine,
      Isolation isolation) {
    for (NodeId peer : NodeId.listReplicas(replica.zone())) {
      if (server.equals(topology.getNode(peer).server())) {
        throw new MalformedException(server + " already runs " + peer + " of the same group");
      }
    }
    Topology.Node previous = topology.getNode(replica);
    List<Topology.Node> nodes = new ArrayList<>(topology.listPeers());
    nodes.add(createNode(replica, machine, server, nodes, previous.url().startsWith("https:")));
    nodes.remove(previous);
    return replacePeers(topology, nodes, isolation);
  }

  /**
   * Returns {@code next} with other ports for each node that has just got the URL of another node
   * in {@code retiredNodes}.
   */
  static Topology avoidUrls(Topology previous, Topology next, List<Topology.Node> retiredNodes) {
    List<Topology.Node> nodes = new ArrayList<>(next.listPeers());
    for (Topology.Node node : next.listPeers()) {
      if (!previous.listPeers().contains(node)
          && retiredNodes.stream()
              .anyMatch(it -> it.url().equals(node.url()) && !it.name().equals(node.name()))) {
        nodes.remove(node);
        nodes.add(
            createNode(
                node.name(),
                new NetworkSpec.Machine(node.host(), null, null, null, null, node.site()),
                node.server(),
                Stream.concat(nodes.stream(), retiredNodes.stream()).toList(),
                node.url().startsWith("https:")));
      }
    }
    return replacePeers(next, nodes, Isolation.SHARED_HOST);
  }

  public static void requireNode(Topology topology, NodeId.Role role, NodeId node) {
    List<NodeId> names = topology.listNames(role);
    if (!names.contains(node)) {
      throw new MalformedException(
          "%s is %s, expected one of %s"
              .formatted(role.name().toLowerCase(Locale.ROOT), node, names));
    }
  }

  public static Topology removeGateway(Topology topology, NodeId gateway) {
    requireNode(topology, NodeId.Role.GATEWAY, gateway);
    if (topology.listNames(NodeId.Role.GATEWAY).size() == 1) {
      throw new MalformedException(gateway + " is the only gateway, so wallets need it");
    }
    return removeNode(topology, gateway);
  }

  public static Topology removeWatchtower(Topology topology, NodeId watchtower) {
    requireNode(topology, NodeId.Role.WATCHTOWER, watchtower);
    List<Integer> zones = topology.listAssignedZones(watchtower);
    if (!zones.isEmpty()) {
      throw new MalformedException(
          "%s stores the zones %s; move them with 'operator drain-watchtower'"
              .formatted(watchtower, zones));
    }
    return removeNode(topology, watchtower);
  }

  private static Topology removeNode(Topology topology, NodeId node) {
    List<Topology.Node> nodes = new ArrayList<>(topology.listPeers());
    nodes.remove(topology.getNode(node));
    return replacePeers(topology, nodes, Isolation.SHARED_HOST);
  }

  private static Topology replacePeers(
      Topology topology, List<Topology.Node> nodes, Isolation isolation) {
    List<NodeId> order = topology.listNames();
    nodes.sort(Comparator.comparingInt(node -> order.indexOf(node.name())));
    return assembleTopology(
            nodes,
            topology.zoneWatchtowers(),
            topology.groups(),
            topology.findPublicEndpoint(),
            isolation)
        .withMovesOf(topology);
  }

  /** Returns {@code topology}, whose ledger is one process, with a copy on each of two machines. */
  public static Topology addLedgerCopies(Topology topology, List<NetworkSpec.Machine> machines) {
    List<Topology.Node> nodes = new ArrayList<>(topology.listPeers());
    int ledgerIndex = nodes.indexOf(topology.getNode(NodeId.LEDGER));
    for (int index = 1; index < NodeId.LEDGER_COPIES.size(); index++) {
      NodeId name = NodeId.LEDGER_COPIES.get(index);
      nodes.add(
          ledgerIndex + index,
          createNode(name, machines.get(index - 1), null, nodes, usesHttps(topology)));
    }
    return assembleTopology(
            nodes,
            topology.zoneWatchtowers(),
            topology.groups(),
            topology.findPublicEndpoint(),
            Isolation.SHARED_HOST)
        .withMovesOf(topology);
  }

  /** Returns {@code topology} with one more gateway, which is its last node. */
  public static Topology addGateway(Topology topology, NetworkSpec.Machine machine) {
    return addNode(topology, NodeId.Role.GATEWAY, NodeId::ofGateway, machine);
  }

  private static Topology addNode(
      Topology topology,
      NodeId.Role role,
      IntFunction<NodeId> nameOfIndex,
      NetworkSpec.Machine machine) {
    NodeId name =
        nameOfIndex.apply(
            topology.listNames(role).stream().mapToInt(NodeId::index).max().orElse(-1) + 1);
    List<Topology.Node> nodes = new ArrayList<>(topology.listPeers());
    nodes.add(createNode(name, machine, null, nodes, usesHttps(topology)));
    return assembleTopology(
            nodes,
            topology.zoneWatchtowers(),
            topology.groups(),
            topology.findPublicEndpoint(),
            Isolation.SHARED_HOST)
        .withMovesOf(topology);
  }

  /** Returns {@code topology} with one more watchtower, which is its last node and has no zone. */
  public static Topology addWatchtower(Topology topology, NetworkSpec.Machine machine) {
    return addNode(topology, NodeId.Role.WATCHTOWER, NodeId::ofWatchtower, machine);
  }

  /** Returns {@code topology} with one more zone, which is a group of its own. */
  public static Topology addZone(
      Topology topology, List<ReplicaHost> hosts, List<NodeId> watchtowers, Isolation isolation) {
    int zone = (int) Ranges.require("zone", topology.getZoneCount(), 0, Genesis.MAX_ZONES - 1);
    List<Topology.Node> nodes = new ArrayList<>(topology.listPeers());
    nodes.addAll(createReplicas(topology, zone, hosts));
    return assembleTopology(
            nodes,
            append(topology.zoneWatchtowers(), watchtowers),
            topology.groups() == null ? null : append(topology.listGroups(), List.of(zone)),
            topology.findPublicEndpoint(),
            isolation)
        .withMovesOf(topology);
  }

  /** Returns the nodes of a new group for {@code zone}. */
  public static List<Topology.Node> createReplicas(
      Topology topology, int zone, List<ReplicaHost> hosts) {
    List<Topology.Node> nodes = new ArrayList<>(topology.listPeers());
    int knownCount = nodes.size();
    for (NodeId replica : NodeId.listReplicas(zone)) {
      ReplicaHost host = hosts.get(replica.index());
      nodes.add(createNode(replica, host.machine, host.server, nodes, usesHttps(topology)));
    }
    return List.copyOf(nodes.subList(knownCount, nodes.size()));
  }

  /** See {@link Topology#withAnnouncedMove}. */
  public static Topology announceMove(
      Topology topology, ZoneMove move, int targetGroup, List<Topology.Node> addedReplicas) {
    Topology next = topology.withAnnouncedMove(move, targetGroup, addedReplicas);
    return replacePeers(
        next,
        new ArrayList<>(next.listPeers()),
        Sites.isOneHost(next) ? Isolation.SHARED_HOST : Isolation.SEPARATE_HOSTS);
  }

  private static <T> List<T> append(List<T> elements, T last) {
    return Stream.concat(elements.stream(), Stream.of(last)).toList();
  }

  private static boolean usesHttps(Topology topology) {
    return topology.getNode(NodeId.LEDGER).url().startsWith("https:");
  }

  private static Topology assembleTopology(
      List<Topology.Node> peers,
      List<List<NodeId>> zoneWatchtowers,
      @Nullable List<List<Integer>> groups,
      Topology.@Nullable Endpoint publicEndpoint,
      Isolation isolation) {
    List<Topology.Endpoint> gateways =
        publicEndpoint == null
            ? new Topology(peers, zoneWatchtowers).listNodeEndpoints()
            : List.of(publicEndpoint);
    Topology ungrouped =
        new Topology(List.copyOf(peers), zoneWatchtowers, gateways.isEmpty() ? null : gateways);
    Topology topology = groups == null ? ungrouped : ungrouped.withGroups(groups);
    if (isolation == Isolation.SEPARATE_HOSTS) {
      checkIsolation(topology);
    }
    if (topology.hasLedgerCopies()
        && (isolation == Isolation.SEPARATE_HOSTS || !Sites.isOneHost(topology))) {
      checkLedgerHosts(topology);
    }
    Sites.checkHosts(topology);
    Sites.checkQuorums(topology);
    return topology;
  }

  /** Adds the nodes of one process to {@code nodes}. */
  private static void addProcess(
      List<NodeId> names,
      NetworkSpec.Machine machine,
      @Nullable String server,
      List<Topology.Node> nodes,
      boolean httpsOnLoopback) {
    for (int index = 0; index < names.size(); index++) {
      nodes.add(
          createNode(
              names.get(index), machine.shiftPorts(2 * index), server, nodes, httpsOnLoopback));
    }
  }

  private static Topology.Node createNode(
      NodeId name,
      NetworkSpec.Machine machine,
      @Nullable String server,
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
    String scheme = Hosts.isLoopback(machine.host()) && !httpsOnLoopback ? "http" : "https";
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
        streamUrl,
        server,
        machine.site() == null ? Sites.findSite(others, machine.host()) : machine.site());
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

  /**
   * The ledger holds the second copy of a sealed zone's last blocks, and a watchtower the first.
   */
  private static void checkLedgerHosts(Topology topology) {
    for (NodeId copy : NodeId.LEDGER_COPIES) {
      String host = topology.getNode(copy).host();
      for (Topology.Node other : topology.listPeers()) {
        NodeId.Role role = other.name().role();
        if (other.host().equals(host)
            && !other.name().equals(copy)
            && (role == NodeId.Role.LEDGER || role == NodeId.Role.WATCHTOWER)) {
          throw new MalformedException(
              "%s and %s are both on host '%s', but a copy of the ledger shares no host with another copy or a watchtower"
                  .formatted(copy, other.name(), host));
        }
      }
    }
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
