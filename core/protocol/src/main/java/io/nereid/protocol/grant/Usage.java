package io.nereid.protocol.grant;

/** The amount that was charged to some {@link Limits} in the period from {@code periodStart}. */
public record Usage(long periodStart, long spent) {
  public static final Usage NONE = new Usage(0, 0);

  /** Returns the usage of the period from {@code start}. Nothing carries over. */
  public Usage advanceTo(long start) {
    return start == periodStart ? this : new Usage(start, 0);
  }

  public boolean allowsAmount(Limits limits, long amount) {
    return amount <= limits.paymentLimit() && amount <= limits.periodLimit() - spent;
  }

  public Usage addAmount(long amount) {
    return new Usage(periodStart, Math.addExact(spent, amount));
  }
}
