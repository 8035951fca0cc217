package io.nereid.protocol.grant;

/** A channel's latest policy order, with its debits in the latest period of the order's limits. */
public record ActivePolicy(PolicyOrder.Terms terms, Usage usage) {
  /** Returns this policy with the usage of the period of {@code time}. */
  public ActivePolicy advanceTo(long time) {
    Limits limits = terms.limits();
    return limits == null
        ? this
        : new ActivePolicy(terms, usage.advanceTo(limits.computePeriodStart(0, time)));
  }

  public boolean allowsAmount(long amount, long time) {
    Limits limits = terms.limits();
    return limits == null || advanceTo(time).usage.allowsAmount(limits, amount);
  }

  public ActivePolicy addAmount(long amount, long time) {
    return terms.limits() == null
        ? this
        : new ActivePolicy(terms, advanceTo(time).usage.addAmount(amount));
  }

  /** Keeps the usage if the periods stay the same, so that a new order is no fresh allowance. */
  public ActivePolicy replaceTerms(PolicyOrder.Terms next) {
    Limits prior = terms.limits();
    Limits limits = next.limits();
    boolean hasSamePeriods =
        prior != null && limits != null && prior.periodMillis() == limits.periodMillis();
    return new ActivePolicy(next, hasSamePeriods ? usage : Usage.NONE);
  }
}
