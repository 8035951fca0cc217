package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.ChannelViewer;
import io.nereid.client.Wallet;
import io.nereid.client.rpc.Chain;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Receipt;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet refund}. */
@Command(
    exitCodeOnExecutionException = PaymentReport.ERROR_EXIT_CODE,
    description = "Returns all or part of a received payment. Its refunds never exceed it.")
@SuppressWarnings("NullAway.Init")
final class RefundCommand implements Callable<Integer> {
  /** The ways to name the payment. */
  static final class Original {
    @Option(
        names = {"-r", "--reference"},
        paramLabel = "TEXT",
        description = "The payment's reference, if no other payment has it.")
    @Nullable String reference;

    @Option(
        names = "--sequence",
        paramLabel = "N",
        description = "The payment's sequence in 'history --chain received'.")
    @Nullable Long sequence;

    @Option(names = "--receipt", paramLabel = "FILE", description = "The payment's receipt.")
    @Nullable Path receiptFile;
  }

  @Mixin Output output;
  @Mixin WalletOptions options;

  @ArgGroup(multiplicity = "1")
  Original original;

  @Parameters(arity = "0..1", paramLabel = "AMOUNT", description = "Default: the whole payment.")
  @Nullable String amountText;

  @Option(
      names = "--key",
      paramLabel = "TEXT",
      description = "Names a partial refund, such as the returned item. One key refunds once.")
  @Nullable String key;

  @Override
  public Integer call() {
    Amounts amounts = options.readAmounts();
    Long amount = amountText == null ? null : amounts.parse(amountText);
    if (amount != null && key == null) {
      throw new CommandException(
          "a partial refund needs --key, so that a retry differs from a second refund");
    }
    try (Wallet wallet = options.open()) {
      Receipt receipt = findReceipt(wallet.getViewer());
      PaymentResult result =
          wallet.refund(
              receipt,
              amount != null ? amount : receipt.terms().amount(),
              Objects.requireNonNullElse(key, RefundReference.FULL_REFUND_KEY));
      return PaymentReport.fromResult(result, amounts).print(output);
    }
  }

  private Receipt findReceipt(ChannelViewer viewer) {
    if (original.receiptFile != null) {
      return ReceiptCommand.readReceipt(original.receiptFile);
    }
    List<CreditRecord> credits =
        original.reference != null
            ? viewer.findByReference(Chain.CREDITS, original.reference, 2)
            : viewer
                .readPage(Chain.CREDITS, Objects.requireNonNull(original.sequence), 1)
                .records();
    String selector =
        original.reference != null
            ? "reference '" + original.reference + "'"
            : "sequence " + original.sequence;
    if (credits.size() > 1) {
      throw new CommandException(
          "several payments have "
              + selector
              + "; list them with 'history --reference', and use --sequence");
    }
    return credits.stream()
        .findFirst()
        .map(CreditRecord::toReceipt)
        .orElseThrow(() -> new CommandException("no received payment has " + selector));
  }
}
