package io.nereid.merchant.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One payment that the server draws under the subscription or the hold {@code id}.
 *
 * @param name the index of the period, or the idempotency key of the capture
 * @param reason why it has failed, or why its latest attempt did not finish it
 */
public record Charge(
    StoredGrant.Kind kind,
    String id,
    String name,
    long amount,
    String reference,
    OutgoingPayment.Status status,
    @Nullable String reason,
    @Nullable String transferId) {
  public static long sumPaid(List<Charge> charges) {
    return charges.stream().filter(Charge::isPaid).mapToLong(Charge::amount).sum();
  }

  /** Returns true once the payer's zone has debited it. Its credit then makes it final. */
  public boolean isPaid() {
    return status == OutgoingPayment.Status.PENDING || status == OutgoingPayment.Status.FINAL;
  }

  public boolean isQueued() {
    return status == OutgoingPayment.Status.QUEUED;
  }

  public Charge withOutcome(
      OutgoingPayment.Status newStatus,
      @Nullable String newReason,
      @Nullable String newTransferId) {
    return new Charge(kind, id, name, amount, reference, newStatus, newReason, newTransferId);
  }
}
