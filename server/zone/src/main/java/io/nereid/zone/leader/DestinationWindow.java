package io.nereid.zone.leader;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The limits on one leader's payments to a zone that credits them more slowly than they are
 * offered. Each is what the zone credits in a fixed time, so it bounds the wait whatever the zone's
 * capacity. See journal/fairness.md. Owned by the event loop.
 */
final class DestinationWindow {
  static final Duration INTERVAL = Duration.ofMillis(250);

  /** A round of retries can be this many intervals after the last one. */
  private static final int RECOVERY_INTERVAL_COUNT = 6;

  private static final long MIN_TARGET_LATENCY_NANOS = Duration.ofMillis(25).toNanos();

  /** What all senders together add to their windows, so that a small window grows. */
  private static final int TOTAL_HEADROOM = 128;

  /** With 48 senders, one merchant gets 5,000 payments a second even at a latency of 300 ms. */
  private static final int MIN_HEADROOM = 32;

  private static final int MIN_WAITING_LIMIT = 256;
  private static final int MIN_IN_FLIGHT_HEADROOMS = 24;

  private static final int TYPICAL_INTERVAL_COUNT = 40;

  private final int headroom;

  /** The mean latencies of the last intervals without congestion, oldest first. */
  private final Deque<Long> uncongestedLatencies = new ArrayDeque<>();

  private long typicalLatencyNanos;
  private long latencySumNanos;
  private long finalCount;
  private long priorFinalCount;
  private long baseLatencyNanos = INTERVAL.toNanos();
  private boolean hasFastPayment;
  private int slowIntervalCount;
  private int congestedIntervalsLeft;

  DestinationWindow(int zoneCount) {
    headroom = Math.max(MIN_HEADROOM, TOTAL_HEADROOM / zoneCount);
  }

  /** One slow interval can be the end of a failover, so congestion needs two. */
  void startInterval() {
    if (hasFastPayment && !isCongested()) {
      recordUncongestedLatency(latencySumNanos / finalCount);
    }
    latencySumNanos = 0;
    slowIntervalCount = finalCount > 0 && !hasFastPayment ? slowIntervalCount + 1 : 0;
    congestedIntervalsLeft =
        slowIntervalCount >= 2 ? RECOVERY_INTERVAL_COUNT : Math.max(0, congestedIntervalsLeft - 1);
    hasFastPayment = false;
    priorFinalCount = finalCount;
    finalCount = 0;
  }

  void recordFinal(long latencyNanos) {
    finalCount++;
    latencySumNanos += latencyNanos;
    baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
    hasFastPayment |= latencyNanos <= 4 * getTargetLatencyNanos();
  }

  /** Congestion lasts while the limits bind, since they are what keeps the latency low. */
  void recordCongestion() {
    congestedIntervalsLeft = RECOVERY_INTERVAL_COUNT;
  }

  boolean isCongested() {
    return congestedIntervalsLeft > 0;
  }

  /** Returns how many payments to hot recipients may be in flight. */
  long getHotLimit() {
    return isCongested()
        ? headroom + getFinalCount() * getWindowNanos() / INTERVAL.toNanos()
        : Long.MAX_VALUE;
  }

  /** Returns how many payments may wait for {@link #getHotLimit}. */
  long getWaitingLimit() {
    return Math.max(MIN_WAITING_LIMIT, 3 * getFinalCount());
  }

  /** Returns how many payments to any recipients may be on a congested link. */
  long getLinkLimit() {
    return Math.max((long) MIN_IN_FLIGHT_HEADROOMS * headroom, 3 * getFinalCount());
  }

  /** The lower quartile, since a surge can raise the latency for seconds before it congests. */
  private void recordUncongestedLatency(long latencyNanos) {
    uncongestedLatencies.add(latencyNanos);
    if (uncongestedLatencies.size() > TYPICAL_INTERVAL_COUNT) {
      uncongestedLatencies.remove();
    }
    typicalLatencyNanos =
        uncongestedLatencies.stream().sorted().toList().get((uncongestedLatencies.size() - 1) / 4);
  }

  /**
   * A window below the latency that payments have without any limit would shrink to its headroom,
   * and the payments that it holds back would renew the congestion for ever.
   */
  private long getWindowNanos() {
    return Math.max(getTargetLatencyNanos(), typicalLatencyNanos * 3 / 2);
  }

  private long getTargetLatencyNanos() {
    return Math.max(MIN_TARGET_LATENCY_NANOS, 2 * baseLatencyNanos);
  }

  private long getFinalCount() {
    return Math.max(finalCount, priorFinalCount);
  }
}
