package io.nereid.client.rpc;

import io.nereid.protocol.core.Backports;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Exponential backoff with jitter, so that clients that failed together do not retry together. */
public record Backoff(long initialMillis, long maxMillis) {
  /** Its maximum is short, because it adds to the stall after an election. */
  public static final Backoff DEFAULT = new Backoff(10, 200);

  /** Returns the delay after {@code failureCount} failures; at least {@code retryAfterMillis}. */
  public Duration computeDelay(int failureCount, int retryAfterMillis, RandomGenerator random) {
    long ceiling = Math.min(maxMillis, initialMillis << Backports.clamp(failureCount - 1, 0, 24));
    long minimum = Math.max(ceiling / 2, retryAfterMillis);
    return Duration.ofMillis(minimum + random.nextLong(minimum + 1));
  }
}
