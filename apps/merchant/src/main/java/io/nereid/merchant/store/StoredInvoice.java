package io.nereid.merchant.store;

import io.nereid.client.HistoryEntry;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.core.Hash;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An invoice and its state.
 *
 * @param amount the total, with the shares
 * @param splitHash of an invoice with shares, what each part of its payment names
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
    @Nullable String cancelledAt,
    @Nullable List<Split.Part> shares,
    @Nullable Hash splitHash) {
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

  /** Returns whether {@code payment} is the merchant's part, and comes with exactly the shares. */
  public boolean hasAmounts(HistoryEntry payment) {
    return payment.amount() == amount - sumShares(shares)
        && Objects.equals(splitHash, payment.split() == null ? null : payment.split().hash());
  }

  static long sumShares(@Nullable List<Split.Part> shares) {
    return shares == null ? 0 : shares.stream().mapToLong(Split.Part::amount).sum();
  }

  public StoredInvoice withPayment(long sequence) {
    return new StoredInvoice(
        reference, amount, description, expiresAt, Status.PAID, sequence, null, shares, splitHash);
  }

  /** Returns the invoice as it was after the credit {@code sequence}. */
  public StoredInvoice rewindTo(long sequence) {
    return paymentSequence == null || paymentSequence <= sequence
        ? this
        : new StoredInvoice(
            reference, amount, description, expiresAt, Status.OPEN, null, null, shares, splitHash);
  }
}
