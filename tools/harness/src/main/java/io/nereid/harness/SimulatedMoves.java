package io.nereid.harness;

import io.nereid.peer.topology.TopologyGossip;
import io.nereid.peer.topology.TopologyStore;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.MultiplexedNetwork;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import io.nereid.zone.api.MoveStatus;
import io.nereid.zone.replica.ReplicaKey;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The operator's side of moving zones in a {@link SimulatedCluster}. Its nodes keep the topology
 * that they were installed with, and learn of each revision by the production gossip.
 */
public final class SimulatedMoves {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Map<NodeId, ClientConfig> installed = new LinkedHashMap<>();
  private final Map<Integer, List<Topology.Node>> stagedGroups = new TreeMap<>();
  private ClientConfig network;

  SimulatedMoves(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    network = new ClientConfig(cluster.getGenesis(), cluster.getTopology(), "");
    network.topology().listPeerNames().forEach(node -> installed.put(node, network));
  }

  /** Returns the nodes that have a host, with those of a group that is not announced yet. */
  public List<NodeId> listPeers() {
    return List.copyOf(installed.keySet());
  }

  /** Starts the replicas of a new group for {@code zone}, which the other nodes do not know yet. */
  public void stageGroup(int zone) {
    List<Topology.Node> nodes =
        NodeId.listReplicas(zone).stream().map(Topologies::createNode).toList();
    stagedGroups.put(zone, nodes);
    ClientConfig staged = network.withTopology(planMove(zone, zone, 0));
    for (Topology.Node node : nodes) {
      installed.put(node.name(), staged);
      cluster.startNode(node);
    }
  }

  /** Gives {@code targetGroup} the key, and signs the revision that announces the move. */
  public void announceMove(int zone, int targetGroup, int generation) {
    Topology next = planMove(zone, targetGroup, generation);
    int logGeneration =
        targetGroup == zone && stagedGroups.remove(zone) != null
            ? 0
            : cluster.getLogGeneration(targetGroup);
    signTopology(next);
    cluster.installZoneKey(
        zone,
        generation,
        new ReplicaKey(cluster.getZoneKey(zone, generation), logGeneration, true));
  }

  public void startMove() {
    signTopology(network.topology().withMove(getMove().start()));
  }

  public void finishMove() {
    signTopology(network.topology().withMove(null));
  }

  /** Posts the newest revision to {@code node}, and returns whether it took it. */
  public CompletableFuture<Boolean> publishTo(NodeId node) {
    return cluster
        .send(
            node,
            SimulatedCluster.createPost(
                "/v1/topology", Objects.requireNonNull(network.signedTopology())),
            TIMEOUT)
        .handle((response, _) -> response != null && response.status() == 200);
  }

  /** Returns whether the target serves the zone, and two of its journals have the zone's blocks. */
  public CompletableFuture<Boolean> checkArrival() {
    ZoneMove move = getMove();
    List<CompletableFuture<Optional<MoveStatus>>> answers =
        NodeId.listReplicas(network.topology().getGroup(move.zone()).getFirst()).stream()
            .map(replica -> fetchStatus(replica, move.zone()))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                MoveStatus.hasArrived(answers.stream().flatMap(it -> it.join().stream()).toList()));
  }

  public CompletableFuture<Optional<MoveStatus>> fetchStatus(NodeId groupReplica, int zone) {
    return cluster
        .send(groupReplica, HttpRequest.ofGet("/v1/moves/" + zone), TIMEOUT)
        .handle(
            (response, _) ->
                Optional.ofNullable(response)
                    .filter(it -> it.status() == 200)
                    .map(it -> it.decodeJson(MoveStatus.class)));
  }

  /**
   * Starts the gossip of a process, and returns the topology that it was installed with. As in
   * {@code HostedNode}, a replica or a ledger copy must fetch the revocations from two watchtowers
   * before it joins beside one peer.
   */
  Topology startGossip(Environment env) {
    NodeId node = env.network().getLocalNode();
    ClientConfig own = Objects.requireNonNull(installed.get(node));
    TopologyStore store = new TopologyStore(env.disk(), own);
    Host host = simulation.getHost(node.toString());
    TopologyGossip gossip =
        TopologyGossip.start(
            env,
            store,
            store.readNewest(),
            newest -> simulation.getNetwork().setTopology(host, newest.topology()));
    if (node.role() == NodeId.Role.ZONE || node.role() == NodeId.Role.LEDGER) {
      MultiplexedNetwork endpoint = (MultiplexedNetwork) env.network();
      endpoint.setHasCurrentRevocations(false);
      env.loop()
          .execute(() -> gossip.fetchRevocations(() -> endpoint.setHasCurrentRevocations(true)));
    }
    return own.topology();
  }

  private ZoneMove getMove() {
    return Objects.requireNonNull(network.topology().move());
  }

  private Topology planMove(int zone, int targetGroup, int generation) {
    Topology topology = network.topology();
    return topology.withAnnouncedMove(
        new ZoneMove(
            network.getRevision() + 1, zone, topology.getGroup(zone).getFirst(), generation, false),
        targetGroup,
        targetGroup == zone ? Objects.requireNonNull(stagedGroups.get(zone)) : List.of());
  }

  private void signTopology(Topology next) {
    network = network.withTopology(next).signTopology(cluster.getOperatorKey(), List.of());
    cluster.setTopology(next);
  }
}
