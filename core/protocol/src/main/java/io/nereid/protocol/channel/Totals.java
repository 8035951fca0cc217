package io.nereid.protocol.channel;

import io.nereid.protocol.core.Int128;

/** A channel's cumulative totals. */
public record Totals(Int128 debitTotal, Int128 creditTotal, Int128 depositTotal) {
  public static final Totals ZERO = new Totals(Int128.ZERO, Int128.ZERO, Int128.ZERO);

  public Totals {
    debitTotal.requireTotal("debit_total");
    creditTotal.requireTotal("credit_total");
    depositTotal.requireTotal("deposit_total");
  }

  public Int128 computeBalance() {
    return depositTotal.add(creditTotal).subtract(debitTotal);
  }

  public Totals addDebit(long amount) {
    return new Totals(debitTotal.add(amount), creditTotal, depositTotal);
  }

  public Totals addCredit(long amount) {
    return new Totals(debitTotal, creditTotal.add(amount), depositTotal);
  }

  public Totals addDeposit(long amount) {
    return new Totals(debitTotal, creditTotal, depositTotal.add(amount));
  }

  /**
   * Returns the maximum of each total. Totals only rise, so this is the later knowledge of each.
   */
  public Totals merge(Totals other) {
    return new Totals(
        debitTotal.max(other.debitTotal),
        creditTotal.max(other.creditTotal),
        depositTotal.max(other.depositTotal));
  }
}
