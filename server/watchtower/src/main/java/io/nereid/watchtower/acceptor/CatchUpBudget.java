package io.nereid.watchtower.acceptor;

import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Paces the catch-up of all zones, which take turns. It bounds what each peer is asked for at a
 * time, and the copied blocks that this node holds in its heap. Owned by the acceptor's loop. See
 * journal/catch-up.md.
 */
final class CatchUpBudget {
  interface Requester {
    /** Returns false if the request must wait for its peer's {@link #hasCapacity}. */
    boolean tryRequestBlocks();
  }

  /** Verified blocks, which history has indexed once it has applied {@code feedBytes}. */
  private record Unindexed(long feedBytes, int byteCount) {}

  private final HistoryFeed feed;
  private final SequencedSet<Requester> waiting = new LinkedHashSet<>();
  private final Map<NodeId, Long> requestedBytes = new HashMap<>();
  private final Deque<Unindexed> unindexed = new ArrayDeque<>();

  /** Not the feed's lag, with which the leaders' blocks could starve a catch-up. */
  private long copiedBytes;

  CatchUpBudget(HistoryFeed feed) {
    this.feed = feed;
  }

  /** Returns false if {@code requester} is waiting already. */
  boolean addRequester(Requester requester) {
    return waiting.add(requester);
  }

  void startRequests() {
    long appliedBytes = feed.getAddedBytes() - feed.getLagBytes();
    while (!unindexed.isEmpty() && unindexed.getFirst().feedBytes <= appliedBytes) {
      copiedBytes -= unindexed.removeFirst().byteCount;
    }
    Iterator<Requester> requesters = waiting.iterator();
    while (copiedBytes < WatchtowerLimits.MAX_COPIED_BYTES && requesters.hasNext()) {
      if (requesters.next().tryRequestBlocks()) {
        requesters.remove();
      }
    }
  }

  boolean hasCapacity(NodeId peer) {
    return requestedBytes.getOrDefault(peer, 0L) < WatchtowerLimits.MAX_REQUESTED_BYTES;
  }

  /** A negative {@code byteCount} ends a reservation. */
  void addRequestedBytes(NodeId peer, long byteCount) {
    requestedBytes.merge(peer, byteCount, Long::sum);
  }

  /** {@link #finishVerification} must follow. */
  void addCopiedBlock(int byteCount) {
    copiedBytes += byteCount;
  }

  /** Must follow the block's append, if that is possible now. */
  void finishVerification(int byteCount) {
    unindexed.add(new Unindexed(feed.getAddedBytes(), byteCount));
  }
}
