package io.nereid.peer.watchtower;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** Retry delays that double up to a maximum, each drawn from the upper half of its range. */
public final class Backoff {
  private final RandomGenerator random;
  private final long initialNanos;
  private final long maxNanos;
  private long nextNanos;

  public Backoff(RandomGenerator random, Duration initialDelay, Duration maxDelay) {
    this.random = random;
    this.initialNanos = initialDelay.toNanos();
    this.maxNanos = maxDelay.toNanos();
    this.nextNanos = initialNanos;
  }

  public Duration takeDelay() {
    long nanos = random.nextLong(nextNanos / 2, nextNanos + 1);
    nextNanos = Math.min(2 * nextNanos, maxNanos);
    return Duration.ofNanos(nanos);
  }

  public void reset() {
    nextNanos = initialNanos;
  }
}
