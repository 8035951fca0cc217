package io.nereid.client.wallet;

/**
 * A payment whose recipient and reference were already used with another amount. Nothing is paid.
 */
public final class ReferenceConflictException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  ReferenceConflictException(Payment payment, long earlierAmount) {
    super(
        "reference '%s' to %s was already used with amount %d, not %d (minor units)"
            .formatted(payment.reference(), payment.recipient(), earlierAmount, payment.amount()));
  }
}
