package io.nereid.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.nereid.client.rpc.Chain;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.SplitMember;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import java.time.Instant;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An element of either chain, as people and their programs read it.
 *
 * @param sequence its position in the state chain if it is outgoing, else in the credit chain
 * @param time when the channel's zone signed it, in ISO 8601
 * @param id the id of the transfer or the deposit
 * @param amount in minor units; negative if it is outgoing
 * @param refundedPaymentId the payment that a refund's reference names
 * @param late true if it pays an invoice after its expiry, and otherwise absent
 * @param split its position in a payment to several recipients
 * @param grantId the device, mandate or hold under which it was signed
 */
public record HistoryEntry(
    Type type,
    long sequence,
    String time,
    Hash id,
    @Nullable Address counterparty,
    String reference,
    long amount,
    String decimalAmount,
    StateRecord.Status status,
    @Nullable Hash refundedPaymentId,
    @Nullable Boolean late,
    @Nullable SplitMember split,
    @Nullable Hash grantId) {
  /** The kinds of element. */
  public enum Type {
    PAYMENT_SENT,
    REFUND_SENT,
    WITHDRAWAL,
    PAYMENT_RECEIVED,
    REFUND_RECEIVED,
    DEPOSIT,
    RECLAIM,
    /** Only in a statement: the ledger received it for the channel after the zone was sealed. */
    LEDGER_CREDIT,
    /** Only in a statement. */
    EXIT_PAYOUT
  }

  public static HistoryEntry fromState(StateRecord record, Amounts amounts) {
    Transfer terms = record.terms();
    Hash refunded = findRefundedPayment(terms.reference());
    Type sent = refunded == null ? Type.PAYMENT_SENT : Type.REFUND_SENT;
    return new HistoryEntry(
        terms.isWithdrawal() ? Type.WITHDRAWAL : sent,
        terms.sequence(),
        Instant.ofEpochMilli(Chain.STATES.getTime(record)).toString(),
        record.state().debit().transfer().id(),
        terms.recipient(),
        terms.reference(),
        -terms.amount(),
        amounts.toDecimal(-terms.amount()),
        record.status(),
        refunded,
        null,
        terms.split(),
        terms.grantId());
  }

  public static HistoryEntry fromCredit(CreditRecord record, Amounts amounts) {
    return fromCredit(record, amounts, false);
  }

  public static HistoryEntry fromCredit(CreditRecord record, Amounts amounts, boolean isLate) {
    CreditState state = record.credit().state();
    Transfer terms = record.debit() == null ? null : record.debit().terms();
    String reference = Chain.CREDITS.getReference(record);
    Hash refunded = findRefundedPayment(reference);
    Type type =
        switch (record.source()) {
          case PAYMENT -> refunded == null ? Type.PAYMENT_RECEIVED : Type.REFUND_RECEIVED;
          case DEPOSIT -> Type.DEPOSIT;
          case RECLAIM -> Type.RECLAIM;
        };
    return new HistoryEntry(
        type,
        record.getCreditSequence(),
        Instant.ofEpochMilli(Chain.CREDITS.getTime(record)).toString(),
        state.sourceId(),
        terms == null ? null : terms.sender(),
        reference,
        state.amount(),
        amounts.toDecimal(state.amount()),
        StateRecord.Status.FINAL,
        refunded,
        isLate ? true : null,
        terms == null ? null : terms.split(),
        terms == null ? null : terms.grantId());
  }

  /**
   * Returns true for a pending debit, and otherwise null. A record does not show whether its server
   * could ask the recipient's zone, so it may already be final.
   */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public @Nullable Boolean finalityUnknown() {
    return status == StateRecord.Status.PENDING ? true : null;
  }

  /** Returns this deposit with the payer and the reference of the transfer that it delivers. */
  public HistoryEntry withTerms(Transfer terms) {
    return new HistoryEntry(
        type,
        sequence,
        time,
        id,
        terms.sender(),
        terms.reference(),
        amount,
        decimalAmount,
        status,
        findRefundedPayment(terms.reference()),
        late,
        terms.split(),
        terms.grantId());
  }

  /** Passes the elements of both chains to the consumers, in the order of the zone's signatures. */
  public static void merge(
      Iterator<StateRecord> states,
      Iterator<CreditRecord> credits,
      Consumer<StateRecord> onState,
      Consumer<CreditRecord> onCredit) {
    StateRecord state = states.hasNext() ? states.next() : null;
    CreditRecord credit = credits.hasNext() ? credits.next() : null;
    while (state != null || credit != null) {
      // A credit names the head of the state chain at its signature.
      if (state != null
          && (credit == null
              || state.terms().sequence() <= credit.credit().state().opening().stateSequence())) {
        onState.accept(state);
        state = states.hasNext() ? states.next() : null;
      } else {
        onCredit.accept(credit);
        credit = credits.hasNext() ? credits.next() : null;
      }
    }
  }

  private static @Nullable Hash findRefundedPayment(String reference) {
    return RefundReference.parse(reference).map(RefundReference::paymentId).orElse(null);
  }
}
