package io.nereid.gateway;

import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Measures how long this gateway's messages queue, whether on its loop, for a core or on its
 * network path. A sample is a payment's round trip without its time in the zone. The least sample
 * of a period shows a standing queue: it ignores a burst, and one slow leader among others
 * (journal/gateway-overload.md). Owned by the core loop.
 */
final class QueueDelayMeter {
  /** A leader's base delay, which is its distance, is the least of one or two such periods. */
  static final Duration BASE_PERIOD = Duration.ofSeconds(30);

  /** The least of fewer samples could be a burst's. */
  static final int MIN_SAMPLE_COUNT = 5;

  private final Map<NodeId, BaseDelay> baseDelays = new HashMap<>();
  private final LongConsumer histogram;
  private long minDelayNanos = Long.MAX_VALUE;
  private int sampleCount;

  /** {@code histogram} receives each round trip, in nanoseconds. */
  QueueDelayMeter(LongConsumer histogram) {
    this.histogram = histogram;
  }

  void recordRoundTrip(NodeId leader, long roundTripNanos, long now) {
    histogram.accept(roundTripNanos);
    BaseDelay base = baseDelays.computeIfAbsent(leader, _ -> new BaseDelay());
    minDelayNanos = Math.min(minDelayNanos, roundTripNanos - base.update(roundTripNanos, now));
    sampleCount++;
  }

  /** Returns the least queueing delay since the last call, or zero without enough samples. */
  Duration takeStandingDelay() {
    long delayNanos = sampleCount < MIN_SAMPLE_COUNT ? 0 : minDelayNanos;
    minDelayNanos = Long.MAX_VALUE;
    sampleCount = 0;
    return Duration.ofNanos(delayNanos);
  }

  private static final class BaseDelay {
    private long period;
    private long currentMinNanos = Long.MAX_VALUE;
    private long previousMinNanos = Long.MAX_VALUE;

    /** Returns the base delay, including the sample {@code roundTripNanos}. */
    long update(long roundTripNanos, long now) {
      long currentPeriod = Math.floorDiv(now, BASE_PERIOD.toNanos());
      if (currentPeriod != period) {
        period = currentPeriod;
        previousMinNanos = currentMinNanos;
        currentMinNanos = Long.MAX_VALUE;
      }
      currentMinNanos = Math.min(currentMinNanos, roundTripNanos);
      return Math.min(currentMinNanos, previousMinNanos);
    }
  }
}
