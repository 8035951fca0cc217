package io.nereid.testkit.load;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.InlineLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A view of an event loop on which thousands of clients run, each of which would have a device of
 * its own. It keeps them from delaying each other, and from waking the thread one by one.
 */
public final class SharedLoop extends InlineLoop {
  /** Timers of at least this length are timeouts and checks, which may fire a little late. */
  private static final Duration MIN_COARSE_DELAY = Duration.ofSeconds(1);

  private static final long TICK_NANOS = Duration.ofMillis(50).toNanos();

  private final Map<Long, Set<CoarseTimer>> timersByTick = new HashMap<>();

  // Callers bound the number of their connections, each of which adds a few tasks to these.
  private final Deque<Runnable> backgroundTasks = new ArrayDeque<>();
  private final Deque<Runnable> idleTasks = new ArrayDeque<>();

  private final AtomicLong maxIdleWaitNanos = new AtomicLong();
  private boolean isDraining;

  private static final class CoarseTimer {
    final Runnable task;

    CoarseTimer(Runnable task) {
      this.task = task;
    }
  }

  public SharedLoop(EventLoop loop) {
    super(loop);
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
    if (delay.compareTo(MIN_COARSE_DELAY) < 0) {
      return super.schedule(delay, task);
    }
    long now = nanoTime();
    long tick = Math.ceilDiv(now + delay.toNanos(), TICK_NANOS);
    Set<CoarseTimer> timers =
        timersByTick.computeIfAbsent(
            tick,
            _ -> {
              super.schedule(Duration.ofNanos(tick * TICK_NANOS - now), () -> fireTimers(tick));
              return new LinkedHashSet<>();
            });
    CoarseTimer timer = new CoarseTimer(task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  private void fireTimers(long tick) {
    Set<CoarseTimer> timers = Objects.requireNonNull(timersByTick.remove(tick));
    for (CoarseTimer timer : List.copyOf(timers)) {
      if (timers.remove(timer)) {
        timer.task.run();
      }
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
