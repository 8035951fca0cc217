package io.nereid.runtime.netty;

import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * Tracks the load of a gateway's loops, and selects one for each new connection. Each loop gets
 * only what the earlier ones cannot take, because a busy loop handles many events for each wake-up,
 * with warm caches (journal/gateway-edge.md). Owned by the first loop, which also has work that no
 * other can take.
 */
final class LoopBalancer {
  static final Duration WINDOW = Duration.ofMillis(100);

  /** The weight of a window in the saturation, which so covers about the length of a visit. */
  static final double SMOOTHING = 0.2;

  /** Rarer connections may be few, long and busy, so they are spread over all loops. */
  private static final int MIN_CONNECTIONS_PER_WINDOW = 10;

  /** Its tasks are short, so at this load a loop still delays them by less than a millisecond. */
  private static final double TARGET_UTILIZATION = 0.85;

  /** A higher one would oscillate, since a visit's work follows its accept. */
  private static final double CONTROL_GAIN = 0.25;

  private static final double MIN_SHARE = 0.01;

  private final List<Loop> loops;
  private long windowConnectionCount;
  private boolean isSpreading = true;
  private int nextIndex;
  private volatile double saturation;

  /** Each of {@code busyClocks} returns the nanoseconds for which one loop has been busy. */
  LoopBalancer(List<LongSupplier> busyClocks) {
    this.loops = busyClocks.stream().map(Loop::new).toList();
  }

  /** Returns the index of a loop. It takes one without room only if none has any. */
  int selectLoop(IntPredicate hasRoom) {
    int index = selectPreferredLoop();
    for (int count = 0; count < loops.size() && !hasRoom.test(index); count++) {
      index = (index + 1) % loops.size();
    }
    return index;
  }

  private int selectPreferredLoop() {
    if (++windowConnectionCount <= MIN_CONNECTIONS_PER_WINDOW && isSpreading) {
      nextIndex = (nextIndex + 1) % loops.size();
      return nextIndex;
    }
    int index = 0;
    while (index < loops.size() - 1 && !loops.get(index).tryTakeConnection()) {
      index++;
    }
    return index;
  }

  /** Returns the used share of the loops' capacity, from 0 to 1. Thread-safe. */
  double getSaturation() {
    return saturation;
  }

  /** Returns the share of the last window in which the loop {@code index} was busy. */
  double getUtilization(int index) {
    return loops.get(index).utilization;
  }

  /** Must be called about every {@link #WINDOW}. */
  void endWindow(long windowNanos) {
    loops.forEach(loop -> loop.measureUtilization(windowNanos));
    double mean = loops.stream().mapToDouble(loop -> loop.utilization).sum() / loops.size();
    loops.forEach(loop -> loop.adjustShare(Math.max(TARGET_UTILIZATION, mean)));
    // A first loop that is full without new connections limits all others.
    double firstLoad = loops.getFirst().utilization * (1 - loops.getFirst().share);
    double previous = saturation;
    saturation = previous + SMOOTHING * (Math.max(mean, firstLoad) - previous);
    isSpreading =
        windowConnectionCount * WINDOW.toNanos() < MIN_CONNECTIONS_PER_WINDOW * windowNanos;
    windowConnectionCount = 0;
  }

  private static final class Loop {
    final LongSupplier busyClock;
    long busyNanos;
    double utilization;

    /** Of the connections that the earlier loops have left. */
    double share = 1;

    double credit;

    Loop(LongSupplier busyClock) {
      this.busyClock = busyClock;
      this.busyNanos = busyClock.getAsLong();
    }

    boolean tryTakeConnection() {
      credit += share;
      boolean isTaken = credit >= 1;
      credit -= isTaken ? 1 : 0;
      return isTaken;
    }

    void measureUtilization(long windowNanos) {
      long nanos = busyClock.getAsLong();
      utilization = Math.min(1, (double) (nanos - busyNanos) / windowNanos);
      busyNanos = nanos;
    }

    void adjustShare(double targetUtilization) {
      double error = 1 - utilization / targetUtilization;
      share = Math.clamp(share * (1 + CONTROL_GAIN * error), MIN_SHARE, 1);
    }
  }
}
