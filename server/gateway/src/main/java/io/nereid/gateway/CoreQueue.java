package io.nereid.gateway;

import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The tasks that the client loops have for the core loop. While they arrive densely, the core polls
 * instead of being woken for each, so that the requests for one leader share a packet
 * (journal/gateways.md). Each open connection has a bounded number of tasks here. Thread-safe.
 */
final class CoreQueue {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** Below this many tasks an interval, polling would add latency and save little. */
  private static final int MIN_TASKS_PER_POLL = 4;

  private static final Duration RATE_WINDOW = Duration.ofMillis(100);

  private final EventLoop coreLoop;

  // Guarded by this.
  private List<Runnable> tasks = new ArrayList<>();
  private boolean isRunScheduled;

  // Owned by the core loop.
  private long windowStartTime;
  private int windowTaskCount;
  private boolean isPolling;

  CoreQueue(EventLoop coreLoop) {
    this.coreLoop = coreLoop;
    this.windowStartTime = coreLoop.nanoTime();
  }

  void post(Runnable task) {
    boolean needsWakeUp;
    synchronized (this) {
      tasks.add(task);
      needsWakeUp = !isRunScheduled;
      isRunScheduled = true;
    }
    if (needsWakeUp) {
      coreLoop.execute(this::runTasks);
    }
  }

  private void runTasks() {
    updateMode();
    List<Runnable> batch;
    synchronized (this) {
      batch = tasks;
      tasks = new ArrayList<>();
      isRunScheduled = isPolling;
    }
    if (isPolling) {
      coreLoop.schedule(POLL_INTERVAL, this::runTasks);
    }
    windowTaskCount += batch.size();
    batch.forEach(Runnable::run);
  }

  private void updateMode() {
    long elapsedNanos = coreLoop.nanoTime() - windowStartTime;
    if (elapsedNanos >= RATE_WINDOW.toNanos()) {
      isPolling = windowTaskCount * POLL_INTERVAL.toNanos() >= MIN_TASKS_PER_POLL * elapsedNanos;
      windowStartTime += elapsedNanos;
      windowTaskCount = 0;
    }
  }
}
