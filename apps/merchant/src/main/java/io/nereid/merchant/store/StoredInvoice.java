package io.nereid.merchant.store;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An invoice and its state.
 *
 * @param expiresAt in ISO 8601
 * @param paymentSequence the credit that paid it
 */
public record StoredInvoice(
    String reference,
    long amount,
    String description,
    String expiresAt,
    Status status,
    @Nullable Long paymentSequence) {
  /** Only an open invoice changes its status. */
  public enum Status {
    OPEN,
    PAID,
    EXPIRED
  }

  public Instant parseExpiry() {
    return Instant.parse(expiresAt);
  }

  public StoredInvoice withPayment(long sequence) {
    return new StoredInvoice(reference, amount, description, expiresAt, Status.PAID, sequence);
  }
}
