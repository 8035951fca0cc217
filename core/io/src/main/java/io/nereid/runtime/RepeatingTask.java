package io.nereid.runtime;

import java.time.Duration;

/** A timer that re-arms itself before each run. */
final class RepeatingTask implements Cancellable {
  private final EventLoop loop;
  private final Duration period;
  private final Runnable task;
  private Cancellable timer;

  RepeatingTask(EventLoop loop, Duration period, Runnable task) {
    this.loop = loop;
    this.period = period;
    this.task = task;
    this.timer = loop.schedule(period, this::run);
  }

  private void run() {
    timer = loop.schedule(period, this::run);
    task.run();
  }

  @Override
  public void cancel() {
    timer.cancel();
  }
}
