package io.nereid.runtime.netty;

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
    if (++windowConnectionCount <= EdgeLimits.MIN_CONNECTIONS_PER_WINDOW && isSpreading) {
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

  /** Must be called about every {@link EdgeLimits#LOAD_WINDOW}. */
  void endWindow(long windowNanos) {
    loops.forEach(loop -> loop.measureUtilization(windowNanos));
    double mean = loops.stream().mapToDouble(loop -> loop.utilization).sum() / loops.size();
    loops.forEach(loop -> loop.adjustShare(Math.max(EdgeLimits.TARGET_LOOP_UTILIZATION, mean)));
    // A first loop that is full without new connections limits all others.
    double firstLoad = loops.getFirst().utilization * (1 - loops.getFirst().share);
    double previous = saturation;
    saturation = previous + EdgeLimits.LOAD_SMOOTHING * (Math.max(mean, firstLoad) - previous);
    isSpreading =
        windowConnectionCount * EdgeLimits.LOAD_WINDOW.toNanos()
            < EdgeLimits.MIN_CONNECTIONS_PER_WINDOW * windowNanos;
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
      share =
          Math.clamp(
              share * (1 + EdgeLimits.LOOP_CONTROL_GAIN * error), EdgeLimits.MIN_LOOP_SHARE, 1);
    }
  }
}
