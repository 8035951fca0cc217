package io.nereid.zone.state;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Int128;

/** The last part of the net debit cap, which a leader shares among senders. */
public final class NetDebitReserve {
  private static final int DIVISOR = 16;

  private NetDebitReserve() {}

  /** Returns the outflow above which the reserve is in use. */
  public static Int128 computeStart(Int128 cap) {
    return cap.subtract(cap.toLongSaturated() / DIVISOR);
  }

  /** Returns whether {@code terms} are an outflow that cannot fit beside the reserve. */
  public static boolean needsLoan(Transfer terms, Int128 cap) {
    return !terms.isSameZone()
        && !terms.isWithdrawal()
        && !computeStart(cap).isGreaterThan(Int128.of(terms.amount()));
  }
}
