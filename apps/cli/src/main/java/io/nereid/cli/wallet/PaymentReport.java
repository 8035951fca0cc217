package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import org.jspecify.annotations.Nullable;

/** The result of {@code pay}, {@code refund} and {@code withdraw}. */
record PaymentReport(
    PaymentResult.Status status,
    @Nullable AbandonReason reason,
    @Nullable String message,
    @Nullable Boolean finalityUnknown,
    boolean duplicate,
    Address recipient,
    long amount,
    String decimalAmount,
    String currency,
    String reference,
    @Nullable Hash transferId,
    @Nullable Long sequence,
    @Nullable Receipt receipt,
    @Nullable Split split) {
  /** Of a failure, which says nothing about the payment. The usual 1 would mean abandoned. */
  static final int ERROR_EXIT_CODE = 6;

  static final String LOOKUP_COMMAND = "nereid wallet status ADDRESS -r REFERENCE";

  static PaymentReport fromResult(PaymentResult result, Amounts amounts) {
    Payment payment = result.payment();
    DebitEvidence debit = result.debit();
    return new PaymentReport(
        result.status(),
        result.reason(),
        result.message(),
        result.isFinalityUnknown() ? true : null,
        result.duplicate(),
        payment.recipient(),
        payment.amount(),
        amounts.toDecimal(payment.amount()),
        amounts.currency().code(),
        payment.reference(),
        result.transferId(),
        debit == null ? null : debit.terms().sequence(),
        result.toReceipt().orElse(null),
        payment.toSplit(debit == null ? payment.reference() : debit.terms().reference()));
  }

  static int getExitCode(PaymentResult.Status status) {
    return switch (status) {
      case FINAL -> 0;
      case ABANDONED, NOT_FOUND, RECLAIMED -> 1;
      case PENDING -> 3;
      case UNKNOWN -> 4;
      case NOT_SENT -> 5;
    };
  }

  /** Prints the report, and returns the command's exit code. */
  int print(Output output) {
    return print(output, LOOKUP_COMMAND);
  }

  /** {@code lookupCommand} tells what became of the payment. */
  int print(Output output, String lookupCommand) {
    String summary =
        "%s %s to %s\n  reference  %s%s"
                .formatted(
                    decimalAmount,
                    currency,
                    recipient,
                    Terminal.sanitize(reference),
                    transferId == null ? "" : "\n  transfer   " + transferId)
            + (split == null ? "" : "\n  parts      " + split.parts().size());
    output.printResult(this, describeStatus(status, duplicate, summary, message, lookupCommand));

    return getExitCode(status);
  }

  static String describeStatus(
      PaymentResult.Status status,
      boolean duplicate,
      String summary,
      @Nullable String message,
      String lookupCommand) {
    String check = "'" + lookupCommand + "'";
    return switch (status) {
      case FINAL -> (duplicate ? "Final (paid earlier, not again): " : "Final: ") + summary;
      case PENDING ->
          "Pending: %s\nThe money has left irrevocably%s. %s confirms its arrival."
              .formatted(summary, message == null ? "" : " (" + message + ")", check);
      case ABANDONED -> "Abandoned: %s\nThis wallet paid nothing: %s.".formatted(summary, message);
      case NOT_FOUND ->
          "Not found: %s\nNobody has paid it so far, and this wallet is not paying it. Another device with the key may be."
              .formatted(summary);
      case UNKNOWN ->
          "Unknown: %s\nIt may have been paid (%s). %s finds out, without paying."
              .formatted(summary, message, check);
      case NOT_SENT ->
          "Not sent: %s\nThis command paid nothing (%s). Another copy of the wallet may have."
              .formatted(summary, message);
      case RECLAIMED ->
          "Reclaimed: %s\nThe recipient's zone was sealed, and the money came back."
              .formatted(summary);
    };
  }
}
