package io.nereid.runtime.netty;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Selects the loop for each new connection. It uses as few loops as the load needs, because a busy
 * loop handles many events for each wake-up, with warm caches (journal/gateways.md). Owned by the
 * listener's loop.
 */
final class LoopBalancer<T> {
  static final Duration WINDOW = Duration.ofMillis(100);

  /** Rarer connections may be few, long and busy, so they are spread over all loops. */
  private static final int MIN_CONNECTIONS_PER_WINDOW = 10;

  private static final double TARGET_UTILIZATION = 0.6;

  private final List<T> loops;
  private final Predicate<T> isBacklogged;
  private final LongSupplier clock;
  private final LongSupplier cpuClock;
  private long windowStartTime;
  private long windowStartCpuNanos;
  private long windowConnectionCount;
  private int activeCount;
  private int nextIndex;

  /** {@code cpuClock} returns the CPU time of all {@code loops}. Both clocks count nanoseconds. */
  LoopBalancer(
      List<T> loops, Predicate<T> isBacklogged, LongSupplier clock, LongSupplier cpuClock) {
    this.loops = loops;
    this.isBacklogged = isBacklogged;
    this.clock = clock;
    this.cpuClock = cpuClock;
    this.windowStartTime = clock.getAsLong();
    this.windowStartCpuNanos = cpuClock.getAsLong();
    this.activeCount = loops.size();
  }

  /** Returns a backlogged loop only if all are. */
  T selectLoop() {
    updateActiveCount();
    windowConnectionCount++;
    nextIndex = (nextIndex + 1) % activeCount;
    for (int offset = 0; offset < loops.size(); offset++) {
      T loop = loops.get((nextIndex + offset) % loops.size());
      if (!isBacklogged.test(loop)) {
        return loop;
      }
    }
    return loops.get(nextIndex);
  }

  private void updateActiveCount() {
    long windowNanos = clock.getAsLong() - windowStartTime;
    if (windowNanos < WINDOW.toNanos()) {
      return;
    }
    long cpuNanos = cpuClock.getAsLong();
    double coreCount = (double) (cpuNanos - windowStartCpuNanos) / windowNanos;
    activeCount =
        windowConnectionCount * WINDOW.toNanos() < MIN_CONNECTIONS_PER_WINDOW * windowNanos
            ? loops.size()
            : Math.clamp((long) Math.ceil(coreCount / TARGET_UTILIZATION), 1, loops.size());
    windowStartTime += windowNanos;
    windowStartCpuNanos = cpuNanos;
    windowConnectionCount = 0;
  }
}
