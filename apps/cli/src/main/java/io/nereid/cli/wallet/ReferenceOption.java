package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.Wallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.core.Address;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The name that makes an operation safe to repeat. */
final class ReferenceOption {
  @Option(
      names = {"-r", "--reference"},
      paramLabel = "TEXT",
      description =
          "Repeating the command with the same reference moves the money once. Default: a random one.")
  @Nullable String reference;

  /** A generated reference is printed first, so that a killed command can still be repeated. */
  String getOrGenerate(Output output) {
    if (reference == null) {
      reference = Payment.generateReference(new SecureRandom());
      output.printProgress("Using --reference " + reference);
    }
    return reference;
  }

  PaymentResult sendPayment(Wallet wallet, Address recipient, long amount, Output output) {
    return reference == null
        ? wallet.payWithNewReference(new Payment(recipient, amount, getOrGenerate(output)))
        : wallet.pay(recipient, amount, reference);
  }
}
