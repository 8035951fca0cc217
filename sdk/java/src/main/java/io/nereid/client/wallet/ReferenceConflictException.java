package io.nereid.client.wallet;

import io.nereid.client.Amounts;

/**
 * A payment whose recipient and reference were already used with another amount. Nothing is paid.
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
}
