package io.nereid.testkit.chaos;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongToIntFunction;

/** Blocking waits for a scenario's thread. */
public final class Waits {
  /** Long enough for a restart on a small, busy machine. It detects a hang, not slowness. */
  public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration POLL_PERIOD = Duration.ofMillis(20);

  private Waits() {}

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ScenarioFailure("the scenario was interrupted");
    }
  }

  /** Returns false if {@code condition} is still false after {@code timeout}. */
  public static boolean tryWaitUntil(Duration timeout, BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > timeout.toNanos()) {
        return false;
      }
      sleep(POLL_PERIOD);
    }
    return true;
  }

  /** Fails the scenario unless {@code condition} holds within {@link #RECOVERY_TIMEOUT}. */
  public static void waitUntil(String expectation, BooleanSupplier condition) {
    if (!tryWaitUntil(RECOVERY_TIMEOUT, condition)) {
      throw new ScenarioFailure(
          "expected within " + RECOVERY_TIMEOUT.toSeconds() + " s: " + expectation);
    }
  }

  /**
   * Reads {@code expectedCount} items, through a {@code pageReader} that receives the count so far
   * and returns the size of the next page. Only the empty pages count toward {@code stallTimeout},
   * all of them together, since the time for the others grows with {@code expectedCount}.
   */
  public static void waitForPages(
      String expectation, long expectedCount, Duration stallTimeout, LongToIntFunction pageReader) {
    long stalledNanos = 0;
    for (long readCount = 0; readCount < expectedCount; ) {
      long start = System.nanoTime();
      int pageSize = pageReader.applyAsInt(readCount);
      readCount += pageSize;
      if (pageSize == 0) {
        sleep(POLL_PERIOD);
        stalledNanos += System.nanoTime() - start;
      }
      if (stalledNanos > stallTimeout.toNanos()) {
        throw new ScenarioFailure(
            "stalled for %d s in total, after %d items: %s"
                .formatted(stallTimeout.toSeconds(), readCount, expectation));
      }
    }
  }

  /** Returns the milliseconds since {@code startTime}, a {@link System#nanoTime}. */
  public static long measureMillis(long startTime) {
    return (System.nanoTime() - startTime) / 1_000_000;
  }
}
