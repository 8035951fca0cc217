package io.nereid.client.wallet;

import io.nereid.protocol.channel.Split;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * What is known about a recipient and a reference, without any attempt to pay.
 *
 * @param status never {@code NOT_SENT} or {@code ABANDONED}, which are verdicts on a call
 * @param message the cause, if the status is {@code UNKNOWN}, or if {@link #isFinalityUnknown}
 * @param debit present once the sender's zone has signed; it has the amount, or that of a split's
 *     first part
 * @param receipt present once the recipient's zone has signed
 * @param split the parts of a payment with shares, once the wallet has read them all
 */
public record PaymentLookup(
    PaymentResult.Status status,
    @Nullable String message,
    @Nullable DebitEvidence debit,
    @Nullable Receipt receipt,
    @Nullable Split split) {
  public PaymentLookup(
      PaymentResult.Status status,
      @Nullable String message,
      @Nullable DebitEvidence debit,
      @Nullable Receipt receipt) {
    this(status, message, debit, receipt, null);
  }

  static PaymentLookup fromResult(PaymentResult result) {
    return fromResult(result, null);
  }

  static PaymentLookup fromResult(PaymentResult result, @Nullable Split split) {
    return new PaymentLookup(
        result.status(), result.message(), result.debit(), result.toReceipt().orElse(null), split);
  }

  /**
   * Returns true if the status is {@code PENDING}, but the recipient may already have the money.
   * Otherwise a pending payment was not final when the lookup began.
   */
  public boolean isFinalityUnknown() {
    return status == PaymentResult.Status.PENDING && message != null;
  }

  /** Returns this lookup, given that a server has confirmed its status. */
  PaymentLookup withKnownFinality() {
    return isFinalityUnknown() ? new PaymentLookup(status, null, debit, receipt) : this;
  }

  static PaymentLookup ofNotFound() {
    return new PaymentLookup(PaymentResult.Status.NOT_FOUND, null, null, null);
  }

  static PaymentLookup ofUnknown(String message) {
    return new PaymentLookup(PaymentResult.Status.UNKNOWN, message, null, null);
  }
}
