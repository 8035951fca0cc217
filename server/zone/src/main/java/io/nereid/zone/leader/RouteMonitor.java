package io.nereid.zone.leader;

import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import io.nereid.zone.ZoneLimits;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges heartbeats with the replicas of all other groups. Only leaders use those routes, so a
 * follower's broken one would otherwise show only once it leads. Owned by the event loop.
 */
public final class RouteMonitor {
  private static final Topic<Heartbeat> TOPIC = Topic.of(51, Heartbeat.class);

  /** {@code isReachedLeader} means that the sender leads its group, and hears the receiver. */
  private record Heartbeat(boolean isReachedLeader) {}

  private final EventLoop loop;
  private final Network network;
  private final Topology topology;
  private List<NodeId> peers;
  private @Nullable Topology listedTopology;
  private final Map<NodeId, Long> heardNanos = new HashMap<>();

  /** By the first zone of each other group. */
  private final Map<Integer, Long> leaderHeardNanos = new HashMap<>();

  /** {@code env} is that of the group's first zone. */
  public RouteMonitor(Environment env, Topology topology) {
    this.loop = env.loop();
    this.network = env.network();
    this.topology = topology;
    this.peers = listPeers();
    network.subscribe(TOPIC, this::receiveHeartbeat);
  }

  /** A move may add a group. An added zone's group counts from the next start. */
  private List<NodeId> listPeers() {
    return network.getTopology(topology).listPeerNames().stream()
        .filter(node -> node.role() == NodeId.Role.ZONE && node.zone() < topology.getZoneCount())
        .filter(node -> node.zone() != network.getLocalNode().zone())
        .toList();
  }

  public int getFirstZone() {
    return network.getLocalNode().zone();
  }

  public void startHeartbeats(BooleanSupplier isLeader) {
    if (topology.getZoneCount() > 1) {
      Runnable task = () -> sendHeartbeats(isLeader.getAsBoolean());
      loop.execute(task);
      loop.scheduleRepeating(ZoneLimits.ROUTE_HEARTBEAT_PERIOD, task);
    }
  }

  /** Returns the other groups' replicas that sent nothing for 5 s, in each of their zones. */
  public List<NodeId> listSilentReplicas() {
    return peers.stream()
        .filter(peer -> !isRecent(heardNanos.get(peer), ZoneLimits.MAX_ROUTE_SILENCE))
        .flatMap(
            peer ->
                network.getTopology(topology).getGroup(peer.zone()).stream()
                    .map(zone -> NodeId.ofReplica(zone, peer.index())))
        .toList();
  }

  /**
   * Counts the other groups whose leader has had a route to and from this replica within {@code
   * timeout}. If both leaders on a broken route handed over, they could swap servers and still be
   * cut off. So the lower group's leader waits longer, if it hears a replica that could take over.
   */
  public int countReachableLeaders(Duration timeout, boolean isLeader) {
    int count = 0;
    for (Map.Entry<Integer, Long> group : leaderHeardNanos.entrySet()) {
      boolean hasPrecedence =
          isLeader
              && network.getLocalNode().zone() < group.getKey()
              && NodeId.listReplicas(group.getKey()).stream().anyMatch(this::isHeard);
      if (isRecent(
          group.getValue(),
          hasPrecedence ? timeout.plus(ZoneLimits.ROUTE_PRECEDENCE_DELAY) : timeout)) {
        count++;
      }
    }
    return count;
  }

  private boolean isHeard(NodeId peer) {
    return isRecent(heardNanos.get(peer), ZoneLimits.ROUTE_TIMEOUT);
  }

  private boolean isRecent(@Nullable Long nanos, Duration timeout) {
    return nanos != null && loop.nanoTime() - nanos <= timeout.toNanos();
  }

  @SuppressWarnings("ReferenceEquality") // The instance changes only with the topology.
  private void sendHeartbeats(boolean isLeader) {
    if (listedTopology != network.getTopology(topology)) {
      listedTopology = network.getTopology(topology);
      peers = listPeers();
    }
    peers.forEach(peer -> network.send(peer, TOPIC, new Heartbeat(isLeader && isHeard(peer))));
  }

  private void receiveHeartbeat(NodeId sender, Heartbeat heartbeat) {
    heardNanos.put(sender, loop.nanoTime());
    if (heartbeat.isReachedLeader() && sender.role() == NodeId.Role.ZONE) {
      leaderHeardNanos.put(sender.zone(), loop.nanoTime());
    }
  }
}
