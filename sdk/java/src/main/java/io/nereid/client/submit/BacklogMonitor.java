package io.nereid.client.submit;

import java.time.Duration;

/**
 * Decides whether an overloaded zone's unfinished transfers would take too long to drain. Owned by
 * the event loop, except for {@link #isBacklogged}. See journal/overload.md.
 */
final class BacklogMonitor {
  /** The backlog may hold what the zone finishes in this many seconds. */
  private static final int MAX_BACKLOG_SECONDS = 3;

  /** What a congested zone admits however slow it is. */
  private static final int MIN_BACKLOG_LIMIT = 1_024;

  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  /** An overloaded zone holds a rejection back for up to a second. */
  private static final long OVERLOAD_TIMEOUT_NANOS = 3 * SECOND_NANOS;

  private long intervalStartNanos;
  private long overloadEndNanos;
  private long finishedCount;
  private long finishedPerSecond;
  private volatile boolean isBacklogged;

  BacklogMonitor(long nowNanos) {
    intervalStartNanos = nowNanos;
    overloadEndNanos = nowNanos;
  }

  boolean isBacklogged() {
    return isBacklogged;
  }

  void countFinished() {
    finishedCount++;
  }

  void recordOverload(long nowNanos) {
    overloadEndNanos = nowNanos + OVERLOAD_TIMEOUT_NANOS;
  }

  void update(long nowNanos, int unfinishedCount) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= SECOND_NANOS) {
      // The average keeps a short failover from shrinking the limit to its minimum.
      finishedPerSecond = (finishedPerSecond + finishedCount * SECOND_NANOS / elapsedNanos) / 2;
      finishedCount = 0;
      intervalStartNanos = nowNanos;
    }
    isBacklogged =
        overloadEndNanos - nowNanos > 0
            && unfinishedCount
                > Math.max(MIN_BACKLOG_LIMIT, MAX_BACKLOG_SECONDS * finishedPerSecond);
  }
}
