package io.nereid.client.store;

import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.runtime.EventLoop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/** Schedules the steps of a {@link KeyValueLog}'s compaction passes. Owned by the event loop. */
public final class Compactor {
  /** A short command exits before its first step. */
  private static final Duration START_DELAY = Duration.ofSeconds(5);

  private static final Duration STEP_DELAY = Duration.ofMillis(20);
  private static final int STEPS_PER_COMMIT = 16;

  /** A pass could not keep up with faster writes, and would only delay them. */
  private static final long MAX_WRITE_BYTES_PER_MILLI = 3_000;

  private static final Duration BUSY_DELAY = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final KeyValueLog log;
  private final Predicate<TrieKey> isObsolete;
  private final Consumer<Runnable> committer;
  private final long earliestStartNanos;
  private List<CompletableFuture<Void>> waiters = new ArrayList<>();
  private boolean isRunning;
  private boolean hasFailed;
  private long stepCount;

  /**
   * @param isObsolete selects the keys to delete
   * @param committer the owner's commit, since only the owner knows when its entries are consistent
   */
  public Compactor(
      EventLoop loop,
      KeyValueLog log,
      Predicate<TrieKey> isObsolete,
      Consumer<Runnable> committer) {
    this.loop = loop;
    this.log = log;
    this.isObsolete = isObsolete;
    this.committer = committer;
    this.earliestStartNanos = loop.nanoTime() + START_DELAY.toNanos();
  }

  /** Starts or resumes a rate-limited pass, if one is due. */
  public void schedulePass() {
    if (!isRunning && !hasFailed && log.isCompactionDue()) {
      if (!log.isCompacting()) {
        log.startPass();
      }
      startSteps(Duration.ofNanos(Math.max(0, earliestStartNanos - loop.nanoTime())));
    }
  }

  /** Compacts the whole log, without the rate limit. */
  public CompletableFuture<Void> runFullPass() {
    if (!log.hasSeveralSegments()) {
      return CompletableFuture.completedFuture(null); // The last segment is never deleted.
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    waiters.add(result);
    log.startPass();
    if (!isRunning) {
      startSteps(Duration.ZERO);
    }
    return result;
  }

  private void startSteps(Duration delay) {
    isRunning = true;
    scheduleStep(delay);
  }

  private void runStep() {
    KeyValueLog.Prefix prefix;
    try {
      prefix = log.readPrefix(isObsolete);
    } catch (UncheckedIOException e) {
      // Payments that do not read the damaged record can continue.
      LoggerFactory.getLogger(Compactor.class).warn("Stopped the compaction: {}", e.toString());
      hasFailed = true;
      endPass().forEach(waiter -> waiter.completeExceptionally(e));
      return;
    }
    log.movePrefix(prefix);
    if (!log.isCompacting()) {
      List<CompletableFuture<Void>> finished = endPass();
      committer.accept(
          () -> log.writeCheckpoint(() -> finished.forEach(waiter -> waiter.complete(null))));
    } else if (++stepCount % STEPS_PER_COMMIT == 0) {
      committer.accept(this::scheduleStep);
    } else {
      scheduleStep();
    }
  }

  private void scheduleStep() {
    scheduleStep(waiters.isEmpty() ? STEP_DELAY : Duration.ZERO);
  }

  private void scheduleStep(Duration delay) {
    long maxSizeBytes = log.getSizeBytes() + MAX_WRITE_BYTES_PER_MILLI * delay.toMillis();
    loop.schedule(
        delay,
        () -> {
          if (waiters.isEmpty() && log.getSizeBytes() > maxSizeBytes) {
            scheduleStep(BUSY_DELAY);
          } else {
            runStep();
          }
        });
  }

  private List<CompletableFuture<Void>> endPass() {
    List<CompletableFuture<Void>> finished = waiters;
    waiters = new ArrayList<>();
    isRunning = false;
    return finished;
  }
}
