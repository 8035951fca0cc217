package io.nereid.runtime;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A view of an event loop whose callbacks all stop at {@link #cancel}, so that the components of a
 * role can be dropped together without each having its own shutdown.
 */
public final class ScopedLoop implements EventLoop, Cancellable {
  private final EventLoop loop;
  private boolean cancelled;

  public ScopedLoop(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void cancel() {
    cancelled = true;
  }

  /** Returns a callback that does nothing once this scope is cancelled. */
  public <T> Consumer<T> bind(Consumer<T> callback) {
    return value -> {
      if (!cancelled) {
        callback.accept(value);
      }
    };
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(bindTask(task));
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, bindTask(task));
  }

  @Override
  public <T> void compute(Supplier<T> work, Consumer<T> callback) {
    loop.compute(work, bind(callback));
  }

  @Override
  public void runBlocking(Runnable work, Runnable callback) {
    loop.runBlocking(work, bindTask(callback));
  }

  @Override
  public long currentTimeMillis() {
    return loop.currentTimeMillis();
  }

  @Override
  public long nanoTime() {
    return loop.nanoTime();
  }

  @Override
  public boolean isHeapAboveTarget() {
    return loop.isHeapAboveTarget();
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public int getWorkerCount() {
    return loop.getWorkerCount();
  }

  private Runnable bindTask(Runnable task) {
    return () -> {
      if (!cancelled) {
        task.run();
      }
    };
  }
}
