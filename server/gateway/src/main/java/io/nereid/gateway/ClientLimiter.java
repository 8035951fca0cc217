package io.nereid.gateway;

import io.nereid.runtime.EventLoop;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Limits each client address to a rate of requests, with one second of burst. Addresses share a
 * fixed table by a secret hash, so its memory is bounded and nobody can aim at another's slot.
 * Thread-safe.
 */
final class ClientLimiter {
  private static final int SLOT_BITS = 18;
  private static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop clock;
  private final long startTime;
  private final long nanosPerRequest;
  private final long multiplier;

  /** By slot, the time at which its requests so far are paid for. */
  private final AtomicLongArray dueTimes = new AtomicLongArray(1 << SLOT_BITS);

  ClientLimiter(EventLoop loop, int requestsPerSecond) {
    this.clock = loop;
    this.startTime = loop.nanoTime();
    this.nanosPerRequest = BURST_NANOS / requestsPerSecond;
    this.multiplier = loop.getRandom().nextLong() | 1;
  }

  /** Returns false if {@code client} is above its rate. An IPv6 client is its /64 network. */
  boolean tryAcquire(InetAddress client) {
    ByteBuffer address = ByteBuffer.wrap(client.getAddress());
    long key = address.remaining() == Integer.BYTES ? address.getInt() : address.getLong();
    int slot = (int) ((key * multiplier) >>> (Long.SIZE - SLOT_BITS));
    long now = clock.nanoTime() - startTime;
    long previous =
        dueTimes.getAndUpdate(
            slot, due -> due - now >= BURST_NANOS ? due : Math.max(due, now) + nanosPerRequest);
    return previous - now < BURST_NANOS;
  }
}
