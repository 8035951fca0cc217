package io.nereid.cluster.operator;

import io.nereid.cluster.ClusterException;
import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.net.NodeId;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a replica or a watchtower can be replaced by one with an empty disk. */
public final class NodeReplacement {
  /** The machine of a replacement, and the rule under which it was checked. */
  public record Target(NetworkSpec.Machine machine, Placement.Isolation isolation) {}

  private NodeReplacement() {}

  /**
   * Returns the nodes that the replacement of {@code node} must copy from and that are not ready.
   * While there is one, the old node's disk may hold the only other copy of a block.
   */
  public static List<NodeId> listUnreadyPeers(
      Topology topology, NetworkHealth health, NodeId node) {
    if (topology.getNode(node).name().equals(NodeId.LEDGER)) {
      throw new ClusterException("node is ledger, which cannot be replaced");
    }
    return RollingRestart.listBlockers(topology, health, node).stream()
        .flatMap(problem -> Stream.ofNullable(problem.node()))
        .distinct()
        .toList();
  }

  /** Returns where the new {@code node} runs, having checked that the placement is allowed. */
  public static Target chooseTarget(
      Topology topology,
      NodeId node,
      @Nullable String host,
      @Nullable Integer peerPort,
      @Nullable Integer httpPort) {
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
    Placement.Isolation isolation =
        sharesOneHost ? Placement.Isolation.SHARED_HOST : Placement.Isolation.SEPARATE_HOSTS;
    Placement.moveProcess(topology, node.toString(), machine, isolation);
    return new Target(machine, isolation);
  }
}
