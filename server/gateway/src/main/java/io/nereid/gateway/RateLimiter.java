package io.nereid.gateway;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.EventLoop;
import java.net.InetAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;

/**
 * Limits each subject to a rate of requests, with one second of burst. Subjects share a fixed table
 * by a secret hash, so its memory is bounded and nobody can aim at another's slot. Thread-safe.
 */
final class RateLimiter<T> {

  private final EventLoop clock;
  private final ToLongFunction<T> keyFunction;
  private final long startTime;
  private final int requestsPerSecond;
  private final long multiplier;
  private final LongAdder refusalCount = new LongAdder();

  /** By slot, the time at which its requests so far are paid for. */
  private final AtomicLongArray dueTimes = new AtomicLongArray(1 << GatewayLimits.RATE_SLOT_BITS);

  RateLimiter(EventLoop loop, int requestsPerSecond, ToLongFunction<T> keyFunction) {
    this.clock = loop;
    this.keyFunction = keyFunction;
    this.startTime = loop.nanoTime();
    this.requestsPerSecond = requestsPerSecond;
    this.multiplier = loop.getRandom().nextLong() | 1;
  }

  /** Throws an {@link ApiException} if {@code subject} is above its rate, and returns its slot. */
  int requireWithinRate(T subject) {
    int slot =
        (int)
            ((keyFunction.applyAsLong(subject) * multiplier)
                >>> (Long.SIZE - GatewayLimits.RATE_SLOT_BITS));
    if (dueTimes.get(slot) - (clock.nanoTime() - startTime) >= GatewayLimits.RATE_BURST.toNanos()) {
      refusalCount.increment();
      Object name = subject instanceof InetAddress address ? address.getHostAddress() : subject;
      throw new ApiException(
          ApiError.ofRetryable(
              ErrorCode.OVERLOADED,
              "%s is above its limit of %d requests a second".formatted(name, requestsPerSecond),
              GatewayLimits.RETRY_AFTER_MILLIS));
    }
    return slot;
  }

  void recordRequest(int slot) {
    long now = clock.nanoTime() - startTime;
    dueTimes.updateAndGet(
        slot, due -> Math.max(due, now) + TimeUnit.SECONDS.toNanos(1) / requestsPerSecond);
  }

  long countRefusals() {
    return refusalCount.sum();
  }
}
