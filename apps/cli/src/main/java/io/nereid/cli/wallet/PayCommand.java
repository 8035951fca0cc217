package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.cli.OutputFile;
import io.nereid.client.Amounts;
import io.nereid.client.Wallet;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.config.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet pay}. */
@Command(
    exitCodeOnExecutionException = PaymentReport.ERROR_EXIT_CODE,
    description = "Pays an address or an invoice, once per recipient and reference.")
@SuppressWarnings("NullAway.Init")
final class PayCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin ReferenceOption reference;

  @Parameters(
      index = "0",
      paramLabel = "RECIPIENT",
      description = "An address, or an invoice's URI.")
  String recipient;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "AMOUNT",
      description = "Such as 12.50. With an invoice, the amount that it must have.")
  @Nullable String amountText;

  @Option(names = "--receipt", paramLabel = "FILE", description = "Write the receipt there.")
  @Nullable Path receiptFile;

  @Override
  public Integer call() throws IOException {
    Amounts amounts = options.readAmounts();
    OutputFile receiptOutput =
        receiptFile == null
            ? null
            : OutputFile.check("--receipt", receiptFile, OutputFile.Kind.RECEIPT);

    PaymentResult result = recipient.contains(":") ? payInvoice(amounts) : payAddress(amounts);
    int exitCode = PaymentReport.fromResult(result, amounts).print(output);
    if (receiptOutput != null && result.toReceipt().isPresent()) {
      JsonFiles.write(
          receiptOutput.path(),
          result.toSplitReceipt().<Record>map(proof -> proof).orElse(result.toReceipt().get()));
    }
    return exitCode;
  }

  private PaymentResult payAddress(Amounts amounts) {
    Address address = Address.parse(recipient);
    if (amountText == null) {
      throw new CommandException("AMOUNT is missing");
    }
    long amount = amounts.parse(amountText);
    try (Wallet wallet = options.open()) {
      return reference.sendPayment(wallet, address, amount, output);
    }
  }

  private PaymentResult payInvoice(Amounts amounts) {
    Invoice invoice = Invoice.parseUri(recipient);
    invoice.verify(options.getDirectory().readKeyFile().networkId());
    Invoice.Terms terms = invoice.terms();
    if (reference.reference != null) {
      throw new CommandException("--reference does not apply to an invoice, which has its own");
    }
    if (amountText == null) {
      if (Terminal.findConsole().isEmpty()) {
        throw new CommandException(
            "the invoice is for %s; without a terminal to confirm that, pass the expected AMOUNT after it"
                .formatted(amounts.format(terms.amount())));
      }
      Terminal.confirm(
          Terminal.sanitize(
              "Pay %s to %s%s for '%s'?"
                  .formatted(
                      amounts.format(terms.amount()),
                      terms.merchant(),
                      terms.shares() == null
                          ? ""
                          : terms.shares().stream()
                              .map(share -> ReceiptCommand.describePart(share, amounts))
                              .collect(Collectors.joining(", ", " (of which ", ")")),
                      terms.description().isEmpty() ? terms.reference() : terms.description())));
    } else if (amounts.parse(amountText) != terms.amount()) {
      throw new CommandException(
          "the invoice is for " + amounts.format(terms.amount()) + ", not " + amountText);
    }
    try (Wallet wallet = options.open()) {
      return wallet.pay(invoice);
    }
  }
}
