package io.nereid.client.rpc;

import io.nereid.runtime.EventLoop;
import java.time.Duration;

/** An instant on an event loop's monotonic clock, shared by the steps of one operation. */
public record Deadline(EventLoop loop, long nanoTime) {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(3_650);

  public static Deadline after(EventLoop loop, Duration timeout) {
    Duration bounded = timeout.compareTo(MAX_TIMEOUT) < 0 ? timeout : MAX_TIMEOUT;
    return new Deadline(loop, loop.nanoTime() + bounded.toNanos());
  }

  public Duration getRemaining() {
    return Duration.ofNanos(Math.max(0, nanoTime - loop.nanoTime()));
  }

  /** Returns the smaller of {@code limit} and the remaining time. */
  public Duration clamp(Duration limit) {
    Duration remaining = getRemaining();
    return remaining.compareTo(limit) < 0 ? remaining : limit;
  }

  public boolean isExpired() {
    return getRemaining().isZero();
  }
}
