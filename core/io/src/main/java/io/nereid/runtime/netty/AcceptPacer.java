package io.nereid.runtime.netty;

import java.time.Duration;

/**
 * Limits the rate of a listener's new connections to what the machine's network path carries. Like
 * TCP's window, the limit falls while the path is congested, and otherwise rises until it no longer
 * binds (journal/gateways.md). Times are in nanoseconds. Thread-safe.
 */
public final class AcceptPacer {
  /** How often a busy listener's path must be reported. */
  public static final Duration REPORT_PERIOD = Duration.ofMillis(25);

  /** Connections a second that are accepted whatever the reports say. */
  static final double MIN_RATE = 100;

  private static final double DECREASE_FACTOR = 0.98;

  /** The increase accelerates, so that the limit recovers from a burst within a second. */
  private static final double INCREASE_PER_CLEAR_REPORT = 0.002;

  private static final long RATE_WINDOW_NANOS = Duration.ofMillis(250).toNanos();
  private static final long BURST_NANOS = Duration.ofMillis(20).toNanos();

  private double maxRate = Double.POSITIVE_INFINITY;
  private double measuredRate;
  private double increaseFactor = 1;
  private long windowStartTime;
  private long windowAcceptCount;
  private long nextAcceptTime;

  public AcceptPacer(long now) {
    windowStartTime = now;
    nextAcceptTime = now;
  }

  /** Returns false if the listener is so idle that the next report may come later. */
  public synchronized boolean reportPath(boolean isCongested, long now) {
    if (now - windowStartTime >= RATE_WINDOW_NANOS) {
      measuredRate = windowAcceptCount * 1e9 / (now - windowStartTime);
      windowStartTime = now;
      windowAcceptCount = 0;
    }
    increaseFactor = isCongested ? 1 : increaseFactor + INCREASE_PER_CLEAR_REPORT;
    if (isCongested) {
      maxRate = Math.max(MIN_RATE, DECREASE_FACTOR * Math.min(maxRate, measuredRate));
    } else {
      maxRate = maxRate > 10 * measuredRate ? Double.POSITIVE_INFINITY : increaseFactor * maxRate;
    }
    return measuredRate > MIN_RATE / 2;
  }

  /** Returns the limit in connections a second, or 0 if there is none. */
  public synchronized long getMaxRate() {
    return Double.isInfinite(maxRate) ? 0 : Math.round(maxRate);
  }

  synchronized boolean tryAccept(long now) {
    if (now - nextAcceptTime < 0) {
      return false;
    }
    windowAcceptCount++;
    nextAcceptTime = now + Math.max(nextAcceptTime - now, -BURST_NANOS) + (long) (1e9 / maxRate);
    return true;
  }
}
