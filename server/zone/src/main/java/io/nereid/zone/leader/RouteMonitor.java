package io.nereid.zone.leader;

import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Exchanges heartbeats with the replicas of all other groups. Only leaders use those routes, so a
 * follower's broken one would otherwise show only once it leads. Owned by the event loop.
 */
public final class RouteMonitor {
  /** An earlier release drops the topic, and sends none. */
  private static final Topic<Heartbeat> TOPIC = Topic.of(51, Heartbeat.class);

  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final long SILENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private record Heartbeat() {}

  private final EventLoop loop;
  private final Network network;
  private final Topology topology;
  private final List<NodeId> peers;
  private final Map<NodeId, Long> heardNanos = new HashMap<>();

  /** Starts the heartbeats. {@code env} is that of the group's first zone. */
  public RouteMonitor(Environment env, Topology topology) {
    this.loop = env.loop();
    this.network = env.network();
    this.topology = topology;
    this.peers =
        topology.listPeerNames().stream()
            .filter(node -> node.role() == NodeId.Role.ZONE)
            .filter(node -> node.zone() != network.getLocalNode().zone())
            .toList();
    network.subscribe(TOPIC, (sender, _) -> receiveHeartbeat(sender));
    if (!peers.isEmpty()) {
      loop.execute(this::sendHeartbeats);
      loop.scheduleRepeating(PERIOD, this::sendHeartbeats);
    }
  }

  /** Returns the other groups' replicas that sent nothing for 5 s, in each of their zones. */
  public List<NodeId> listSilentReplicas() {
    return peers.stream()
        .filter(this::isSilent)
        .flatMap(
            peer ->
                topology.getGroup(peer.zone()).stream()
                    .map(zone -> NodeId.ofReplica(zone, peer.index())))
        .toList();
  }

  private boolean isSilent(NodeId peer) {
    Long nanos = heardNanos.get(peer);
    return nanos == null || loop.nanoTime() - nanos > SILENCE_NANOS;
  }

  private void sendHeartbeats() {
    peers.forEach(peer -> network.send(peer, TOPIC, new Heartbeat()));
  }

  private void receiveHeartbeat(NodeId sender) {
    heardNanos.put(sender, loop.nanoTime());
  }
}
