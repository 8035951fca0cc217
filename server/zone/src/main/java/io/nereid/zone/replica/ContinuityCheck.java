package io.nereid.zone.replica;

import io.nereid.protocol.core.Hash;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import io.nereid.zone.ZoneLimits;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Proves without the watchtowers that a zone's log was not rolled back. A replica is continuous
 * once it has caught up and has then executed a batch of the zone: that batch's leader had passed
 * the {@link SigningGuard}, and a running process forgets nothing. While two replicas are
 * continuous, at most one disk was lost, which Raft's start-up guard tolerates. So they also pass
 * their continuity on to the third. Owned by the event loop; see journal/watchtowers.md.
 */
final class ContinuityCheck {
  static final Topic<Request> REQUESTS = Topic.of(11, Request.class);

  /** Echoes the nonce of a {@link Request}. */
  static final Topic<Long> CONFIRMATIONS = Topic.of(12, Long.class);

  private static final int QUORUM = 2;

  /** Asks whether the receiver is continuous, and its state has {@code digest}. */
  record Request(long nonce, Hash digest) {}

  private final Network network;
  private final Set<NodeId> confirmedReplicas = new HashSet<>();
  private final Predicate<Hash> isContinuousAt;
  private long nonce;
  private Runnable onConfirmed = () -> {};

  /** {@code isContinuousAt} tests whether this replica is continuous and has that state digest. */
  ContinuityCheck(Network network, Predicate<Hash> isContinuousAt) {
    this.network = network;
    this.isContinuousAt = isContinuousAt;
    int zone = network.getLocalNode().zone();
    network.subscribe(
        REQUESTS,
        (sender, request) -> {
          if (sender.isReplicaOf(zone) && isContinuousAt.test(request.digest)) {
            network.send(sender, CONFIRMATIONS, request.nonce);
          }
        });
    network.subscribe(
        CONFIRMATIONS,
        (sender, echo) -> {
          if (sender.isReplicaOf(zone) && echo == nonce) {
            addConfirmation(sender);
          }
        });
  }

  /**
   * Runs {@code callback} once two continuous replicas have the state {@code digest}, unless {@code
   * scope} is cancelled first. The first request waits, so that working watchtowers answer earlier.
   */
  void start(ScopedLoop scope, Hash digest, Runnable callback) {
    nonce = scope.getRandom().nextLong(1, Long.MAX_VALUE);
    confirmedReplicas.clear();
    onConfirmed = () -> scope.execute(callback);
    scope.scheduleRepeating(ZoneLimits.CONTINUITY_REQUEST_PERIOD, () -> sendRequests(digest));
  }

  private void sendRequests(Hash digest) {
    NodeId localNode = network.getLocalNode();
    for (NodeId replica : NodeId.listReplicas(localNode.zone())) {
      if (!replica.equals(localNode)) {
        network.send(replica, REQUESTS, new Request(nonce, digest));
      } else if (isContinuousAt.test(digest)) {
        addConfirmation(localNode);
      }
    }
  }

  private void addConfirmation(NodeId replica) {
    if (confirmedReplicas.add(replica) && confirmedReplicas.size() == QUORUM) {
      onConfirmed.run();
    }
  }
}
