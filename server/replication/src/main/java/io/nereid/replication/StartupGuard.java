package io.nereid.replication;

import io.nereid.runtime.net.NodeId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a replica from breaking promises that its disk may have forgotten. A replica cannot tell an
 * old disk from a current one, so this applies after every start; see journal/startup-guard.md.
 *
 * <p>Every term in which the replica voted, and every committed entry that it acknowledged, is also
 * on a peer. So the replies of both peers to its probes are an upper bound of what it promised.
 */
final class StartupGuard {
  private final List<NodeId> peers;
  private final Map<NodeId, Message.ProbeReply> replies = new LinkedHashMap<>();
  private boolean caughtUp;

  StartupGuard(List<NodeId> peers) {
    this.peers = peers;
  }

  /** Replaces an earlier reply, since a peer's uncommitted entries can vanish from every log. */
  void recordReply(NodeId peer, Message.ProbeReply reply) {
    replies.put(peer, reply);
  }

  /** Until this is true, the replica must not take part in Raft at all. */
  boolean hasAllReplies() {
    return replies.size() == peers.size();
  }

  /** Returns the term up to which the replica must never vote again. */
  int getHighestTerm() {
    return replies.values().stream().mapToInt(Message.ProbeReply::term).max().orElse(0);
  }

  /** Returns the lowest version that a peer reported. A peer is probed again when it restarts. */
  int getLowestVersion() {
    return replies.values().stream()
        .mapToInt(Message.ProbeReply::supportedVersion)
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  /** Returns whether the replica may help to elect a log that ends at {@code last}, or its own. */
  boolean isElectable(LogPosition last) {
    return caughtUp
        || (hasAllReplies()
            && replies.values().stream().noneMatch(reply -> last.isBehind(reply.last())));
  }

  /** Ends the restrictions if the {@code durable} log now covers what the peers reported. */
  void tryFinish(LogPosition durable) {
    caughtUp = isElectable(durable);
  }

  boolean isCaughtUp() {
    return caughtUp;
  }
}
