package io.nereid.peer.watchtower;

import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Decides how long a download of blocks waits before it asks a second watchtower. If the first one
 * still answers first, the receiver's link is the limit, and further copies only fill it
 * (journal/peer-routes.md). Owned by the event loop.
 */
final class DownloadDelay {
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(8).toNanos();

  /** The time of a smaller answer says nothing about the link's bandwidth. */
  private static final int MIN_SAMPLE_BYTES = 64 << 10;

  private static final int MAX_DOWNLOADS = 16;

  private static final class Download {
    final NodeId firstWatchtower;
    final long startNanos;
    int attemptCount;

    /** Until the first watchtower's answer, or -1. */
    long elapsedNanos = -1;

    Download(NodeId firstWatchtower, long startNanos) {
      this.firstWatchtower = firstWatchtower;
      this.startNanos = startNanos;
    }
  }

  /** A download stays after its call's deadline, since a late answer is a sample too. */
  private final SequencedMap<Long, Download> downloads = new LinkedHashMap<>();

  private long delayNanos;

  /** Returns twice the duration of the last download, or zero if a failover has shortened it. */
  Duration getDelay() {
    return Duration.ofNanos(delayNanos);
  }

  void recordAttempt(long requestId, NodeId watchtower, long nowNanos) {
    downloads.computeIfAbsent(requestId, _ -> new Download(watchtower, nowNanos)).attemptCount++;
    if (downloads.size() > MAX_DOWNLOADS) {
      downloads.pollFirstEntry();
    }
  }

  void recordAnswer(long requestId, NodeId sender, int byteCount, long nowNanos) {
    Download download = downloads.get(requestId);
    if (download == null || byteCount < MIN_SAMPLE_BYTES) {
      return;
    }
    if (download.elapsedNanos < 0 && sender.equals(download.firstWatchtower)) {
      download.elapsedNanos = nowNanos - download.startNanos;
      // The first attempt may have been lost in a partition. Only a second copy shows that it was
      // not.
      if (download.attemptCount > 1) {
        return;
      }
    }
    downloads.remove(requestId);
    delayNanos = Math.clamp(2 * download.elapsedNanos, 0, MAX_DELAY_NANOS);
  }
}
