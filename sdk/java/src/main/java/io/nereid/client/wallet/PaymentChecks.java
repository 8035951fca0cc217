package io.nereid.client.wallet;

import io.nereid.client.Amounts;
import io.nereid.client.MisdecodedText;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The conditions that a payment must meet, given the wallet's history, before it is signed. */
record PaymentChecks(WalletContext wallet, Pipeline pipeline) {
  /** Returns the error of a payment whose reference {@code earlier} has used for other terms. */
  @Nullable ReferenceConflictException findConflict(Payment payment, @Nullable Transfer earlier) {
    if (earlier == null || payment.hasTerms(earlier)) {
      return null;
    }
    return earlier.split() == null && payment.shares() == null
        ? new ReferenceConflictException(payment, earlier.amount(), getAmounts())
        : new ReferenceConflictException(payment, earlier, getAmounts());
  }

  /** Returns the error of a payment that an earlier release may have made under a damaged text. */
  @Nullable ReferenceConflictException findMisdecodedPayment(Payment payment) {
    String misdecoded = MisdecodedText.decodeAsAscii(payment.toKey().reference());
    StateRecord paid =
        misdecoded.indexOf(MisdecodedText.REPLACEMENT) < 0
            ? null
            : wallet.store().getIndex().findPayment(payment.recipient(), misdecoded);
    return paid == null || paid.terms().amount() != payment.amount()
        ? null
        : new ReferenceConflictException(payment, misdecoded);
  }

  /** Returns the abandonment of {@code call} if it cannot be signed now. */
  @Nullable PaymentResult findViolation(PaymentCall call) {
    Payment payment = call.payment;
    if (wallet.store().isExiting()) {
      return PaymentResult.ofAbandonment(payment, AbandonReason.CHANNEL_EXITING, null);
    }
    Optional<Integer> payingZone = wallet.otherChannels().findPayingZone();
    if (payingZone.isPresent()) {
      return PaymentResult.ofAbandonment(
          payment, AbandonReason.OTHER_CHANNEL_OPEN, "zone " + payingZone.get());
    }
    if (wallet.clock().getTimeMillis() > call.terms.notAfter()) {
      return PaymentResult.ofAbandonment(payment, AbandonReason.INVOICE_EXPIRED, null);
    }
    if (wallet.clock().getTimeMillis() >= call.terms.maxExpiry()
        || pipeline.getMinExpiry() > call.terms.maxExpiry()) {
      return PaymentResult.ofAbandonment(payment, AbandonReason.EXPIRED, null);
    }
    long paymentLimit = wallet.signer().getPaymentLimit();
    if (payment.amount() > paymentLimit) {
      return PaymentResult.ofAbandonment(
          payment,
          AbandonReason.GRANT_LIMIT,
          "this device pays at most " + getAmounts().format(paymentLimit) + " at once");
    }
    Receipt original = call.terms.refunded();
    if (original != null) {
      Int128 refunded = pipeline.sumRefunds(payment.recipient(), original.debit().transfer().id());
      long limit = original.terms().amount();
      if (refunded.add(payment.amount()).isGreaterThan(Int128.of(limit))) {
        return PaymentResult.ofAbandonment(
            payment,
            AbandonReason.REFUND_EXCEEDS_PAYMENT,
            "%s of %s is refunded already"
                .formatted(getAmounts().format(refunded), getAmounts().format(limit)));
      }
    }
    return Int128.of(payment.amount()).isGreaterThan(pipeline.getSpendableTotals().computeBalance())
        ? PaymentResult.ofAbandonment(payment, AbandonReason.INSUFFICIENT_FUNDS, null)
        : null;
  }

  private Amounts getAmounts() {
    return new Amounts(wallet.network().getGenesis().currency());
  }
}
