package io.nereid.replication;

import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends one follower the log of one term's leader.
 *
 * <p>While streaming, it sends each entry at once, up to a window. A lost message shows as the
 * rejection of the next message or heartbeat. It then sends only heartbeats until one is accepted,
 * from the index that the follower suggests, or offers a snapshot if that index is deleted.
 */
final class Replicator {
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_BATCH_ENTRIES = 128;
  private static final int WINDOW_BYTES = 4 * MAX_BATCH_BYTES;
  private static final int WINDOW_ENTRIES = 4 * MAX_BATCH_ENTRIES;
  private static final int CHUNK_REPLY_BYTES = 2 << 20;

  /** Long enough for a follower to load a large snapshot, during which it does not respond. */
  private static final int RETENTION_TIMEOUT_TICKS = 200;

  private static final int UNRESPONSIVE_TICKS = LeaderTimeout.MIN_TICKS / 2;
  private static final int READY_TIMEOUT_TICKS = 60;

  /** A stable follower has synced each entry within this many ticks, or twice as many. */
  private static final int LAG_CHECK_TICKS = 10;

  private final NodeId follower;
  private final int term;
  private final LogStore store;
  private final PeerSessions sessions;
  private long matchIndex;
  private long sentIndex;
  private long windowStartIndex;
  private boolean streaming = true;
  private boolean reading;
  private boolean sentSinceTick;
  private boolean stopped;
  private boolean isApplyLagging;
  private int silentTickCount;
  private int stableTickCount;
  private int readiness;
  private int remainingReadyTicks;
  private long indexAtLastCheck;
  private @Nullable SnapshotFile offeredSnapshot;

  /** Starts with the first entry of the term, which is the last of the log. */
  Replicator(NodeId follower, LogStore store, PeerSessions sessions) {
    this.follower = follower;
    this.term = store.getTerm();
    this.store = store;
    this.sessions = sessions;
    this.sentIndex = store.getLastIndex() - 1;
    this.windowStartIndex = sentIndex;
  }

