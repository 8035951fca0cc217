package io.nereid.merchant.api;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Combines concurrent calls into one database operation. A call joins only an operation that starts
 * after it, so it sees every earlier commit. The caller bounds the number of calls.
 */
final class Batcher<I, O> {
  /** Under load, a pause between operations makes them larger and far fewer. */
  private static final Executor AFTER_PAUSE =
      CompletableFuture.delayedExecutor(2, TimeUnit.MILLISECONDS, Runnable::run);

  private final Function<List<I>, O> operation;
  private List<I> inputs = new ArrayList<>();
  private CompletableFuture<O> nextResult = new CompletableFuture<>();
  private boolean isRunning;

  Batcher(Function<List<I>, O> operation) {
    this.operation = operation;
  }

  /**
   * Returns the result of an operation whose inputs include {@code input}, or throws its failure.
   */
  O call(I input) {
    return addInput(input).join();
  }

  private synchronized CompletableFuture<O> addInput(I input) {
    inputs.add(input);
    CompletableFuture<O> result = nextResult;
    if (!isRunning) {
      startBatch();
    }
    return result;
  }

  private synchronized void startBatch() {
    isRunning = !inputs.isEmpty();
    if (isRunning) {
      List<I> batch = inputs;
      CompletableFuture<O> result = nextResult;
      inputs = new ArrayList<>();
      nextResult = new CompletableFuture<>();
      var _ =
          result
              .completeAsync(() -> operation.apply(batch), Thread::startVirtualThread)
              .whenCompleteAsync((_, _) -> startBatch(), AFTER_PAUSE);
    }
  }
}
