package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;

/** The head of an exiting channel's state chain, and its totals at some block of its zone. */
public record ExitTotals(PublicKey owner, long sequence, Int128 debitTotal, Int128 creditTotal) {
  /** The most that one claim carries. */
  public static final int MAX_PER_CLAIM = 1_024;

  public ExitTotals {
    debitTotal.requireTotal("debit_total");
    creditTotal.requireTotal("credit_total");
  }
}
