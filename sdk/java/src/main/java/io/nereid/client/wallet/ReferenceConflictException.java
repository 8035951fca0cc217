package io.nereid.client.wallet;

import io.nereid.client.Amounts;
import io.nereid.protocol.channel.Transfer;

/**
 * A payment whose recipient and reference were already used with another amount or other shares, or
 * may have been used. Nothing is paid.
 */
public final class ReferenceConflictException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  ReferenceConflictException(Payment payment, long earlierAmount, Amounts amounts) {
    super(
        "reference '%s' to %s was already used for %s, not %s"
            .formatted(
                payment.reference(),
                payment.recipient(),
                amounts.format(earlierAmount),
                amounts.format(payment.amount())));
  }

  ReferenceConflictException(Payment payment, Transfer earlier, Amounts amounts) {
    super(
        "reference '%s' to %s was already used for %s %s, and this payment has %s shares"
            .formatted(
                payment.reference(),
                payment.recipient(),
                amounts.format(earlier.amount()),
                earlier.split() == null ? "without shares" : "as a part of a split",
                payment.shares() == null ? "no" : "other"));
  }

  ReferenceConflictException(Payment payment, String misdecodedReference) {
    super(
        "reference '%s' to %s may have been paid as '%s', under a locale that could not read it; check the history, and use another reference if it is a new payment"
            .formatted(payment.reference(), payment.recipient(), misdecodedReference));
  }
}
