package io.nereid.runtime.netty;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides when a backlogged listener resets its waiting connections, so that their clients try
 * another server at once. That helps while one server is slow. If all are overloaded, the clients
 * come back, and waiting in the kernel is cheaper (journal/gateway-overload.md). Owned by the
 * listener's loop.
 */
final class AcceptShedder {
  /** A shorter wait costs a client less than another connection does. */
  static final Duration MAX_WAIT = Duration.ofMillis(100);

  static final Duration SUSPENSION = Duration.ofSeconds(5);

  /** Empties a full backlog. */
  static final int MAX_BURST = 1_024;

  /** A reset costs four packets, and its client comes back. */
  private static final double RESETS_PER_ADMISSION = 0.1;

  private final LongSupplier clock;
  private boolean isBehind;
  private long behindSince;
  private long resumeTime;
  private double budget = MAX_BURST;
  private long resetCount;

  AcceptShedder(LongSupplier clock) {
    this.clock = clock;
    this.resumeTime = clock.getAsLong();
  }

  /** Returns true if the connections for which there is no capacity should be reset now. */
  boolean isShedding() {
    long now = clock.getAsLong();
    return isBehind && now - behindSince >= MAX_WAIT.toNanos() && now - resumeTime >= 0;
  }

  void recordAdmission() {
    budget = Math.min(MAX_BURST, budget + RESETS_PER_ADMISSION);
  }

  void recordReset() {
    resetCount++;
    if (--budget <= 0) {
      resumeTime = clock.getAsLong() + SUSPENSION.toNanos();
    }
  }

  /** Reports that the listener leaves connections in the kernel. */
  void recordPause() {
    if (!isBehind) {
      isBehind = true;
      behindSince = clock.getAsLong();
    }
  }

  void recordEmptyBacklog() {
    isBehind = false;
  }

  long countResets() {
    return resetCount;
  }
}
