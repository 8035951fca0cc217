package io.nereid.runtime.netty;

import java.time.Duration;

/**
 * Estimates the utilization of the loops at which a queue forms outside them: for a core, on the
 * network path or at every leader. It follows the queue's delay with a proportional and a
 * derivative term. The latter damps the half second between a visit's admission and its payment,
 * and undoes a stall's effect once the stall ends (journal/gateway-overload.md).
 */
final class UtilizationCeiling {
  /** A standing queue of this delay keeps the bottleneck busy. */
  private static final Duration TARGET_DELAY = Duration.ofMillis(15);

  /** A longer delay is more likely a stall than a greater overload. */
  private static final Duration MAX_DELAY = Duration.ofMillis(100);

  // The share by which a delay of one window lowers the ceiling: once, and in each window.
  private static final double DERIVATIVE_GAIN = 0.15;
  private static final double PROPORTIONAL_GAIN = 0.01;

  /** After so many windows without a queue, each further one speeds up the rise. */
  private static final int CALM_WINDOW_COUNT = 10;

  private static final double ACCELERATION = 0.001;

  /** Loops that are nearly idle have not caused a queue, so refusing clients would not end it. */
  private static final double MIN_CEILING = 0.25;

  private double ceiling = 1;
  private long previousDelayNanos;
  private int calmWindowCount;

  /**
   * Returns the ceiling, from {@link #MIN_CEILING} to 1. Must be called for each {@link
   * LoopBalancer#WINDOW}, with its least delay and the smoothed utilization.
   */
  double endWindow(Duration queueDelay, double utilization) {
    long delayNanos = Math.min(queueDelay.toNanos(), MAX_DELAY.toNanos());
    long excessNanos = delayNanos - TARGET_DELAY.toNanos();
    if (excessNanos > 0 && previousDelayNanos > TARGET_DELAY.toNanos()) {
      ceiling = Math.min(ceiling, utilization / EdgeServer.API_SATURATION);
    }
    calmWindowCount = excessNanos > 0 || ceiling >= 1 ? 0 : calmWindowCount + 1;
    double decrease =
        (DERIVATIVE_GAIN * (delayNanos - previousDelayNanos) + PROPORTIONAL_GAIN * excessNanos)
            / LoopBalancer.WINDOW.toNanos();
    double increase = ACCELERATION * Math.max(0, calmWindowCount - CALM_WINDOW_COUNT);
    ceiling = Math.clamp(ceiling * Math.exp(increase - decrease), MIN_CEILING, 1);
    previousDelayNanos = delayNanos;
    return ceiling;
  }
}
