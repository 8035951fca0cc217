package io.nereid.runtime.netty;

import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a listener accept many connections in one loop iteration. Netty 4.2's epoll transport
 * accepts one, because it takes the new descriptor for the length of a short read. On a busy loop a
 * new client then waits for seconds behind a flood (journal/bugs-found-by-chaos.md).
 */
final class AcceptLimit extends DefaultMaxMessagesRecvByteBufAllocator {
  /** A few milliseconds of work, like the budget of {@link InputScheduler}. */
  static final int MAX_ACCEPTS_PER_ITERATION = 64;

  private final int maxCount;

  AcceptLimit(int maxCount) {
    this.maxCount = maxCount;
  }

  AcceptLimit() {
    this(MAX_ACCEPTS_PER_ITERATION);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      private int acceptedCount;
      private @Nullable ChannelConfig listener;

      @Override
      public void reset(ChannelConfig config) {
        super.reset(config);
        acceptedCount = 0;
        listener = config;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier maybeMoreData) {
        return ++acceptedCount < maxCount && listener != null && listener.isAutoRead();
      }

      @Override
      public int guess() {
        return 0; // A listener reads no bytes.
      }
    };
  }
}
