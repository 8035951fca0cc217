package io.nereid.merchant.store;

import io.nereid.client.HistoryEntry;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a webhook reports.
 *
 * @param id the same in every delivery, so that the receiver can drop duplicates. It names the
 *     credit or the outcome, since a restore of the database can give a request a second outcome
 */
public record Event(
    String id,
    Type type,
    @Nullable StoredInvoice invoice,
    @Nullable HistoryEntry payment,
    @Nullable OutgoingPayment refund,
    @Nullable Payout payout,
    @Nullable Charge charge,
    StoredGrant.@Nullable View subscription,
    StoredGrant.@Nullable View hold) {
  /** Each credit has one event, of one of the first eight types, but see {@link #ofDelivery}. */
  public enum Type {
    INVOICE_PAID,
    PAYMENT_LATE,
    PAYMENT_DUPLICATE,
    PAYMENT_WRONG_AMOUNT,
    /**
     * It is never refunded automatically: a restore can reopen the invoice, and the refunded
     * payment would then pay it.
     */
    PAYMENT_AFTER_CANCELLATION,
    PAYMENT_UNMATCHED,
    CHARGE_PAID,
    DEPOSIT,
    INVOICE_EXPIRED,
    REFUND_FINAL,
    REFUND_FAILED,
    PAYOUT_COMPLETED,
    PAYMENT_UNCONFIRMED,
    CHARGE_FAILED,
    SUBSCRIPTION_ENDED,
    HOLD_ENDED
  }

  private Event(
      String id,
      Type type,
      @Nullable StoredInvoice invoice,
      @Nullable HistoryEntry payment,
      @Nullable OutgoingPayment refund,
      @Nullable Payout payout) {
    this(id, type, invoice, payment, refund, payout, null, null, null);
  }

  public static Event ofCredit(
      Type type,
      HistoryEntry payment,
      @Nullable StoredInvoice invoice,
      @Nullable OutgoingPayment refund) {
    return new Event("evt_" + payment.id(), type, invoice, payment, refund, null);
  }

  /** {@code payment} is a credit that only the ledger records. */
  public static Event ofLedgerCredit(HistoryEntry payment) {
    return new Event("evt_ledger_" + payment.id(), Type.DEPOSIT, null, payment, null, null);
  }

  /**
   * {@code payment} was delivered by the ledger. It may have been reported as a deposit before its
   * terms were known, so its id differs from that event's.
   */
  public static Event ofDelivery(Type type, HistoryEntry payment, @Nullable StoredInvoice invoice) {
    return new Event("evt_delivery_" + payment.id(), type, invoice, payment, null, null);
  }

  /** {@code payment} has no receipt, so a credit may have had, or may still get, its own event. */
  public static Event ofUnconfirmedPayment(HistoryEntry payment) {
    return new Event(
        "evt_unconfirmed_" + payment.id(), Type.PAYMENT_UNCONFIRMED, null, payment, null, null);
  }

  public static Event ofExpiry(StoredInvoice invoice) {
    return new Event(
        "evt_expiry_" + Domain.hashEncoded(Json.encode(invoice)),
        Type.INVOICE_EXPIRED,
        invoice,
        null,
        null,
        null);
  }

  public static Event ofRefund(OutgoingPayment refund) {
    Type type =
        refund.status() == OutgoingPayment.Status.FINAL ? Type.REFUND_FINAL : Type.REFUND_FAILED;
    // A refund is final once, but each retry may fail, and a restore resets any stored counter.
    String suffix = type == Type.REFUND_FINAL ? "" : "_" + UUID.randomUUID();
    return new Event(
        "evt_refund_" + escapeId(refund.id()) + "_" + hashOutcomes(List.of(refund)) + suffix,
        type,
        null,
        null,
        refund,
        null);
  }

  public static Event ofPayout(Payout payout, List<OutgoingPayment> rows) {
    return new Event(
        "evt_payout_" + escapeId(payout.id()) + "_" + hashOutcomes(rows),
        Type.PAYOUT_COMPLETED,
        null,
        null,
        null,
        payout);
  }

  /** Each retry may fail, so each failure has its own id. */
  public static Event ofFailedCharge(Charge charge) {
    return new Event(
        "evt_charge_" + UUID.randomUUID(),
        Type.CHARGE_FAILED,
        null,
        null,
        null,
        null,
        charge,
        null,
        null);
  }

  public static Event ofEnd(StoredGrant.View grant) {
    String id = "evt_end_" + grant.grantId();
    return grant.kind() == StoredGrant.Kind.HOLD
        ? new Event(id, Type.HOLD_ENDED, null, null, null, null, null, null, grant)
        : new Event(id, Type.SUBSCRIPTION_ENDED, null, null, null, null, null, grant, null);
  }

  /** Returns the event of this credit, given that it is {@code paid}. */
  public Event withCharge(Charge paid) {
    return new Event(id, Type.CHARGE_PAID, null, payment, null, null, paid, null, null);
  }

  /** Standard Webhooks separates the signed fields with '.', and no idempotency key has a '~'. */
  private static String escapeId(String requestId) {
    return requestId.replace('.', '~');
  }

  private static Hash hashOutcomes(List<OutgoingPayment> payments) {
    return Domain.hashEncoded(
        Json.encode(
            payments.stream()
                .map(
                    payment ->
                        List.of(
                            payment.recipient(),
                            payment.reference(),
                            payment.amount(),
                            payment.status()))
                .toList()));
  }
}
