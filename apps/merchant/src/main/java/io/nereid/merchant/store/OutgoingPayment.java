package io.nereid.merchant.store;

import io.nereid.client.wallet.Payment;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.CreditRecord;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A refund, or a row of a payout.
 *
 * @param id the idempotency key of its request
 * @param paymentSequence the credit that a refund returns
 * @param reason why it has failed, or why its latest attempt did not finish it
 */
public record OutgoingPayment(
    Kind kind,
    String id,
    int rowIndex,
    Address recipient,
    long amount,
    String reference,
    @Nullable Long paymentSequence,
    int attemptCount,
    Status status,
    @Nullable String reason,
    @Nullable String transferId) {
  /** Each has its own queue. */
  public enum Kind {
    REFUND,
    PAYOUT
  }

  /** The server keeps attempting a queued or pending payment. */
  public enum Status {
    QUEUED,
    /** The money has left irrevocably. */
    PENDING,
    FINAL,
    FAILED
  }

  /** The reference holds {@code id}, so the chain itself refunds once for each id. */
  public static OutgoingPayment ofRefund(String id, CreditRecord credit, long amount) {
    Payment payment = Payment.ofRefund(Objects.requireNonNull(credit.toReceipt()), amount, id);
    return new OutgoingPayment(
        Kind.REFUND,
        id,
        0,
        payment.recipient(),
        amount,
        payment.reference(),
        credit.getCreditSequence(),
        0,
        Status.QUEUED,
        null,
        null);
  }

  public static OutgoingPayment ofPayoutRow(String id, int rowIndex, Payment payment) {
    return new OutgoingPayment(
        Kind.PAYOUT,
        id,
        rowIndex,
        payment.recipient(),
        payment.amount(),
        payment.toKey().reference(),
        null,
        0,
        Status.QUEUED,
        null,
        null);
  }

  public boolean isFinished() {
    return status == Status.FINAL || status == Status.FAILED;
  }

  public OutgoingPayment withOutcome(
      Status newStatus, @Nullable String newReason, @Nullable String newTransferId) {
    return new OutgoingPayment(
        kind,
        id,
        rowIndex,
        recipient,
        amount,
        reference,
        paymentSequence,
        attemptCount,
        newStatus,
        newReason,
        newTransferId);
  }
}
