package io.nereid.cluster.operator;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.cluster.ClusterException;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a replica or a watchtower can be replaced by one with an empty disk. */
public final class NodeReplacement {
  /** The probe is a command's first request, so its time includes the JVM's TLS start-up. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  private NodeReplacement() {}

  /**
   * Returns the nodes that the replacement of {@code node} must copy from and that are not ready.
   * While there is one, the old node's disk may hold the only other copy of a block.
   */
  public static CompletableFuture<List<NodeId>> listUnreadyPeers(
      NetworkClient network, NodeId node) {
    Topology topology = network.getTopology();
    topology.getNode(node);
    return switch (node.role()) {
      case LEDGER ->
          throw new ClusterException("node is ledger, expected a replica or a watchtower");
      case GATEWAY -> CompletableFuture.completedFuture(List.of());
      case ZONE ->
          listUnready(
              network,
              node,
              NodeId.listReplicas(node.zone()).stream(),
              ReplicaStatus.class,
              ReplicaStatus::caughtUp);
      case WATCHTOWER ->
          listUnready(
              network,
              node,
              topology.listAssignedZones(node).stream()
                  .flatMap(zone -> topology.getWatchtowers(zone).stream()),
              WatchtowerStatus.class,
              status -> !status.recovering());
    };
  }

  /** Issues the directory of the new {@code node}, and revokes the old node's certificates. */
  public static Deployment.IssuedCertificate reissueNode(
      Deployment deployment,
      NodeId node,
      @Nullable String host,
      @Nullable Integer peerPort,
      @Nullable Integer httpPort) {
    Topology topology = deployment.readNetwork().topology();
    Topology.Node previous = topology.getNode(node);
    NetworkSpec.Machine machine =
        host == null || host.equals(previous.host())
            ? new NetworkSpec.Machine(
                previous.host(),
                Objects.requireNonNullElse(peerPort, previous.peerPort()),
                Objects.requireNonNullElse(httpPort, URI.create(previous.url()).getPort()),
                null)
            : new NetworkSpec.Machine(host, peerPort, httpPort, null);
    boolean sharesOneHost =
        topology.nodes().stream().allMatch(it -> it.host().equals(machine.host()));
    return deployment.reissueNode(
        node,
        machine,
        sharesOneHost ? Placement.Isolation.SHARED_HOST : Placement.Isolation.SEPARATE_HOSTS);
  }

  private static <T> CompletableFuture<List<NodeId>> listUnready(
      NetworkClient network,
      NodeId node,
      Stream<NodeId> group,
      Class<T> type,
      Predicate<T> isReady) {
    List<NodeId> peers = group.filter(peer -> !peer.equals(node)).distinct().toList();
    return NodeProbes.fetchStatuses(network, peers, type, PROBE_TIMEOUT)
        .thenApply(
            statuses ->
                peers.stream()
                    .filter(
                        peer -> !statuses.containsKey(peer) || !isReady.test(statuses.get(peer)))
                    .toList());
  }
}
