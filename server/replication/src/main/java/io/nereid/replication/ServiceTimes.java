package io.nereid.replication;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Detects that this replica's machine is slower than its peers'. The service time is the mean
 * duration of a sync or the mean lateness of a tick, whichever is greater
 * (journal/slow-servers.md).
 */
final class ServiceTimes {
  private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();

  /** A slow window adds one to the score, and any other subtracts one. */
  private static final int SLOW_SCORE = 5;

  private static final int SLOW_FACTOR = 3;
  private static final long SLOW_MARGIN_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MIN_BACKOFF_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofHours(1).toNanos();
  private static final int BACKOFF_FACTOR = 8;

  private final EventLoop loop;
  private final NodeId localNode;
  private final ServerLatency server;
  private final Map<NodeId, Long> nanosByPeer = new HashMap<>();

  private LongSummaryStatistics syncNanos = new LongSummaryStatistics();
  private LongSummaryStatistics latenessNanos = new LongSummaryStatistics();
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private long serviceNanos;
  private int score;

  // A starved machine may look healthy as a follower, so it reports its time as a leader for a
  // while.
  private long lastSlowServiceNanos;
  private long backoffNanos;
  private long backoffEndNanos;

  ServiceTimes(EventLoop loop, NodeId localNode, ServerLatency server) {
    this.localNode = localNode;
    this.server = server;
    this.loop = loop;
    windowStartNanos = loop.nanoTime();
    windowStartCpuNanos = loop.getCpuNanos();
    backoffEndNanos = windowStartNanos;
  }

  void recordSync(long nanos) {
    syncNanos.accept(nanos);
  }

  void recordTick(long lateNanos) {
    latenessNanos.accept(lateNanos);
    if (loop.nanoTime() - windowStartNanos >= WINDOW_NANOS) {
      closeWindow();
    }
  }

  void recordReport(NodeId peer, long nanos) {
    nanosByPeer.put(peer, nanos);
  }

  long getReportedNanos() {
    return Math.max(server.getMaxNanos(), isBackingOff() ? lastSlowServiceNanos : 0);
  }

  /** Returns whether this replica has stayed much slower than {@code peer}. */
  boolean shouldHandOverTo(NodeId peer) {
    return score == SLOW_SCORE
        && isMuchSlower(serviceNanos, nanosByPeer.getOrDefault(peer, serviceNanos));
  }

  boolean isPeerSlow(NodeId peer) {
    long fastestNanos = nanosByPeer.values().stream().reduce(server.getMaxNanos(), Math::min);
    return isMuchSlower(nanosByPeer.getOrDefault(peer, 0L), fastestNanos);
  }

  /** Records a handover for slowness. The backoff grows if the last one ended within an hour. */
  void startBackoff() {
    score = 0;
    if (!isBackingOff()) {
      long priorNanos = loop.nanoTime() - backoffEndNanos < MAX_BACKOFF_NANOS ? backoffNanos : 0;
      backoffNanos = Math.clamp(BACKOFF_FACTOR * priorNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
      backoffEndNanos = loop.nanoTime() + backoffNanos;
    }
  }

  private boolean isBackingOff() {
    return loop.nanoTime() - backoffEndNanos < 0;
  }

  private void closeWindow() {
    long now = loop.nanoTime();
    long cpuNanos = loop.getCpuNanos();
    serviceNanos = (long) Math.max(syncNanos.getAverage(), latenessNanos.getAverage());
    server.recordServiceTime(localNode, serviceNanos);
    // A loop that gets most of a core is slow from its load, which would follow the leadership.
    boolean isBusy = cpuNanos - windowStartCpuNanos > (now - windowStartNanos) / 2;
    boolean isSlow =
        !isBusy
            && nanosByPeer.values().stream().anyMatch(nanos -> isMuchSlower(serviceNanos, nanos));
    score = Math.clamp(score + (isSlow ? 1L : -1L), 0, SLOW_SCORE);
    if (isSlow && !isBackingOff()) {
      lastSlowServiceNanos = serviceNanos;
    }
    syncNanos = new LongSummaryStatistics();
    latenessNanos = new LongSummaryStatistics();
    windowStartNanos = now;
    windowStartCpuNanos = cpuNanos;
  }

  private static boolean isMuchSlower(long nanos, long otherNanos) {
    return nanos > SLOW_FACTOR * otherNanos + SLOW_MARGIN_NANOS;
  }
}
