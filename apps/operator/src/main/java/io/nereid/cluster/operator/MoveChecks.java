package io.nereid.cluster.operator;

import io.nereid.cluster.StatusClient;
import io.nereid.node.ClusterException;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.health.HeapCapacity;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.api.MoveStatus;
import io.nereid.zone.state.ExecutionRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Asks the nodes whether a zone's move can go on. Each method that lists problems blocks. */
public record MoveChecks(StatusClient client) {
  /** Returns the answers of the replicas of the group {@code firstZone} about {@code zone}. */
  public Map<NodeId, MoveStatus> fetchStatuses(
      Topology topology, int firstZone, int zone, int generation) {
    HttpRequest request =
        new HttpRequest(
            "GET",
            "/v1/moves/" + zone,
            Map.of("generation", Integer.toString(generation)),
            Map.of(),
            Bytes.EMPTY);
    return fetchJson(topology, NodeId.listReplicas(firstZone), request, MoveStatus.class);
  }

  Optional<LedgerHead> fetchHead(Topology topology) {
    return fetchJson(
            topology,
            topology.listNames(NodeId.Role.LEDGER),
            HttpRequest.ofGet("/v1/ledger/head"),
            LedgerHead.class)
        .values()
        .stream()
        .max(Comparator.comparingLong(LedgerHead::getHeight));
  }

  /** The source must serve the zone, and each of its watchtowers must count toward a quorum. */
  List<String> listSourceProblems(Topology topology, int zone) {
    List<String> problems = new ArrayList<>();
    int source = topology.listServingGroups(zone).getFirst();
    Map<NodeId, MoveStatus> statuses = fetchStatuses(topology, source, zone, 0);
    if (statuses.values().stream().noneMatch(MoveStatus::serving)) {
      problems.add("zone " + zone + " has no leader");
    }
    statuses.forEach((replica, status) -> checkReplica(topology, zone, replica, status, problems));
    client.fetchStatuses(topology.getWatchtowers(zone)).stream()
        .filter(watchtower -> !watchtower.isReady())
        .forEach(watchtower -> problems.add(watchtower.name() + " is not ready"));
    return problems;
  }

  /** All three replicas of the target in {@code next} must be able to lead the zone. */
  List<String> listTargetProblems(Topology next, PublicKey key) {
    ZoneMove move = Objects.requireNonNull(next.move());
    int target = next.getGroup(move.zone()).getFirst();
    Map<NodeId, MoveStatus> statuses = fetchStatuses(next, target, move.zone(), move.generation());
    Map<NodeId, HeapCapacity> heaps =
        fetchJson(
            next,
            NodeId.listReplicas(target),
            HttpRequest.ofGet(HeapCapacity.PATH),
            HeapCapacity.class);
    List<String> problems = new ArrayList<>();
    for (NodeId replica : NodeId.listReplicas(target)) {
      String process = next.getNode(replica).getProcessName();
      MoveStatus status = statuses.get(replica);
      HeapCapacity heap = heaps.get(replica);
      // A server of both groups holds the zone twice during the move.
      long zoneCount =
          next.getProcess(process).stream()
              .mapToInt(node -> next.listServedZones(node.name().zone()).size())
              .sum();
      if (status == null || heap == null) {
        problems.add(
            "%s does not answer; copy the directory of %s to its host, and start it"
                .formatted(replica, process));
      } else if (!key.equals(status.movedKey())) {
        problems.add(
            "%s lacks the zone's key, or cannot read it; copy the directory of %s to its host"
                .formatted(replica, process));
      } else if (heap.zoneCount() < zoneCount) {
        problems.add(
            "the heap of %s holds %d zones, expected %d; restart it with a higher -Xmx in jvm.options"
                .formatted(process, heap.zoneCount(), zoneCount));
      } else {
        checkReplica(next, move.zone(), replica, status, problems);
      }
    }
    return problems;
  }

  /**
   * Sends the newest revision to the nodes. A node that is down fetches it at its start, but the
   * zone would stall until a running one had it.
   */
  List<String> listUninformedNodes(ClientConfig network) {
    Topology topology = network.topology();
    TopologyPublisher.Result result = client.publishTopology(topology, network);
    if (!result.conflicts().isEmpty()) {
      throw new ClusterException(
          "this deployment directory is not the newest: " + result.conflicts().getFirst());
    }
    List<String> problems = new ArrayList<>();
    if (result.accepted().size() <= result.unreached().size()) {
      problems.add(result.unreached() + " do not answer");
    }
    HttpRequest request =
        new HttpRequest(
            "GET",
            "/v1/topology",
            Map.of("after", Long.toString(network.getRevision() - 1)),
            Map.of(),
            Bytes.EMPTY);
    client
        .fetchAll(
            topology.listNames(NodeId.Role.GATEWAY).stream().map(topology::getNode).toList(),
            request)
        .forEach(
            (gateway, response) -> {
              if (response.status() != 200) {
                problems.add(
                    gateway + " lacks revision " + network.getRevision() + " of the topology");
              }
            });
    return problems;
  }

  private static void checkReplica(
      Topology topology, int zone, NodeId replica, MoveStatus status, List<String> out) {
    if (!status.caughtUp()) {
      out.add(replica + " has not caught up with its group");
    } else if (status.rulesVersion() < ExecutionRules.V4.getVersion()) {
      out.add("the group of " + replica + " has a replica of an earlier release");
    } else if (!status.watchtowers().equals(topology.getWatchtowers(zone))) {
      out.add(
          "%s has the watchtowers %s for zone %d, expected %s; finish 'operator drain-watchtower'"
              .formatted(replica, status.watchtowers(), zone, topology.getWatchtowers(zone)));
    }
  }

  private <T> Map<NodeId, T> fetchJson(
      Topology topology, List<NodeId> nodes, HttpRequest request, Class<T> type) {
    Map<NodeId, T> bodies = new LinkedHashMap<>();
    client
        .fetchAll(nodes.stream().map(topology::getNode).toList(), request)
        .forEach(
            (node, response) -> {
              if (response.status() == 200) {
                bodies.put(node, response.decodeJson(type));
              }
            });
    return bodies;
  }
}
