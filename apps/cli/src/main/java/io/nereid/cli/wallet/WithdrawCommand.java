package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.Wallet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet withdraw}. */
@Command(
    exitCodeOnExecutionException = PaymentReport.ERROR_EXIT_CODE,
    description =
        "Moves money from the channel to the wallet's ledger account. The channel stays open.")
@SuppressWarnings("NullAway.Init")
final class WithdrawCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin ReferenceOption reference;

  @Parameters(paramLabel = "AMOUNT", description = "Such as 12.50.")
  String amountText;

  @Override
  public Integer call() {
    Amounts amounts = options.readAmounts();
    long amount = amounts.parse(amountText);
    try (Wallet wallet = options.open()) {
      return PaymentReport.fromResult(
              reference.sendPayment(wallet, wallet.getLedgerAccount(), amount, output), amounts)
          .print(output);
    }
  }
}
