package io.nereid.zone.leader;

import io.nereid.runtime.EventLoop;
import java.util.function.LongSupplier;

/**
 * The time that a leader puts in batches: that of {@link BatchLog#getTimeMillis}. Block time never
 * falls, so after a time that was ahead, it keeps advancing at 7/8 speed until the wall clock
 * catches up, and transfers still expire.
 */
final class ZoneClock {
  private final EventLoop loop;
  private final LongSupplier wallClock;
  private long anchorMillis;
  private long anchorNanos;

  ZoneClock(EventLoop loop, LongSupplier wallClock, long lastBlockTime) {
    this.loop = loop;
    this.wallClock = wallClock;
    anchorMillis = lastBlockTime;
    anchorNanos = loop.nanoTime();
  }

  long getTime() {
    long nanos = loop.nanoTime();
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
