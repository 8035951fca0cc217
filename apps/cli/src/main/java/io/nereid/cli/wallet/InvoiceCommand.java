package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.cli.OutputFile;
import io.nereid.client.Amounts;
import io.nereid.client.merchant.QrCode;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.SecretFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet invoice}. */
@Command(
    description =
        "Signs a payment request, and prints its URI. Find its payment with 'history --reference'.")
@SuppressWarnings("NullAway.Init")
final class InvoiceCommand implements Callable<Integer> {
  private record Result(
      String uri,
      String reference,
      String decimalAmount,
      String currency,
      Invoice invoice,
      @Nullable Hash splitHash) {}

  @Mixin Output output;
  @Mixin WalletOptions options;

  @Parameters(paramLabel = "AMOUNT", description = "Such as 12.50.")
  String amountText;

  @Option(
      names = {"-r", "--reference"},
      paramLabel = "TEXT",
      required = true,
      description = "Unique to this invoice, such as the order number.")
  String reference;

  @Option(
      names = "--description",
      paramLabel = "TEXT",
      defaultValue = "",
      description = "Shown to the payer.")
  String description;

  @Option(
      names = "--expires-in",
      paramLabel = "DURATION",
      defaultValue = "1h",
      description = "Default: ${DEFAULT-VALUE}.")
  Duration lifetime;

  @Option(
      names = "--share",
      paramLabel = "ADDRESS=AMOUNT",
      description = "A part of AMOUNT for another recipient, such as a platform's fee. Up to 15.")
  List<String> shareTexts = new ArrayList<>();

  @Option(names = "--qr", description = "Also draw the QR code on standard error.")
  boolean drawQrCode;

  @Option(
      names = "--qr-file",
      paramLabel = "FILE",
      description = "Write the QR code as a PNG image.")
  @Nullable Path qrFile;

  @Override
  public Integer call() throws IOException {
    Amounts amounts = options.readAmounts();
    long amount = amounts.parse(amountText);
    OutputFile qrOutput =
        qrFile == null ? null : OutputFile.check("--qr-file", qrFile, OutputFile.Kind.QR_CODE);
    Invoice invoice =
        options
            .unlock()
            .signInvoice(
                amount,
                reference,
                description,
                options.computeExpiry(lifetime),
                shareTexts.isEmpty()
                    ? null
                    : shareTexts.stream().map(text -> parseShare(text, amounts)).toList());
    options.getDirectory().getIssuedInvoices().saveInvoice(invoice);
    Split split = invoice.terms().toSplit();
    if (qrOutput != null) {
      ByteArrayOutputStream png = new ByteArrayOutputStream();
      new QrCode(invoice).writePng(png);
      SecretFiles.writePublic(qrOutput.path(), png.toByteArray());
    }

    if (drawQrCode) {
      output.printProgress(new QrCode(invoice).toTerminalText());
    }
    output.printResult(
        new Result(
            invoice.toUri(),
            invoice.terms().reference(),
            amounts.toDecimal(amount),
            amounts.currency().code(),
            invoice,
            split == null ? null : split.computeHash()),
        invoice.toUri());
    return 0;
  }

  private static Split.Part parseShare(String text, Amounts amounts) {
    int separator = text.indexOf('=');
    if (separator < 0) {
      throw new CommandException("--share is '" + text + "', expected ADDRESS=AMOUNT");
    }
    return new Split.Part(
        Address.parse(text.substring(0, separator)), amounts.parse(text.substring(separator + 1)));
  }
}
