package io.nereid.zone.leader;

import java.time.Duration;

/**
 * Spaces batches. An idle zone starts one at once, and a busy one waits longer. When CPU is scarce,
 * timers fire late, and batches become fewer and larger so that more payments share their fixed
 * cost. Network and disk latency do not slow it, because batches overlap (journal/pacing.md).
 */
final class Pacer {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(3).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(60).toNanos();

  /** A batch can cost a message on every link, so a zone with many spaces its batches further. */
  private static final long INTERVAL_NANOS_PER_LINK = 40_000;

  private static final int INTERVAL_PER_LATENESS = 20;

  /** Waking a virtual CPU on a busy host takes this long, and fewer batches do not help that. */
  private static final long IDLE_LATENESS_NANOS = 1_000_000;

  /** Keeps one long pause from slowing the batches that follow it. */
  private static final long MAX_LATENESS_NANOS = Duration.ofMillis(12).toNanos();

  /** A batch of this size has amortized its fixed cost, and a larger one only adds latency. */
  private static final int FULL_BATCH_SIGNATURES = 280;

  /** A batch also costs a message, a header and a proof on each link, which need amortizing too. */
  private static final int FULL_BATCH_SIGNATURES_PER_LINK = 24;

  /**
   * The interval grows by this for each signature a second. A busy zone thus trades up to 13 ms for
   * fewer batches even when CPU is plentiful (journal/payment-cost.md).
   */
  private static final double INTERVAL_NANOS_PER_RATE = 280;

  private static final double MAX_RATE_INTERVAL_NANOS = 13e6;

  /**
   * Below 100 signatures a second, spacing would merge almost no batches. A leaky bucket measures
   * that rate, because the averages below remember a burst for as long as few batches follow it.
   */
  private static final long BUCKET_NANOS_PER_SIGNATURE = Duration.ofMillis(10).toNanos();

  private static final long IDLE_BUCKET_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_BUCKET_NANOS = Duration.ofSeconds(1).toNanos();

  private final long baseIntervalNanos;
  private final int fullBatchSignatures;
  private double averageIntervalNanos = MAX_INTERVAL_NANOS;
  private double averageSignatureCount;
  private long averageLatenessNanos;
  private long lastStartNanos;
  private long bucketEmptyNanos;

  Pacer(long now, int zoneCount) {
    baseIntervalNanos = MIN_INTERVAL_NANOS + INTERVAL_NANOS_PER_LINK * (zoneCount - 1);
    fullBatchSignatures =
        Math.max(FULL_BATCH_SIGNATURES, FULL_BATCH_SIGNATURES_PER_LINK * (zoneCount - 1));
    lastStartNanos = now - MAX_INTERVAL_NANOS;
    bucketEmptyNanos = now;
  }

  /** Returns how long the next batch must wait; zero or less means that it may start. */
  long getDelayNanos(long now) {
    if (bucketEmptyNanos - now < IDLE_BUCKET_NANOS) {
      return 0;
    }
    double signaturesPerSecond = averageSignatureCount * 1e9 / averageIntervalNanos;
    long rateNanos =
        (long) Math.min(INTERVAL_NANOS_PER_RATE * signaturesPerSecond, MAX_RATE_INTERVAL_NANOS);
    long interval =
        baseIntervalNanos
            + Math.max(
                rateNanos, INTERVAL_PER_LATENESS * (averageLatenessNanos - IDLE_LATENESS_NANOS));
    long fillNanos =
        (long) (fullBatchSignatures * averageIntervalNanos / Math.max(1, averageSignatureCount));
    return lastStartNanos
        + Math.clamp(Math.min(interval, fillNanos), MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS)
        - now;
  }

  /** Records that a batch that was due at {@code dueNanos} starts. */
  void onStarted(long dueNanos, long now, int signatureCount) {
    averageIntervalNanos +=
        (Math.min(now - lastStartNanos, MAX_INTERVAL_NANOS) - averageIntervalNanos) / 16;
    averageSignatureCount += (signatureCount - averageSignatureCount) / 16;
    averageLatenessNanos +=
        (Math.min(now - dueNanos, MAX_LATENESS_NANOS) - averageLatenessNanos) / 16;
    long bucketNanos =
        Math.max(0, bucketEmptyNanos - now)
            + Math.max(1, signatureCount) * BUCKET_NANOS_PER_SIGNATURE;
    bucketEmptyNanos = now + Math.min(bucketNanos, MAX_BUCKET_NANOS);
    lastStartNanos = now;
  }
}
