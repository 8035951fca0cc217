package io.nereid.ledger;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.metrics.HealthChecks;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tells the nodes which copy leads, and lets the copy that hears the most of them take over, unless
 * it fails a health check, as with a damaged block. Every node sends its subscription to each copy.
 * Owned by the event loop.
 */
final class LeaderAnnouncer {
  private final EventLoop loop;
  private final Network network;
  private final HealthChecks checks;
  private final LedgerCopy copy;

  /** The monotonic time of each node's last subscription. */
  private final Map<NodeId, Long> heardNanos = new LinkedHashMap<>();

  LeaderAnnouncer(Environment env, LedgerCopy copy) {
    this.loop = env.loop();
    this.network = env.network();
    this.checks = env.metrics().getHealthChecks();
    this.copy = copy;
  }

  void start() {
    if (copy.hasPeers()) {
      copy.addLeadershipListener(() -> heardNanos.keySet().forEach(this::announceTo));
      loop.scheduleRepeating(LedgerLimits.READINESS_PERIOD, this::reportReadiness);
    }
  }

  void onSubscription(NodeId node) {
    if (copy.hasPeers()) {
      heardNanos.put(node, loop.nanoTime());
      announceTo(node);
    }
  }

  private void announceTo(NodeId node) {
    if (copy.getLeader() != null) {
      network.send(node, LedgerTopics.RESPONSES, new LedgerTopics.Leading());
    }
  }

  private void reportReadiness() {
    long now = loop.nanoTime();
    Duration timeout =
        copy.getLeader() == null
            ? LedgerLimits.FOLLOWER_ROUTE_TIMEOUT
            : LedgerLimits.LEADER_ROUTE_TIMEOUT;
    long heardCount =
        heardNanos.values().stream().filter(it -> now - it <= timeout.toNanos()).count();
    copy.reportReadiness(checks.isDisqualified() ? 0 : 1 + (int) heardCount);
  }
}
