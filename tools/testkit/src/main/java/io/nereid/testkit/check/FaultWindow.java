package io.nereid.testkit.check;

import java.util.function.LongSupplier;

/** The time from the start of a fault until P4's 30 s after its heal. */
final class FaultWindow {
  private static final long ACTIVE = Long.MAX_VALUE;

  private final LongSupplier clockMillis;
  private long endMillis = Long.MIN_VALUE;

  FaultWindow(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  void recordFault() {
    endMillis = ACTIVE;
  }

  void recordHeal() {
    if (endMillis == ACTIVE) {
      endMillis = clockMillis.getAsLong() + TimelyResolution.LIMIT_MILLIS;
    }
  }

  boolean isOpen() {
    return clockMillis.getAsLong() <= endMillis;
  }
}
