package io.nereid.runtime;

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

  /** The destination's timers and sockets get a turn after this many. */
  private static final int MAX_TASKS_PER_TURN = 2_048;

  private final EventLoop source;
  private final Executor destination;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();
  private final AtomicBoolean isTurnScheduled = new AtomicBoolean();
  private volatile boolean isDeferring;

  /** Owned by the source loop. */
  private boolean isSignalScheduled;

  public Inbox(EventLoop source, Executor destination) {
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

  /** Runs the waiting tasks now. Must be called on the destination, outside those tasks. */
  public void resume() {
    isDeferring = false;
    runTasks();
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
      destination.execute(
          () -> {
            isTurnScheduled.set(false);
            runTasks();
          });
    }
  }

  private void runTasks() {
    for (int count = 0; count < MAX_TASKS_PER_TURN; count++) {
      Runnable task = tasks.poll();
      if (task == null) {
        return;
      }
      taskCount.decrementAndGet();
      task.run();
    }
    scheduleTurn();
  }
}
