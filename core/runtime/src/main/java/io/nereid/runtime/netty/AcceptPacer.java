package io.nereid.runtime.netty;

import java.time.Duration;

/**
 * Limits a listener to the rate of connections at which the loops keep some idle time, so that the
 * admitted ones do not queue. A visit's work follows its accept by about half a second, so a
 * listener that only stopped at a backlog would admit too many in between
 * (journal/gateway-overload.md). Owned by the listener's loop.
 */
final class AcceptPacer {
  private static final long MAX_BURST_NANOS = Duration.ofMillis(20).toNanos();

  /** The limit ends once the saturation has been below the target for so many windows. */
  private static final int CALM_WINDOW_COUNT = 20;

  /** A listener that the limit holds back stays near the target, on either side. */
  private static final double CALM_SHARE_OF_TARGET = 0.9;

  private final double targetSaturation;
  private final double minRate;
  private volatile double acceptRate;
  private long windowAcceptCount;
  private int remainingWindowCount;

  /** The time that one connection takes from the budget, or 0 without a limit. */
  private long intervalNanos;

  private long dueTime;

  /** {@code minRate} connections a second are admitted even if other work fills the loops. */
  AcceptPacer(double targetSaturation, double minRate) {
    this.targetSaturation = targetSaturation;
    this.minRate = minRate;
  }

  void recordAccept(long now) {
    windowAcceptCount++;
    dueTime = (intervalNanos == 0 || dueTime - now < 0 ? now : dueTime) + intervalNanos;
  }

  boolean isAboveRate(long now) {
    return intervalNanos > 0 && dueTime - now > MAX_BURST_NANOS;
  }

  /** Returns the recent connections a second. Thread-safe. */
  double getAcceptRate() {
    return acceptRate;
  }

  boolean isLimiting() {
    return intervalNanos > 0;
  }

  /** {@code saturation} must be smoothed as {@link LoopBalancer} does, like the rate here. */
  void endWindow(long windowNanos, double saturation) {
    double priorRate = acceptRate;
    acceptRate =
        priorRate + LoopBalancer.SMOOTHING * (windowAcceptCount * 1e9 / windowNanos - priorRate);
    windowAcceptCount = 0;
    if (saturation >= (isLimiting() ? CALM_SHARE_OF_TARGET : 1) * targetSaturation) {
      remainingWindowCount = CALM_WINDOW_COUNT;
    } else if (remainingWindowCount > 0) {
      remainingWindowCount--;
    }
    double maxRate = Math.max(minRate, acceptRate * targetSaturation / Math.max(saturation, 0.01));
    intervalNanos = remainingWindowCount == 0 ? 0 : (long) Math.ceil(1e9 / maxRate);
  }
}