  NodeId getFollower() {
    return follower;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  /** Returns whether the follower has responded within the last few heartbeats. */
  boolean isResponsive() {
    return silentTickCount < UNRESPONSIVE_TICKS;
  }

  void markUnresponsive() {
    silentTickCount = Math.max(silentTickCount, UNRESPONSIVE_TICKS);
  }

  int getSilentTickCount() {
    return silentTickCount;
  }

  /**
   * Returns for how many ticks the follower has been ready and responsive, with a disk that keeps
   * up.
   */
  int getStableTickCount() {
    return stableTickCount;
  }

  void onReadyToLead(int newReadiness) {
    if (newReadiness > readiness) {
      resetStableTicks();
    }
    readiness = newReadiness;
    remainingReadyTicks = READY_TIMEOUT_TICKS;
  }

  boolean isReady(int minReadiness) {
    return readiness >= minReadiness
        && remainingReadyTicks > READY_TIMEOUT_TICKS / 2
        && !isApplyLagging;
  }

  /** A follower acknowledges what it has synced, but can lead only once it has applied that. */
  void setApplyLagging(boolean isLagging) {
    isApplyLagging = isLagging;
  }

  void resetStableTicks() {
    stableTickCount = 0;
    indexAtLastCheck = 0;
  }

  /** Returns the snapshot that the follower may be downloading, which must not be deleted. */
  @Nullable SnapshotFile getOfferedSnapshot() {
    return offeredSnapshot;
  }

  /** Returns the index after which the log should be retained for this follower. */
  long getRequiredIndex() {
    if (silentTickCount >= RETENTION_TIMEOUT_TICKS) {
      return Long.MAX_VALUE;
    }
    return offeredSnapshot != null ? offeredSnapshot.last().index() : windowStartIndex;
  }

  void tick() {
    if (++silentTickCount >= RETENTION_TIMEOUT_TICKS) {
      offeredSnapshot = null;
    }
    if (!sentSinceTick) {
      sendHeartbeat();
    }
    sentSinceTick = false;
    countStableTick();
  }

  private void countStableTick() {
    boolean isCheckDue = ++stableTickCount % LAG_CHECK_TICKS == 0;
    remainingReadyTicks = Math.max(0, remainingReadyTicks - 1);
    if (remainingReadyTicks == 0
        || !streaming
        || isApplyLagging
        || !isResponsive()
        || (isCheckDue && matchIndex < indexAtLastCheck)) {
      resetStableTicks();
    } else if (isCheckDue) {
      indexAtLastCheck = store.getLastIndex();
    }
  }

  void sendEntries() {
    while (streaming && !reading && sentIndex < store.getLastIndex() && hasWindowSpace()) {
      LogPosition previous = store.getPosition(sentIndex);
      long lastIndex = sentIndex + 1;
      while (lastIndex < Math.min(store.getLastIndex(), sentIndex + MAX_BATCH_ENTRIES)
          && store.countBytes(sentIndex, lastIndex + 1) <= MAX_BATCH_BYTES) {
        lastIndex++;
      }
      reading = true;
      store.readEntries(sentIndex + 1, lastIndex, entries -> sendBatch(previous, entries));
    }
  }

  private boolean hasWindowSpace() {
    long baseIndex = store.getBaseIndex();
    return sentIndex >= baseIndex
        && sentIndex - windowStartIndex < WINDOW_ENTRIES
        && store.countBytes(Math.max(windowStartIndex, baseIndex), sentIndex) < WINDOW_BYTES;
  }

  private void sendBatch(LogPosition previous, @Nullable List<Message.Entry> entries) {
    reading = false;
    if (entries != null && !stopped && streaming && sentIndex == previous.index()) {
      sentIndex += entries.size();
      sentSinceTick = true;
      sessions.send(follower, new Message.Append(term, previous, store.getCommitIndex(), entries));
    }
  }

  private void sendHeartbeat() {
    if (sentIndex >= store.getBaseIndex()) {
      LogPosition previous = store.getPosition(sentIndex);
      sessions.send(
          follower, new Message.Append(term, previous, store.getCommitIndex(), List.of()));
      return;
    }
    streaming = false;
    if (offeredSnapshot == null) {
      offeredSnapshot = Objects.requireNonNull(store.getSnapshot());
    }
    sessions.send(follower, toOffer(offeredSnapshot));
  }

  void onAck(long index) {
    silentTickCount = 0;
    matchIndex = Math.max(matchIndex, index);
    windowStartIndex = Math.max(windowStartIndex, matchIndex);
    sentIndex = Math.max(sentIndex, matchIndex);
    streaming |= matchIndex == sentIndex && sentIndex >= store.getBaseIndex();
    if (streaming || (offeredSnapshot != null && matchIndex >= offeredSnapshot.last().index())) {
      offeredSnapshot = null;
    }
  }

  void onReject(Message.Reject reject) {
    silentTickCount = 0;
    long index = Math.max(matchIndex, reject.hintIndex());
    if (reject.previousIndex() > matchIndex && index < sentIndex) {
      searchFrom(index);
      sendHeartbeat();
    }
  }

  void onChunkRequest(Message.ChunkRequest request) {
    silentTickCount = 0;
    if (offeredSnapshot == null || reading || !request.offer().equals(toOffer(offeredSnapshot))) {
      return;
    }
    reading = true;
    store.readChunks(
        offeredSnapshot,
        request.offset(),
        CHUNK_REPLY_BYTES,
        chunks -> {
          reading = false;
          if (chunks == null) {
            offeredSnapshot = null;
          } else {
            sessions.send(follower, new Message.ChunkReply(request, chunks));
          }
        });
  }

  /** Forgets what is known about the follower's log, which may have shrunk. */
  void reset() {
    matchIndex = 0;
    offeredSnapshot = null;
    searchFrom(store.getLastIndex());
  }

  void stop() {
    stopped = true;
  }

  private void searchFrom(long index) {
    streaming = false;
    sentIndex = index;
    windowStartIndex = index;
  }

  private Message.SnapshotOffer toOffer(SnapshotFile file) {
    return new Message.SnapshotOffer(term, file);
  }
}
