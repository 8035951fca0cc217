package io.nereid.zone.leader;

import io.nereid.runtime.EventLoop;
import java.util.function.LongSupplier;

/**
 * The time that a leader puts in batches: that of {@link BatchLog#getTimeMillis}. Block time never
 * falls, so after a time that was ahead, it keeps advancing at 7/8 speed until the wall clock
 * catches up, and transfers still expire.
 */
final class ZoneClock {
  /** Every payment and read asks for the time, and the median of the clocks takes 0.3 µs. */
  private static final long RESOLUTION_NANOS = 250_000;

  private final EventLoop loop;
  private final LongSupplier wallClock;
  private long anchorMillis;
  private long anchorNanos;
  private long lastMillis;
  private long lastNanos;

  ZoneClock(EventLoop loop, LongSupplier wallClock, long lastBlockTime) {
    this.loop = loop;
    this.wallClock = wallClock;
    anchorMillis = lastBlockTime;
    anchorNanos = loop.nanoTime();
    lastNanos = anchorNanos - RESOLUTION_NANOS;
  }

  long getTime() {
    long nanos = loop.nanoTime();
    if (nanos - lastNanos >= RESOLUTION_NANOS) {
      lastNanos = nanos;
      lastMillis = computeTime(nanos);
    }
    return lastMillis;
  }

  private long computeTime(long nanos) {
    long wallTime = wallClock.getAsLong();
    long slewedTime = anchorMillis + (nanos - anchorNanos) / 8 * 7 / 1_000_000;
    if (wallTime < slewedTime) {
      return slewedTime;
    }
    anchorMillis = wallTime;
    anchorNanos = nanos;
    return wallTime;
  }
}
