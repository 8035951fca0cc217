package io.nereid.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The thread that owns a node's state, and its source of time and randomness.
 *
 * <p>Every callback of every runtime interface runs on this thread, never inside the call that
 * registered it. An exception that escapes a task stops the node. Only {@link #execute} and the two
 * clocks may be called from another thread.
 */
public interface EventLoop extends Executor {
  /** Returns wall-clock time, which may be skewed and may jump. */
  long currentTimeMillis();

  /** Returns monotonic time, for timeouts. */
  long nanoTime();

  /** Returns the CPU time that the loop's thread, which must be the caller, has used; or 0. */
  default long getCpuNanos() {
    return 0;
  }

  /** Returns true while the collector lags, so that work which allocates much should wait. */
  default boolean isHeapAboveTarget() {
    return false;
  }

  /** Returns a generator that is cryptographically strong outside simulation. */
  RandomGenerator getRandom();

  Cancellable schedule(Duration delay, Runnable task);

  /**
   * Runs CPU-bound {@code work} on a worker thread and passes its result to {@code callback}. Calls
   * may complete in any order. The caller bounds the number in flight.
   */
  <T> void compute(Supplier<T> work, Consumer<T> callback);

  /** Like {@link #compute}, for {@code work} that blocks on the {@link Disk}. */
  void runBlocking(Runnable work, Runnable callback);

  /** Returns how many {@link #compute} calls can run in parallel. */
  int getWorkerCount();

  /** Runs {@code task} after every {@code period} until the result is cancelled. */
  default Cancellable scheduleRepeating(Duration period, Runnable task) {
    return new RepeatingTask(this, period, task);
  }
}
