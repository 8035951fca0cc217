package io.nereid.replication;

import io.nereid.runtime.net.NodeId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica from breaking promises that its disk may have forgotten. A replica cannot tell an
 * old disk from a current one, so this applies after every start; see journal/startup-guard.md.
 *
 * <p>Every term in which the replica voted, and every committed entry that it acknowledged, is also
 * on a peer. So the replies of both peers to its probes are an upper bound of what it promised.
 * After a clean shutdown one peer holds the replica's own bound, and the other is not needed.
 */
final class StartupGuard {
  private record Bound(int term, LogPosition last, int version) {}

  private final List<NodeId> peers;
  private final Map<NodeId, Bound> replies = new LinkedHashMap<>();
  private @Nullable Bound ownBound;
  private boolean caughtUp;

  StartupGuard(List<NodeId> peers) {
    this.peers = peers;
  }

  /** Replaces an earlier reply, since a peer's uncommitted entries can vanish from every log. */
  void recordReply(NodeId peer, Message.ProbeReply reply) {
    replies.put(peer, new Bound(reply.term(), reply.last(), reply.supportedVersion()));
    Message.Shutdown shutdown = reply.shutdown();
    if (shutdown != null) {
      ownBound = new Bound(shutdown.term(), shutdown.last(), shutdown.peerVersion());
    }
  }

  /** Until this is true, the replica must not take part in Raft at all. */
  boolean hasBound() {
    return replies.size() == peers.size() || ownBound != null;
  }

  /** Returns the term up to which the replica must never vote again. */
  int getHighestTerm() {
    return streamBounds().mapToInt(Bound::term).max().orElse(0);
  }

  /** Returns the lowest version that a peer reported. A peer is probed again when it restarts. */
  int getLowestVersion() {
    return streamBounds().mapToInt(Bound::version).min().orElse(Integer.MAX_VALUE);
  }

  /** Returns whether the replica may help to elect a log that ends at {@code last}, or its own. */
  boolean isElectable(LogPosition last) {
    return caughtUp || (hasBound() && streamBounds().noneMatch(bound -> last.isBehind(bound.last)));
  }

  /** Ends the restrictions if the {@code durable} log now covers what the peers reported. */
  void tryFinish(LogPosition durable) {
    caughtUp = isElectable(durable);
  }

  boolean isCaughtUp() {
    return caughtUp;
  }

  /** Both replies supersede the replica's own bound, whose last entries may be in no log. */
  private Stream<Bound> streamBounds() {
    return Stream.concat(
        replies.values().stream(),
        Stream.ofNullable(replies.size() == peers.size() ? null : ownBound));
  }
}
