package io.nereid.protocol.grant;

import io.nereid.protocol.core.Ranges;

/**
 * Bounds on debits, in minor units.
 *
 * @param periodMillis the length of a period; 0 for a single period that never ends
 */
public record Limits(long paymentLimit, long periodLimit, long periodMillis) {
  public Limits {
    Ranges.requirePositive("period_limit", periodLimit);
    Ranges.require("payment_limit", paymentLimit, 1, periodLimit);
    Ranges.requireNonNegative("period_millis", periodMillis);
  }

  /** Returns the start of the period of {@code time}, if the first starts at {@code origin}. */
  public long computePeriodStart(long origin, long time) {
    return periodMillis == 0 || time < origin ? origin : time - (time - origin) % periodMillis;
  }
}
