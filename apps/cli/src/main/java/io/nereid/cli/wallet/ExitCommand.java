package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.Wallet;
import io.nereid.client.wallet.ExitResult;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.api.ExitView;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet exit}. */
@Command(
    description =
        "Closes the channel for good, and claims its balance on the ledger. It needs no zone.")
@SuppressWarnings("NullAway.Init")
final class ExitCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin WalletOptions options;

  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask for confirmation at a terminal.")
  boolean confirmed;

  @Override
  public Integer call() {
    options.unlock().requireOwnerKey("an exit");
    try (Wallet wallet = options.open()) {
      if (!confirmed) {
        Terminal.confirm("After an exit, " + wallet.getAddress() + " can never pay again. Exit?");
      }
      ExitResult result = wallet.exit();
      boolean queued = result.exit().phase() == ExitView.Phase.QUEUED;
      output.printResult(
          result,
          "Filed the exit with the latest evidence. "
              + ExportCommand.describeSource(result.evidenceSource())
              + "\n"
              + ExitStatusCommand.describeExit(result.exit(), wallet.getAmounts()));
      return PaymentReport.getExitCode(
          queued ? PaymentResult.Status.PENDING : PaymentResult.Status.FINAL);
    }
  }
}
