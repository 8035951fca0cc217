package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentLookup;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet status}. */
@Command(
    exitCodeOnExecutionException = PaymentReport.ERROR_EXIT_CODE,
    description = "Shows what became of a payment, or lists the unresolved ones. It never pays.")
@SuppressWarnings("NullAway.Init")
final class PaymentStatusCommand implements Callable<Integer> {
  private record Unpaid(
      PaymentResult.Status status, @Nullable String message, Address recipient, String reference) {}

  private record Unresolved(List<PaymentReport> payments) {}

  @Mixin Output output;
  @Mixin WalletOptions options;

  @Parameters(
      arity = "0..1",
      paramLabel = "RECIPIENT",
      description =
          "An address, or an invoice's URI. Default: list the unresolved payments, offline.")
  @Nullable String recipient;

  @Option(
      names = {"-r", "--reference"},
      paramLabel = "TEXT",
      description = "The payment's reference.")
  @Nullable String reference;

  @Override
  public Integer call() throws IOException {
    if ((recipient != null && !recipient.contains(":")) != (reference != null)) {
      throw new CommandException("give an address with --reference, an invoice, or neither");
    }
    if (recipient == null) {
      return options.readWallet(options.timeout, this::printUnresolved);
    }
    if (reference != null) {
      return printPayment(Address.parse(recipient), reference);
    }
    Invoice.Terms terms = Invoice.parseUri(recipient).terms();
    return printPayment(terms.merchant(), terms.reference());
  }

  private PaymentLookup findPayment(Address address, String text) throws IOException {
    try {
      return options.readWallet(options.timeout, wallet -> wallet.getPayment(address, text));
    } catch (WalletDirectory.LockedException locked) {
      PaymentLookup lookup = findWithTemporaryStore(address, text);
      // The process that holds the lock may have sent a transfer that is not signed yet.
      return lookup.status() == PaymentResult.Status.NOT_FOUND
          ? new PaymentLookup(PaymentResult.Status.UNKNOWN, locked.getMessage(), null, null)
          : lookup;
    }
  }

  private PaymentLookup findWithTemporaryStore(Address address, String text) throws IOException {
    Path directory = Files.createTempDirectory("nereid-status");
    try {
      JsonFiles.writeSecret(
          directory.resolve(ClientConfig.FILE_NAME), options.getDirectory().readConfig());
      try (Wallet wallet = Wallet.open(new WalletDirectory(directory), options.unlock())) {
        wallet.setTimeout(options.timeout);
        return wallet.getPayment(address, text);
      }
    } finally {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private int printPayment(Address address, String text) throws IOException {
    PaymentLookup lookup = findPayment(address, text);
    return printLookup(
        output, options.readAmounts(), lookup, address, text, PaymentReport.LOOKUP_COMMAND);
  }

  static int printLookup(
      Output output,
      Amounts amounts,
      PaymentLookup lookup,
      Address address,
      String text,
      String lookupCommand) {
    DebitEvidence debit = lookup.debit();
    if (debit != null) {
      Receipt receipt = lookup.receipt();
      Split split = lookup.split();
      Payment payment =
          split == null || !split.reference().equals(debit.terms().reference())
              ? new Payment(address, debit.terms().amount(), debit.terms().reference())
              : Payment.fromSplit(split);
      return PaymentReport.fromResult(
              new PaymentResult(
                  lookup.status(),
                  payment,
                  false,
                  null,
                  lookup.message(),
                  debit,
                  receipt == null ? null : receipt.credit()),
              amounts)
          .print(output, lookupCommand);
    }
    output.printResult(
        new Unpaid(lookup.status(), lookup.message(), address, text),
        PaymentReport.describeStatus(
            lookup.status(),
            false,
            "'" + Terminal.sanitize(text) + "' to " + address,
            lookup.message(),
            lookupCommand));
    return PaymentReport.getExitCode(lookup.status());
  }

  private int printUnresolved(Wallet wallet) {
    List<PaymentReport> payments =
        wallet.listUnresolvedPayments().stream()
            .map(result -> PaymentReport.fromResult(result, wallet.getAmounts()))
            .toList();
    output.printResult(
        new Unresolved(payments),
        payments.isEmpty()
            ? "No unresolved payments."
            : payments.stream()
                .map(
                    payment ->
                        "%-8s %16s  %s  %s"
                            .formatted(
                                Terminal.toLowerCase(payment.status()),
                                wallet.getAmounts().format(payment.amount()),
                                payment.recipient(),
                                Terminal.sanitize(payment.reference())))
                .collect(Collectors.joining("\n")));
    return 0;
  }
}
