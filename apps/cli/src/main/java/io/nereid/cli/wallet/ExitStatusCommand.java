package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Address;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet exit-status}. */
@Command(description = "Shows the progress of the channel's exit on the ledger.")
@SuppressWarnings("NullAway.Init")
final class ExitStatusCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin WalletOptions options;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "Wait this long for the payout; exit with 3 if it is not paid by then.")
  @Nullable Duration wait;

  @Override
  public Integer call() {
    Address channel = options.getDirectory().readAddress();
    try (Connection connection = options.connect()) {
      ExitView exit = readExit(connection, channel);
      Duration limit = wait;
      if (limit != null && !isPaid(exit)) {
        NetworkClient network = connection.getNetwork();
        LedgerHttpClient ledger = network.getLedger();
        exit =
            connection
                .await(
                    () ->
                        ledger.pollUntilFound(
                            timeout ->
                                ledger
                                    .findExit(channel, timeout)
                                    .thenApply(view -> view.filter(ExitStatusCommand::isPaid)),
                            Deadline.after(network.getLoop(), limit)))
                .orElseGet(() -> readExit(connection, channel));
      }
      if (exit.phase() != ExitView.Phase.QUEUED) {
        options.getDirectory().recordExit(channel);
      }
      output.printResult(exit, describeExit(exit, options.readAmounts()));
      return limit == null || isPaid(exit)
          ? 0
          : PaymentReport.getExitCode(PaymentResult.Status.PENDING);
    }
  }

  static String describeExit(ExitView exit, Amounts amounts) {
    String claim = "The exit of " + amounts.format(exit.balance());
    return switch (exit.phase()) {
      case QUEUED -> claim + " waits for a ledger block. File it again until it is included.";
      case AWAITING_ACKNOWLEDGEMENT ->
          claim + " waits until the zone acknowledges it or is sealed.";
      case CHALLENGE_WINDOW -> claim + " is due in " + exit.blocksUntilDue() + " ledger blocks.";
      case AWAITING_ATTESTATION ->
          claim + " waits for two of the sealed zone's watchtowers, or for the fallback.";
      case DUE -> claim + " is due, and waits for funds or block space.";
      case PAID ->
          "The exit has paid "
              + amounts.format(exit.paidTotal())
              + " to "
              + Address.ofLedgerAccount(exit.channel().key())
              + ".";
    };
  }

  private ExitView readExit(Connection connection, Address channel) {
    return connection
        .await(() -> connection.getNetwork().getLedger().findExit(channel, options.timeout))
        .orElseThrow(() -> new CommandException("the ledger has no exit of " + channel));
  }

  private static boolean isPaid(ExitView exit) {
    return exit.phase() == ExitView.Phase.PAID;
  }
}
