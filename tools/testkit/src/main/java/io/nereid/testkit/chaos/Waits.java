package io.nereid.testkit.chaos;

import java.time.Duration;
import java.util.function.BooleanSupplier;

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

  /** Returns the milliseconds since {@code startTime}, a {@link System#nanoTime}. */
  public static long measureMillis(long startTime) {
    return (System.nanoTime() - startTime) / 1_000_000;
  }
}
