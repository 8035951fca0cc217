package io.nereid.merchant.store;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An invoice and its state.
 *
 * @param expiresAt in ISO 8601
 * @param paymentSequence the credit that paid it, or 0 for a payment that only the ledger holds
 * @param cancelledAt in ISO 8601
 */
public record StoredInvoice(
    String reference,
    long amount,
    String description,
    String expiresAt,
    Status status,
    @Nullable Long paymentSequence,
    @Nullable String cancelledAt) {
  /** Only an open invoice changes its status. */
  public enum Status {
    OPEN,
    PAID,
    EXPIRED,
    CANCELLED
  }

  public Instant parseExpiry() {
    return Instant.parse(expiresAt);
  }

  public boolean isExpiredAt(long timeMillis) {
    return status == Status.EXPIRED || timeMillis > parseExpiry().toEpochMilli();
  }

  public StoredInvoice withPayment(long sequence) {
    return new StoredInvoice(
        reference, amount, description, expiresAt, Status.PAID, sequence, null);
  }

  /** Returns the invoice as it was after the credit {@code sequence}. */
  public StoredInvoice rewindTo(long sequence) {
    return paymentSequence == null || paymentSequence <= sequence
        ? this
        : new StoredInvoice(reference, amount, description, expiresAt, Status.OPEN, null, null);
  }
}
