package io.nereid.zone.leader;

import java.time.Duration;

/**
 * Spaces batches by what a batch costs. An idle zone starts one at once. On a loaded machine
 * batches take longer, so they become fewer and larger, and their fixed cost is shared by more
 * payments.
 */
final class Pacer {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(60).toNanos();

  private long averageBatchNanos;
  private long lastStartNanos;

  Pacer(long now) {
    lastStartNanos = now - MAX_INTERVAL_NANOS;
  }

  /** Returns how long the next batch must wait; zero or less means that it may start. */
  long getDelayNanos(long now) {
    return lastStartNanos
        + Math.clamp(averageBatchNanos * 3 / 2, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS)
        - now;
  }

  void onStarted(long now) {
    lastStartNanos = now;
  }

  /** Records the time from a batch's proposal to its release. */
  void onReleased(long elapsedNanos) {
    averageBatchNanos += (Math.min(elapsedNanos, MAX_INTERVAL_NANOS) - averageBatchNanos) / 16;
  }
}
