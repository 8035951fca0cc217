package io.nereid.merchant.store;

import io.nereid.client.HistoryEntry;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * What a webhook reports.
 *
 * @param id the same in every delivery, so that the receiver can drop duplicates
 */
public record Event(
    String id,
    Type type,
    @Nullable StoredInvoice invoice,
    @Nullable HistoryEntry payment,
    @Nullable OutgoingPayment refund,
    @Nullable Payout payout) {
  /** Each credit has exactly one event, of one of the first six types. */
  public enum Type {
    INVOICE_PAID,
    PAYMENT_LATE,
    PAYMENT_DUPLICATE,
    PAYMENT_WRONG_AMOUNT,
    PAYMENT_UNMATCHED,
    DEPOSIT,
    INVOICE_EXPIRED,
    REFUND_FINAL,
    REFUND_FAILED,
    PAYOUT_COMPLETED
  }

  public static Event ofCredit(
      Type type,
      HistoryEntry payment,
      @Nullable StoredInvoice invoice,
      @Nullable OutgoingPayment refund) {
    return new Event("evt_" + payment.id(), type, invoice, payment, refund, null);
  }

  public static Event ofExpiry(StoredInvoice invoice) {
    Hash hash = Domain.hashEncoded(invoice.reference().getBytes(StandardCharsets.UTF_8));
    return new Event("evt_expiry_" + hash, Type.INVOICE_EXPIRED, invoice, null, null, null);
  }

  public static Event ofRefund(OutgoingPayment refund) {
    Type type =
        refund.status() == OutgoingPayment.Status.FINAL ? Type.REFUND_FINAL : Type.REFUND_FAILED;
    return new Event(
        "evt_refund_" + refund.id() + "_" + refund.attemptCount(), type, null, null, refund, null);
  }

  public static Event ofPayout(Payout payout) {
    return new Event("evt_payout_" + payout.id(), Type.PAYOUT_COMPLETED, null, null, null, payout);
  }
}
