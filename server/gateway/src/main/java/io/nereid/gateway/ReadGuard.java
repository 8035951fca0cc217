package io.nereid.gateway;

import io.nereid.peer.api.HistoryOperations;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/** Decides which reads of channels this gateway passes on. Thread-safe. */
final class ReadGuard {
  private static final ApiError BUSY =
      ApiError.ofRetryable(
          ErrorCode.OVERLOADED,
          "this gateway is too busy to read history",
          GatewayLimits.RETRY_AFTER_MILLIS);

  private final RateLimiter<Address> limiter;
  private final BooleanSupplier pageAdmission;
  private final LongAdder shedCount = new LongAdder();

  ReadGuard(EventLoop loop, int channelReadsPerSecond, BooleanSupplier pageAdmission) {
    this.limiter = new RateLimiter<>(loop, channelReadsPerSecond, ReadGuard::computeKey);
    this.pageAdmission = pageAdmission;
  }

  /**
   * Throws an {@link ApiException} if a read of {@code channel} is refused. Otherwise returns the
   * reply to use in place of {@code reply}.
   */
  <A> Reply<Bytes> admit(Address channel, A arguments, Reply<Bytes> reply) {
    // A wallet needs its lookups before it can pay.
    if (arguments instanceof HistoryOperations.PageRead page
        && !page.query().isLookup()
        && !pageAdmission.getAsBoolean()) {
      shedCount.increment();
      throw new ApiException(BUSY);
    }
    int rateSlot = limiter.requireWithinRate(channel);
    return reply.continueWith(
        result -> {
          // Only authorized reads count, so that a stranger cannot use up the limit.
          limiter.recordRequest(rateSlot);
          reply.succeed(result);
        });
  }

  long countRateRefusals() {
    return limiter.countRefusals();
  }

  long countShedPages() {
    return shedCount.sum();
  }

  private static long computeKey(Address channel) {
    return ByteBuffer.wrap(channel.key().toBytes()).getLong() + channel.zone();
  }
}
