package io.nereid.runtime;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs one event loop's tasks on another, in order, with one wake-up for many. Unlike a {@link
 * Mailbox}, it lets the destination defer the wake-ups until it needs the tasks.
 */
public final class Inbox {
  /** This many tasks wake the destination even while it defers. */
  private static final int MAX_DEFERRED_COUNT = 32;

  // The destination's timers and sockets get a turn after this long.
  private static final long MIN_BUDGET_NANOS = Duration.ofMillis(4).toNanos();
  private static final long MAX_BUDGET_NANOS = Duration.ofMillis(64).toNanos();

  /** Reading the clock costs as much as a short task. */
  private static final int TASKS_PER_CLOCK_READ = 8;

  private final EventLoop source;
  private final EventLoop destination;
  private final Executor executor;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();
  private final AtomicBoolean isTurnScheduled = new AtomicBoolean();
  private volatile boolean isDeferring;

  /** Owned by the source loop. */
  private boolean isSignalScheduled;

  /** {@code executor} wakes {@code destination}, and a simulation can delay it. */
  public Inbox(EventLoop source, EventLoop destination, Executor executor) {
    this.executor = executor;
    this.source = source;
    this.destination = destination;
  }

  /** Must be called on the source loop. The caller bounds {@link #size}. */
  public void post(Runnable task) {
    taskCount.incrementAndGet();
    tasks.add(task);
    if (!isSignalScheduled) {
      isSignalScheduled = true;
      source.execute(this::signal);
    }
  }

  /** Returns the number of tasks that have not started. Thread-safe. */
  public int size() {
    return taskCount.get();
  }

  /** Lets a few tasks wait for {@link #resume}. Must be called on the destination. */
  public void defer() {
    isDeferring = true;
  }

  /**
   * Runs the waiting tasks now, within a budget. Must be called on the destination, outside those
   * tasks.
   */
  public void resume() {
    isDeferring = false;
    runTasks(MIN_BUDGET_NANOS);
  }

  /** Like {@link #resume}, but the tasks run later. */
  public void resumeLater() {
    isDeferring = false;
    scheduleTurn();
  }

  private void signal() {
    isSignalScheduled = false;
    if (size() >= (isDeferring ? MAX_DEFERRED_COUNT : 1)) {
      scheduleTurn();
    }
  }

  private void scheduleTurn() {
    if (isTurnScheduled.compareAndSet(false, true)) {
      executor.execute(() -> runTurn(MIN_BUDGET_NANOS));
    }
  }

  private void runTurn(long budgetNanos) {
    isTurnScheduled.set(false);
    runTasks(budgetNanos);
  }

  private void runTasks(long budgetNanos) {
    long startNanos = destination.nanoTime();
    long nowNanos = startNanos;
    for (int count = 1; nowNanos - startNanos < budgetNanos; count++) {
      Runnable task = tasks.poll();
      if (task == null) {
        return;
      }
      taskCount.decrementAndGet();
      task.run();
      if (count % TASKS_PER_CLOCK_READ == 0) {
        nowNanos = destination.nanoTime();
      }
    }
    // A timer follows the next poll of the sockets. The tasks then get as much time as the rest
    // took.
    long endNanos = nowNanos;
    if (isTurnScheduled.compareAndSet(false, true)) {
      destination.schedule(
          Duration.ZERO,
          () ->
              runTurn(
                  Math.clamp(
                      destination.nanoTime() - endNanos, MIN_BUDGET_NANOS, MAX_BUDGET_NANOS)));
    }
  }
}
