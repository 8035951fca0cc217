package io.nereid.testkit.load;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.InlineLoop;
import io.nereid.runtime.netty.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A view of an event loop on which thousands of clients run, each of which would have a device of
 * its own. It keeps them from delaying each other, and from waking the thread one by one.
 */
public final class SharedLoop extends InlineLoop {
  /** Timers of at least this length are timeouts and checks, which may fire a little late. */
  private static final Duration MIN_COARSE_DELAY = Duration.ofMillis(100);

  private final NettyEventLoop thread;

  // Callers bound the number of their connections, each of which adds a few tasks to these.
  private final Deque<Runnable> backgroundTasks = new ArrayDeque<>();
  private final Deque<Runnable> idleTasks = new ArrayDeque<>();

  private final AtomicLong maxIdleWaitNanos = new AtomicLong();
  private boolean isDraining;

  public SharedLoop(NettyEventLoop thread) {
    super(thread);
    this.thread = thread;
  }

  /**
   * Runs {@code task} once nothing else is due. The loop polls its sockets and timers between any
   * two such tasks, so other work waits for one of them at most.
   */
  public void executeInBackground(Runnable task) {
    backgroundTasks.add(task);
    startDraining();
  }

  /**
   * Like {@link #executeInBackground}, after all of those. New work then waits for started work.
   */
  void executeWhenIdle(Runnable task) {
    long queueTime = nanoTime();
    idleTasks.add(
        () -> {
          maxIdleWaitNanos.accumulateAndGet(nanoTime() - queueTime, Math::max);
          task.run();
        });
    startDraining();
  }

  /** Returns the longest wait in {@link #executeWhenIdle} since the last call. Thread-safe. */
  long takeMaxIdleWaitNanos() {
    return maxIdleWaitNanos.getAndSet(0);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    return delay.compareTo(MIN_COARSE_DELAY) < 0
        ? thread.schedule(delay, task)
        : thread.scheduleCoarsely(delay, task);
  }

  /**
   * Runs {@code task} at the {@code nanoTime} {@code time}, or inside this call if that has passed.
   */
  void runAt(long time, Runnable task) {
    long delayNanos = time - nanoTime();
    if (delayNanos > 0) {
      thread.schedule(Duration.ofNanos(delayNanos), task);
    } else {
      task.run();
    }
  }

  private void startDraining() {
    if (!isDraining && !(backgroundTasks.isEmpty() && idleTasks.isEmpty())) {
      isDraining = true;
      super.schedule(Duration.ZERO, this::runNextTask);
    }
  }

  private void runNextTask() {
    (backgroundTasks.isEmpty() ? idleTasks : backgroundTasks).remove().run();
    isDraining = false;
    startDraining();
  }
}
