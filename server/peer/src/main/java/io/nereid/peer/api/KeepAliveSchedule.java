package io.nereid.peer.api;

import java.util.concurrent.TimeUnit;

/**
 * When a stream's next write is due. The interval is a few of the gaps between its records, so a
 * busy merchant soon notices a silent gateway, and rarely needs a keep-alive. All times are a
 * loop's {@code nanoTime}.
 */
final class KeepAliveSchedule {
  /** With Poisson arrivals, under 2% of the gaps are longer. */
  private static final int GAPS_PER_INTERVAL = 4;

  private static final int SMOOTHING_DIVISOR = 8;
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final long minIntervalNanos;
  private final long maxIntervalNanos;
  private long meanGapNanos;
  private long recordTime;

  /** Of the last write which showed that no record is missing. */
  private long confirmationTime;

  private long dueTime;

  /** Unless {@code isAdaptive}, every interval is {@code maxIntervalNanos}. */
  KeepAliveSchedule(long now, long maxIntervalNanos, boolean isAdaptive) {
    this.minIntervalNanos = isAdaptive ? SECOND_NANOS : maxIntervalNanos;
    this.maxIntervalNanos = maxIntervalNanos;
    this.meanGapNanos = maxIntervalNanos;
    this.recordTime = now;
    this.confirmationTime = now;
    this.dueTime = now + maxIntervalNanos;
  }

  long getDueTime() {
    return dueTime;
  }

  /** Returns the interval that the last call began, rounded up. */
  int getIntervalSeconds(long now) {
    return (int) Math.ceilDiv(dueTime - now, SECOND_NANOS);
  }

  void recordRecords(long now) {
    meanGapNanos +=
        (Math.min(now - recordTime, maxIntervalNanos) - meanGapNanos) / SMOOTHING_DIVISOR;
    recordTime = now;
    recordKeepAlive(now);
  }

  void recordKeepAlive(long now) {
    long gapNanos = Math.max(meanGapNanos, Math.min(now - recordTime, maxIntervalNanos));
    long roundedNanos = Math.ceilDiv(GAPS_PER_INTERVAL * gapNanos, SECOND_NANOS) * SECOND_NANOS;
    confirmationTime = now;
    dueTime = now + Math.clamp(roundedNanos, minIntervalNanos, maxIntervalNanos);
  }

  /**
   * Extends a short interval to the longest, unless that has passed. A client then waits out its
   * zone's outage as long as an idle one does, instead of trying every gateway.
   */
  boolean tryExtendInterval(long now) {
    dueTime = confirmationTime + maxIntervalNanos;
    return dueTime - now > 0;
  }
}
