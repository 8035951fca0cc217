package io.nereid.client.rpc;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Helpers for futures that complete on an event loop. */
public final class Futures {
  private Futures() {}

  /**
   * Runs one of the callbacks as a task of {@code loop}. A dependent stage would swallow the
   * callback's own exception, such as a failed write; a task's exception stops the loop.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The stage only enqueues a task.
  public static <T> void observe(
      EventLoop loop,
      CompletableFuture<T> future,
      Consumer<T> onSuccess,
      Consumer<Throwable> onFailure) {
    future.whenComplete(
        (value, failure) ->
            loop.execute(
                failure == null
                    ? () -> onSuccess.accept(value)
                    : () -> onFailure.accept(unwrap(failure))));
  }

  /** Returns the exception that {@code failure} carried through dependent stages. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  public static String describeFailure(Throwable failure) {
    Throwable cause = unwrap(failure);
    return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }

  /** Returns whether {@code failure} is an API error with {@code code}. */
  public static boolean hasCode(Throwable failure, ErrorCode code) {
    return unwrap(failure) instanceof ApiException api && api.getError().code() == code;
  }

  /** Returns {@code future}'s value, or empty if it fails with {@code code}. */
  public static <T> CompletableFuture<Optional<T>> emptyOn(
      ErrorCode code, CompletableFuture<T> future) {
    return future
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                hasCode(failure, code)
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Returns the result of {@code future}, or fails with {@code UNAVAILABLE} after {@code timeout}.
   */
  public static <T> CompletableFuture<T> limitWait(
      EventLoop loop, CompletableFuture<T> future, Duration timeout) {
    CompletableFuture<T> result = future.copy();
    Cancellable timer =
        loop.schedule(
            timeout,
            () ->
                result.completeExceptionally(
                    new ApiException(
                        ErrorCode.UNAVAILABLE, "no answer within " + timeout.toMillis() + " ms")));
    return result.whenComplete((unused, ignored) -> timer.cancel());
  }

  /** Completes once all of {@code futures} have, and fails if any has failed. */
  public static CompletableFuture<Void> joinAll(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  public static CompletableFuture<Void> delay(EventLoop loop, Duration delay) {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    loop.schedule(delay, () -> elapsed.complete(null));
    return elapsed;
  }

  /** Runs {@code work} on a worker, and completes on {@code loop} with its value or exception. */
  public static <T> CompletableFuture<T> compute(EventLoop loop, Supplier<T> work) {
    CompletableFuture<CompletableFuture<T>> outcome = new CompletableFuture<>();
    loop.compute(() -> CompletableFuture.supplyAsync(work, Runnable::run), outcome::complete);
    return outcome.thenCompose(result -> result);
  }

  /** Runs {@code step} until it yields a value or fails. The stack depth stays constant. */
  public static <T> CompletableFuture<T> repeatUntilPresent(
      EventLoop loop, Supplier<CompletableFuture<Optional<T>>> step) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runStep(loop, step, result);
    return result;
  }

  private static <T> void runStep(
      EventLoop loop, Supplier<CompletableFuture<Optional<T>>> step, CompletableFuture<T> result) {
    if (!result.isDone()) {
      observe(
          loop,
          step.get(),
          value -> value.ifPresentOrElse(result::complete, () -> runStep(loop, step, result)),
          result::completeExceptionally);
    }
  }
}
