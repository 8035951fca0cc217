package io.nereid.zone.leader;

import io.nereid.zone.ZoneLimits;
import java.time.Duration;
import java.util.Arrays;

/**
 * How many payments beyond their recipients' shares one leader may have in flight to one zone. It
 * is unlimited until the latency doubles, and then holds the latency at or below that. See
 * journal/admission.md.
 */
final class DestinationWindow {
  private static final long INTERVAL_NANOS = Duration.ofMillis(125).toNanos();

  /** Longer than {@link #PROBE_PERIOD_MILLIS}. */
  private static final int INTERVAL_COUNT = 40;

  private static final long MIN_TARGET_NANOS = Duration.ofMillis(25).toNanos();

  /** Rounds of retries can be this far apart. */
  private static final long RECOVERY_NANOS = Duration.ofMillis(1_500).toNanos();

  // The senders' own payments raise the latency that they measure. So all of them close their
  // windows at the same time of day, and measure it without that queue.
  private static final long PROBE_PERIOD_MILLIS = 4_000;
  private static final long PROBE_MILLIS = 250;

  /**
   * Waits that last this long are an overload, which is probed and held at 1.5 times the lowest
   * latency. After a shorter stall, either would only delay the recovery.
   */
  private static final long MIN_OVERLOAD_NANOS = Duration.ofSeconds(1).toNanos();

  /** Each sender's share adds to the latency too. The rest of it still lets the window grow. */
  private static final int OVERLOAD_DEDUCTION = ZoneLimits.RECIPIENT_SHARE * 3 / 4;

  private final DelayLimit limit;

  /** The mean latencies of the last intervals that had a payment. */
  private final long[] meanLatencies = new long[INTERVAL_COUNT];

  private int nextInterval;
  private long intervalStartNanos;
  private long latencySumNanos;
  private int finalCount;
  private long targetNanos = ZoneLimits.MAX_QUEUE_DELAY.toNanos();
  private long congestionEndNanos;

  // The first and the last of the waits that were less than RECOVERY_NANOS apart.
  private long firstWaitNanos;
  private long lastWaitNanos;

  DestinationWindow(long nowNanos) {
    limit = new DelayLimit(nowNanos);
    Arrays.fill(meanLatencies, targetNanos / 2);
    intervalStartNanos = nowNanos;
    congestionEndNanos = nowNanos;
    lastWaitNanos = nowNanos - RECOVERY_NANOS;
    firstWaitNanos = lastWaitNanos;
  }

  void recordFinal(long latencyNanos, long nowNanos) {
    limit.recordCompletions(1, nowNanos);
    latencySumNanos += latencyNanos;
    finalCount++;
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      endInterval(nowNanos);
    }
  }

  void recordCongestion(long nowNanos) {
    congestionEndNanos = nowNanos + RECOVERY_NANOS;
  }

  /** Congestion lasts while payments wait, since the window is what keeps the latency low. */
  void recordWait(long nowNanos) {
    recordCongestion(nowNanos);
    if (nowNanos - lastWaitNanos >= RECOVERY_NANOS) {
      firstWaitNanos = nowNanos;
    }
    lastWaitNanos = nowNanos;
  }

  boolean isCongested(long nowNanos) {
    return congestionEndNanos - nowNanos > 0;
  }

  /** {@code timeMillis} is the time of day. */
  long getSize(long nowNanos, long timeMillis) {
    if (!isCongested(nowNanos)) {
      return Integer.MAX_VALUE;
    }
    if (nowNanos - lastWaitNanos >= RECOVERY_NANOS
        || lastWaitNanos - firstWaitNanos < MIN_OVERLOAD_NANOS) {
      return limit.estimateCompletions(targetNanos);
    }
    if (timeMillis % PROBE_PERIOD_MILLIS < PROBE_MILLIS) {
      return 0;
    }
    long size = limit.estimateCompletions(Math.max(MIN_TARGET_NANOS, targetNanos * 3 / 4));
    return Math.max(0, size - OVERLOAD_DEDUCTION);
  }

  DelayLimit getLimit() {
    return limit;
  }

  private void endInterval(long nowNanos) {
    long meanNanos = latencySumNanos / finalCount;
    meanLatencies[nextInterval] = meanNanos;
    nextInterval = (nextInterval + 1) % INTERVAL_COUNT;
    long baseNanos = meanNanos;
    for (long latencyNanos : meanLatencies) {
      baseNanos = Math.min(baseNanos, latencyNanos);
    }
    targetNanos = Math.max(MIN_TARGET_NANOS, 2 * baseNanos);
    if (meanNanos > targetNanos) {
      recordCongestion(nowNanos);
    }
    intervalStartNanos = nowNanos;
    latencySumNanos = 0;
    finalCount = 0;
  }
}
