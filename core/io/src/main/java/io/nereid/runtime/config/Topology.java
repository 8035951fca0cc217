package io.nereid.runtime.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.nereid.protocol.api.SignedTopology;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.net.NodeId;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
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
 * @param nodes includes the ledger's copies, which the JSON has in a field of their own
 * @param zoneWatchtowers for each zone, its three watchtowers
 * @param gateways where wallets connect: one public name, or each gateway's own. Without any, they
 *     call the other nodes directly.
 * @param groups the zones of each group, which share one replicated log. Replica I of them all runs
 *     as replica I of the group's first zone. By default each zone is a group of its own.
 * @param initialGroups the groups before the first move of a zone, after which their logs are named
 * @param move the move that is in progress
 */
public record Topology(
    List<Node> nodes,
    List<List<NodeId>> zoneWatchtowers,
    @Nullable List<Endpoint> gateways,
    @Nullable List<List<Integer>> groups,
    @Nullable List<List<Integer>> initialGroups,
    @Nullable ZoneMove move) {
  public static final int WATCHTOWERS_PER_ZONE = 3;

  /** A block is released once this many of its zone's watchtowers have synced it. */
  public static final int WATCHTOWER_QUORUM = 2;

  /**
   * A node's address for other nodes, and the base URL of its HTTP API.
   *
   * @param streamUrl a gateway's listener for streams
   * @param server the name of the zone server that runs a replica, unless it is a process
   * @param site the failure domain of the host, such as a data centre
   */
  public record Node(
      NodeId name,
      String host,
      int peerPort,
      String url,
      @Nullable String streamUrl,
      @Nullable String server,
      @Nullable String site) {
    public Node(NodeId name, String host, int peerPort, String url, @Nullable String streamUrl) {
      this(name, host, peerPort, url, streamUrl, null, null);
    }

    public Node(NodeId name, String host, int peerPort, String url) {
      this(name, host, peerPort, url, null);
    }

    public Node withPeerPort(int port) {
      return new Node(name, host, port, url, streamUrl, server, site);
    }

    public Node withSite(@Nullable String replacement) {
      return new Node(name, host, peerPort, url, streamUrl, server, replacement);
    }

    /** Returns the name of the process, and of its configuration directory. */
    public String getProcessName() {
      return server == null ? name.toString() : server;
    }
  }

  /** The base URLs of the whole API, and of its streams, for every zone. */
  public record Endpoint(String url, String streamUrl) {}

  /** The JSON form. Earlier releases refuse a {@code nodes} that names a copy of the ledger. */
  record Document(
      List<Node> nodes,
      @Nullable List<Node> ledgerCopies,
      List<List<NodeId>> zoneWatchtowers,
      @Nullable List<Endpoint> gateways,
      @Nullable List<List<Integer>> groups,
      @Nullable List<List<Integer>> initialGroups,
      @Nullable ZoneMove move) {}

  public Topology {
    if (groups != null
        && (groups.stream().anyMatch(List::isEmpty)
            || !groups.stream()
                .flatMap(List::stream)
                .sorted()
                .toList()
                .equals(IntStream.range(0, zoneWatchtowers.size()).boxed().toList()))) {
      throw new IllegalArgumentException(
          "groups is %s, expected no empty group, and each of the zones 0 to %d once"
              .formatted(groups, zoneWatchtowers.size() - 1));
    }
    if (move != null
        && (groups == null
            || initialGroups == null
            || move.zone() < 0
            || move.zone() >= zoneWatchtowers.size()
            || groups.stream()
                .noneMatch(it -> it.get(0) == move.sourceGroup() && !it.contains(move.zone())))) {
      throw new IllegalArgumentException(
          "move is %s, expected a zone, and the first zone of another of the groups %s"
              .formatted(move, groups));
    }
  }

  public Topology(
      List<Node> nodes,
      List<List<NodeId>> zoneWatchtowers,
      @Nullable List<Endpoint> gateways,
      @Nullable List<List<Integer>> groups) {
    this(nodes, zoneWatchtowers, gateways, groups, null, null);
  }

  public Topology(List<Node> nodes, List<List<NodeId>> zoneWatchtowers) {
    this(nodes, zoneWatchtowers, null, null);
  }

  public Topology(
      List<Node> nodes, List<List<NodeId>> zoneWatchtowers, @Nullable List<Endpoint> gateways) {
    this(nodes, zoneWatchtowers, gateways, null);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Topology fromDocument(Document document) {
    List<Node> nodes = new ArrayList<>(document.nodes);
    if (document.ledgerCopies != null) {
      List<NodeId> names = document.ledgerCopies.stream().map(Node::name).toList();
      if (!names.equals(NodeId.LEDGER_COPIES.subList(1, NodeId.LEDGER_COPIES.size()))) {
        throw new MalformedException(
            "ledger_copies names " + names + ", expected ledger-1 and ledger-2");
      }
      nodes.addAll(
          nodes.stream().map(Node::name).toList().indexOf(NodeId.LEDGER) + 1,
          document.ledgerCopies);
    }
    return new Topology(
        List.copyOf(nodes),
        document.zoneWatchtowers,
        document.gateways,
        document.groups,
        document.initialGroups,
        document.move);
  }

  @JsonValue
  Document toDocument() {
    List<Node> copies =
        nodes.stream()
            .filter(node -> node.name.role() == NodeId.Role.LEDGER && node.name.index() > 0)
            .toList();
    return new Document(
        nodes.stream().filter(node -> !copies.contains(node)).toList(),
        copies.isEmpty() ? null : copies,
        zoneWatchtowers,
        gateways,
        groups,
        initialGroups,
        move);
  }

  public static Topology fromSigned(SignedTopology signed) {
    return Json.decode(signed.terms().json().getBytes(StandardCharsets.UTF_8), Topology.class);
  }

  /** Returns the path, on its group replica, of the routes of a zone that is not the first. */
  public static String getPathPrefix(int zone) {
    return "/zones/" + zone;
  }

  /** Sets the groups, and derives the nodes of each one's zones from those of its first zone. */
  public Topology withGroups(List<List<Integer>> replacements) {
    Topology grouped =
        new Topology(nodes, zoneWatchtowers, gateways, replacements, initialGroups, move);
    List<Node> derived = new ArrayList<>();
    for (Node node : grouped.listPeers()) {
      derived.add(node);
      if (node.name.role() == NodeId.Role.ZONE) {
        for (int zone : grouped.getGroup(node.name.zone())) {
          if (zone != node.name.zone()) {
            NodeId name = NodeId.ofReplica(zone, node.name.index());
            derived.add(
                new Node(
                    name,
                    node.host,
                    node.peerPort,
                    node.url + getPathPrefix(zone),
                    null,
                    node.server,
                    node.site));
          }
        }
      }
    }
    return grouped.withNodes(List.copyOf(derived));
  }

  /** Includes a zone that is being added, which the ledger has not registered yet. */
  public int getZoneCount() {
    return zoneWatchtowers.size();
  }

  /** Stops a node that was started with a {@code client.json} from before a zone was added. */
  public void requireZones(LedgerHead head) {
    if (head.getZoneCount() > getZoneCount()) {
      throw new IllegalStateException(
          "ledger block %d has %d zones, but this node started with %d; give it the current %s"
              .formatted(
                  head.getHeight(), head.getZoneCount(), getZoneCount(), ClientConfig.FILE_NAME));
    }
  }

  public List<List<Integer>> listGroups() {
    return groups != null
        ? groups
        : IntStream.range(0, zoneWatchtowers.size()).mapToObj(List::of).toList();
  }

  /** Returns the zones that share a log with {@code zone}, including it. */
  public List<Integer> getGroup(int zone) {
    return groups == null
        ? List.of(zone)
        : groups.stream().filter(it -> it.contains(zone)).findFirst().orElse(List.of(zone));
  }

  /**
   * Returns the zones that the log of the group {@code firstZone} started with. A group that a move
   * created has none.
   */
  public List<Integer> listInitialZones(int firstZone) {
    if (initialGroups == null) {
      return getGroup(firstZone);
    }
    return initialGroups.stream()
        .filter(group -> group.contains(firstZone))
        .map(group -> group.get(0) == firstZone ? group : List.<Integer>of())
        .findFirst()
        .orElse(List.of(firstZone));
  }

  /** Returns the move of {@code zone} that is in progress, or null. */
  public @Nullable ZoneMove findMove(int zone) {
    return move != null && move.zone() == zone ? move : null;
  }

  /** Returns the first zone of each group that may serve {@code zone}: two while it moves. */
  public List<Integer> listServingGroups(int zone) {
    ZoneMove pending = findMove(zone);
    int group = getGroup(zone).get(0);
    return pending == null ? List.of(group) : List.of(pending.sourceGroup(), group);
  }

  /** Returns the zones that the group {@code firstZone} may serve, with one that is leaving it. */
  public List<Integer> listServedZones(int firstZone) {
    List<Integer> zones = new ArrayList<>(getGroup(firstZone));
    if (move != null && move.sourceGroup() == firstZone) {
      zones.add(move.zone());
    }
    return zones;
  }

  /** Returns the base URLs of the replicas that may serve {@code zone}. */
  public List<String> listZoneUrls(int zone) {
    return listServingGroups(zone).stream()
        .flatMap(group -> NodeId.listReplicas(group).stream())
        .map(replica -> getZoneUrl(replica, zone))
        .toList();
  }

  /** Returns the base URL at which {@code groupReplica} answers for {@code zone}. */
  public String getZoneUrl(NodeId groupReplica, int zone) {
    return getNode(groupReplica).url + (groupReplica.zone() == zone ? "" : getPathPrefix(zone));
  }

  /**
   * Returns this topology with the zone of {@code announced} in the group {@code targetGroup}. If
   * that is the zone itself, {@code addedReplicas} are the nodes of its new group.
   */
  public Topology withAnnouncedMove(ZoneMove announced, int targetGroup, List<Node> addedReplicas) {
    Integer zone = announced.zone();
    List<List<Integer>> next = new ArrayList<>();
    for (List<Integer> group : listGroups()) {
      List<Integer> zones = new ArrayList<>(group);
      zones.removeIf(zone::equals);
      if (group.get(0) == targetGroup) {
        zones.add(zone);
      }
      next.add(List.copyOf(zones));
    }
    if (zone == targetGroup) {
      next.add(List.of(zone));
    }
    List<Node> peers = new ArrayList<>(listPeers());
    peers.addAll(addedReplicas);
    List<List<Integer>> initial = Objects.requireNonNullElse(initialGroups, listGroups());
    return new Topology(peers, zoneWatchtowers, gateways, next, initial, announced)
        .withGroups(List.copyOf(next));
  }

  public Topology withMove(@Nullable ZoneMove replacement) {
    return new Topology(nodes, zoneWatchtowers, gateways, groups, initialGroups, replacement);
  }

  /** Returns this topology with the moves of {@code previous}, from which it was derived. */
  public Topology withMovesOf(Topology previous) {
    return new Topology(
        nodes, zoneWatchtowers, gateways, groups, previous.initialGroups, previous.move);
  }

  /** Returns the node whose certificate, connections and data directory {@code node} uses. */
  public NodeId getGroupReplica(NodeId node) {
    return node.role() == NodeId.Role.ZONE
        ? NodeId.ofReplica(getGroup(node.zone()).get(0), node.index())
        : node;
  }

  /** Returns the nodes that have a certificate, a port and a data directory of their own. */
  public List<Node> listPeers() {
    return nodes.stream().filter(node -> getGroupReplica(node.name).equals(node.name)).toList();
  }

  public List<NodeId> listPeerNames() {
    return listPeers().stream().map(Node::name).toList();
  }

  public List<String> listServers() {
    return nodes.stream().map(Node::server).filter(Objects::nonNull).distinct().toList();
  }

  /** Returns the peers that each process runs, by the process's name. */
  public Map<String, List<Node>> getProcesses() {
    return listPeers().stream()
        .collect(
            Collectors.groupingBy(Node::getProcessName, LinkedHashMap::new, Collectors.toList()));
  }

  /** Returns the peers of the process {@code name}, which is a zone server or a node. */
  public List<Node> getProcess(String name) {
    List<Node> peers = getProcesses().get(name);
    if (peers != null) {
      return peers;
    }
    throw new IllegalArgumentException(
        nodes.stream()
            .filter(node -> node.name.toString().equals(name))
            .map(node -> name + " runs in " + node.server + "; name that server instead")
            .findFirst()
            .orElse("the topology has no node or server " + name));
  }

  /** Returns the nodes of the process {@code name}, with a replica for each zone of each group. */
  public List<NodeId> listHostedNodes(String name) {
    List<NodeId> peers = getProcess(name).stream().map(Node::name).toList();
    return listNames().stream().filter(node -> peers.contains(getGroupReplica(node))).toList();
  }

  public Topology withNodes(List<Node> replacements) {
    return new Topology(replacements, zoneWatchtowers, gateways, groups, initialGroups, move);
  }

  /**
   * Returns this topology with the addresses, gateways and spare watchtowers of {@code newer}. The
   * zones and their watchtowers stay, since nodes must change those in a procedure's order. So does
   * the address of {@code local}, whose successor may run elsewhere. A ledger gains copies only
   * with its {@code client.json}, since it would run alone again after the loss of its disk.
   */
  public Topology withAddressesOf(Topology newer, NodeId local) {
    Map<NodeId, Node> merged = new LinkedHashMap<>();
    nodes.stream()
        .filter(node -> node.name.role() != NodeId.Role.GATEWAY || node.name.equals(local))
        .forEach(node -> merged.put(node.name, node));
    newer.nodes.stream()
        .filter(node -> node.name.role() != NodeId.Role.ZONE || merged.containsKey(node.name))
        .filter(node -> !getGroupReplica(node.name).equals(local))
        .filter(node -> node.name.role() != local.role() || !isAddedCopy(node.name))
        .forEach(node -> merged.put(node.name, node));
    return new Topology(
        List.copyOf(merged.values()), zoneWatchtowers, newer.gateways, groups, initialGroups, move);
  }

  private boolean isAddedCopy(NodeId node) {
    return node.role() == NodeId.Role.LEDGER && !listNames().contains(node);
  }

  /** Returns the topology of a client that calls the nodes directly. */
  public Topology withoutGateways() {
    return new Topology(nodes, zoneWatchtowers, null, groups, initialGroups, move);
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

  public boolean hasLedgerCopies() {
    return listNames(NodeId.Role.LEDGER).size() > 1;
  }

  public List<NodeId> getWatchtowers(int zone) {
    return zoneWatchtowers.get(zone);
  }

  /** Identifies {@code zoneWatchtowers}, which a node reads only at its start. */
  public Hash computeAssignmentDigest() {
    return Domain.hashEncoded(zoneWatchtowers.toString().getBytes(StandardCharsets.UTF_8));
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
   * the hosts, or null if it should stay. If the groups are listed, that is replica 0. Otherwise a
   * leader that has its host to itself stays.
   */
  public @Nullable NodeId findPreferredLeader(NodeId leader) {
    if (groups != null) {
      return leader.index() == 0 ? null : NodeId.ofReplica(leader.zone(), 0);
    }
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
    return nodes.stream().map(Node::name).filter(name -> name.role() == role).toList();
  }

  public List<NodeId> listNames() {
    return nodes.stream().map(Node::name).toList();
  }
}
