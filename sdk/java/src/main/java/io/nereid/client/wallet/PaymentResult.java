package io.nereid.client.wallet;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.SplitReceipt;
import io.nereid.protocol.evidence.StateRecord;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What became of a {@link Payment}. Of one with shares, the evidence is that of the first part, and
 * the status is {@code PENDING} until every part is final.
 *
 * @param duplicate true if the transfer was signed for an earlier request with the same reference
 * @param reason present if the status is {@code ABANDONED}. With {@code NOT_SENT} it is absent, or
 *     {@code CHANNEL_EXITING}: this channel has not paid and never will, but another one of the key
 *     may have
 * @param message the cause, if the status is {@code ABANDONED}, {@code UNKNOWN} or {@code
 *     NOT_SENT}, or if {@link #isFinalityUnknown}
 * @param debit present once the sender's zone has signed
 * @param credit present once the recipient's zone has signed
 * @param transferId that of the debit or, without one, of the last transfer that this call signed
 */
public record PaymentResult(
    Status status,
    Payment payment,
    boolean duplicate,
    @Nullable AbandonReason reason,
    @Nullable String message,
    @Nullable DebitEvidence debit,
    @Nullable Countersignature credit,
    @Nullable Hash transferId) {
  private static final String FINALITY_MESSAGE =
      "the recipient's zone has not confirmed its status, so it may already be final";

  public PaymentResult(
      Status status,
      Payment payment,
      boolean duplicate,
      @Nullable AbandonReason reason,
      @Nullable String message,
      @Nullable DebitEvidence debit,
      @Nullable Countersignature credit) {
    this(
        status,
        payment,
        duplicate,
        reason,
        message,
        debit,
        credit,
        debit == null ? null : debit.transfer().id());
  }

  /** The outcomes that a caller must tell apart. */
  public enum Status {
    /** The recipient has the money, or the ledger pays it because its zone is sealed. */
    FINAL,
    /** The money has left irrevocably; its arrival is not confirmed yet. */
    PENDING,
    /**
     * The reference was not paid when the zone answered, and no transfer of this store can pay it.
     * One that another device has in flight still can.
     */
    ABANDONED,
    /** The payment may have happened, or may still. {@code getPayment} finds out. */
    UNKNOWN,

    /** The recipient's zone was sealed before it received the money, which came back. */
    RECLAIMED,
    /** This call paid nothing and never will. The zone did not say if another device has paid. */
    NOT_SENT,
    /** Only of a lookup: nobody had paid the reference, and this store has no transfer for it. */
    NOT_FOUND
  }

  static PaymentResult ofRecord(Payment payment, StateRecord record, boolean duplicate) {
    Status status =
        switch (record.status()) {
          case FINAL, DELIVERED -> Status.FINAL;
          case PENDING, WITHDRAWAL -> Status.PENDING;
          case RECLAIMED -> Status.RECLAIMED;
        };
    // Neither a submission's answer nor the store proves that the recipient's zone lacks it.
    String message = record.status() == StateRecord.Status.PENDING ? FINALITY_MESSAGE : null;
    return new PaymentResult(
        status, payment, duplicate, null, message, record.state().debit(), record.credit());
  }

  /** {@code outcome} has a debit, to a channel. */
  static PaymentResult ofOutcome(Payment payment, Outcome outcome, boolean duplicate) {
    boolean isPending = outcome instanceof Outcome.Pending;
    Status settled = outcome instanceof Outcome.Reclaimed ? Status.RECLAIMED : Status.FINAL;
    return new PaymentResult(
        isPending ? Status.PENDING : settled,
        payment,
        duplicate,
        null,
        isPending ? FINALITY_MESSAGE : null,
        outcome.findDebit(),
        outcome instanceof Outcome.Final paid ? paid.receipt().credit() : null);
  }

  static PaymentResult ofAbandonment(
      Payment payment, AbandonReason reason, @Nullable String detail) {
    String message = reason.getDescription() + (detail == null ? "" : ": " + detail);
    return new PaymentResult(Status.ABANDONED, payment, false, reason, message, null, null);
  }

  static PaymentResult ofUnknown(Payment payment, String message) {
    return new PaymentResult(Status.UNKNOWN, payment, false, null, message, null, null);
  }

  static PaymentResult ofNotSent(Payment payment, String message) {
    return new PaymentResult(Status.NOT_SENT, payment, false, null, message, null, null);
  }

  /** {@code cause} is why the key's other channels could not be searched. */
  static PaymentResult ofExitedChannel(Payment payment, String cause) {
    AbandonReason reason = AbandonReason.CHANNEL_EXITING;
    String message =
        reason.getDescription()
            + ", and whether the key has paid from another zone is unknown: "
            + cause;
    return new PaymentResult(Status.NOT_SENT, payment, false, reason, message, null, null);
  }

  PaymentResult withStatus(Status newStatus) {
    return new PaymentResult(
        newStatus, payment, duplicate, reason, message, debit, credit, transferId);
  }

  /** Returns this debited split, of which a later part is not known to be final. */
  PaymentResult withPendingPart() {
    return new PaymentResult(
        Status.PENDING,
        payment,
        duplicate,
        null,
        "a recipient's zone has not confirmed its part, so it may already be final",
        debit,
        null,
        transferId);
  }

  PaymentResult withTransferId(@Nullable Hash id) {
    return new PaymentResult(status, payment, duplicate, reason, message, debit, credit, id);
  }

  /**
   * Returns true if the status is {@code PENDING}, but the recipient may already have the money.
   */
  public boolean isFinalityUnknown() {
    return status == Status.PENDING && message != null;
  }

  /** Returns the receipt of a final payment. One that the ledger paid has none. */
  public Optional<Receipt> toReceipt() {
    return debit == null || credit == null
        ? Optional.empty()
        : Optional.of(new Receipt(debit, credit));
  }

  /** Returns the receipt of a final payment with shares, which proves the debit of every part. */
  public Optional<SplitReceipt> toSplitReceipt() {
    return toReceipt()
        .flatMap(
            receipt ->
                Optional.ofNullable(payment.toSplit(receipt.terms().reference()))
                    .map(split -> new SplitReceipt(split, receipt)));
  }
}
