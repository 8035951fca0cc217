package io.nereid.peer.api;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * Bounds the records that all streams of one zone are fetching or encoding. Without it, a few
 * hundred streams that catch up at once fill the workers and the watchtowers, which payments also
 * need. Streams wait in order. Owned by the event loop.
 */
public final class StreamBudget {
  static final int MAX_RECORDS = 2_048;

  private record Waiter(int recordCount, Runnable task) {}

  private final Executor loop;

  /** A stream waits at most once at a time, so the limit on open streams bounds this queue. */
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  private int usedCount;

  StreamBudget(Executor loop) {
    this.loop = loop;
  }

  /** Runs {@code task} once there is room. It must then call {@link #release} exactly once. */
  void acquire(int recordCount, Runnable task) {
    waiters.add(new Waiter(recordCount, task));
    admitWaiters();
  }

  void release(int recordCount) {
    usedCount -= recordCount;
    admitWaiters();
  }

  private void admitWaiters() {
    while (!waiters.isEmpty() && usedCount + waiters.element().recordCount <= MAX_RECORDS) {
      Waiter waiter = waiters.remove();
      usedCount += waiter.recordCount;
      loop.execute(waiter.task);
    }
  }
}
