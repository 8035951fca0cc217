package io.nereid.runtime.net;

import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.net.MultiplexedNetwork.Route;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps the nodes of zones to the group replicas that have their connections. Immutable. */
public final class GroupRoutes {
  private final NodeId localNode;
  private final Map<NodeId, NodeId> groupReplicas = new HashMap<>();
  private final @Nullable ZoneMove move;

  public GroupRoutes(NodeId localNode, Topology topology) {
    this.localNode = localNode;
    this.move = topology.move();
    topology.listNames().forEach(name -> groupReplicas.put(name, topology.getGroupReplica(name)));
  }

  public NodeId getGroupReplica(NodeId node) {
    return groupReplicas.getOrDefault(node, node);
  }

  /** A message between two replicas of one zone stays in the sender's group, also in a move. */
  public NodeId selectPeer(Route route) {
    NodeId destination = route.destination();
    return destination.role() == NodeId.Role.ZONE && route.source().isReplicaOf(destination.zone())
        ? NodeId.ofReplica(localNode.zone(), destination.index())
        : getGroupReplica(destination);
  }

  /**
   * Returns the further receiver of a message, or null. A watchtower does not know which group
   * serves a moving zone, so it answers both. Each matches answers by its own random ids.
   */
  public @Nullable NodeId findSecondPeer(Route route) {
    return localNode.role() == NodeId.Role.WATCHTOWER
        ? findSourceReplica(route.destination())
        : null;
  }

  /** A certificate speaks only for the zones of its own group, and for one that is leaving it. */
  public boolean acceptsSource(NodeId peer, NodeId source) {
    return peer.equals(getGroupReplica(source)) || peer.equals(findSourceReplica(source));
  }

  private @Nullable NodeId findSourceReplica(NodeId node) {
    return move != null && node.isReplicaOf(move.zone())
        ? NodeId.ofReplica(move.sourceGroup(), node.index())
        : null;
  }
}
