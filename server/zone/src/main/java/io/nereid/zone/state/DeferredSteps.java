package io.nereid.zone.state;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Updates of one structure that the state machine leaves to a worker. Only the state machine's
 * thread adds steps, so after its own {@link #run} it has the structure to itself. The result does
 * not depend on whether or when a worker runs.
 */
final class DeferredSteps implements Runnable {
  /** Bounds the queue where no worker runs, as in a replay. */
  private static final int MAX_STEP_COUNT = 8;

  private final BlockingQueue<Runnable> steps = new ArrayBlockingQueue<>(MAX_STEP_COUNT);

  void add(Runnable step) {
    while (!steps.offer(step)) {
      run();
    }
  }

  boolean isEmpty() {
    return steps.isEmpty();
  }

  /** Returns once all added steps have run, in order. Any thread may call it. */
  @Override
  public synchronized void run() {
    for (Runnable step = steps.poll(); step != null; step = steps.poll()) {
      step.run();
    }
  }
}
