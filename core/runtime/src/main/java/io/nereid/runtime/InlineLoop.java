package io.nereid.runtime;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A view of an event loop that computes on the loop's own thread. Where each core has a loop
 * already, a worker would only add two wake-ups to each task.
 */
public class InlineLoop implements EventLoop {
  private final EventLoop loop;

  public InlineLoop(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public <T> void compute(Supplier<T> work, Consumer<T> callback) {
    loop.execute(() -> callback.accept(work.get()));
  }

  @Override
  public int getWorkerCount() {
    return 1;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, task);
  }

  @Override
  public void runBlocking(Runnable work, Runnable callback) {
    loop.runBlocking(work, callback);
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
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }
}
