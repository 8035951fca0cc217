package io.nereid.zone.leader;

import io.nereid.runtime.EventLoop;

/**
 * The time that a leader puts in batches. Block time never falls, so after a leader whose clock was
 * ahead, it keeps advancing at 7/8 speed until the wall clock catches up, and transfers still
 * expire.
 */
final class ZoneClock {
  private final EventLoop loop;
  private long anchorMillis;
  private long anchorNanos;

  ZoneClock(EventLoop loop, long lastBlockTime) {
    this.loop = loop;
    anchorMillis = lastBlockTime;
    anchorNanos = loop.nanoTime();
  }

  long getTime() {
    long nanos = loop.nanoTime();
    long wallTime = loop.currentTimeMillis();
    long slewedTime = anchorMillis + (nanos - anchorNanos) / 8 * 7 / 1_000_000;
    if (wallTime < slewedTime) {
      return slewedTime;
    }
    anchorMillis = wallTime;
    anchorNanos = nanos;
    return wallTime;
  }
}
