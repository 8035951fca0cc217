package io.nereid.cli.wallet;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code nereid wallet}. */
@Command(
    name = "wallet",
    description = "Holds a channel's key and evidence, and pays and receives with it.",
    footer =
        "%nA payment exits with 0 if it is final, 1 if abandoned, 3 if pending, 4 if unknown and 5 if not sent.")
public final class WalletCommand {
  private WalletCommand() {}

  /**
   * Returns the command with only the subcommand {@code name}, if it has one, for a faster start.
   */
  public static CommandLine create(String name) {
    Map<String, Supplier<Object>> factories = new LinkedHashMap<>();
    factories.put("create", () -> new CreateCommand());
    factories.put("address", () -> new AddressCommand());
    factories.put("deposit", () -> new DepositCommand());
    factories.put("pay", () -> new PayCommand());
    factories.put("status", () -> new PaymentStatusCommand());
    factories.put("balance", () -> new BalanceCommand());
    factories.put("history", () -> new HistoryCommand());
    factories.put("watch", () -> new WatchCommand());
    factories.put("withdraw", () -> new WithdrawCommand());
    factories.put("invoice", () -> new InvoiceCommand());
    factories.put("refund", () -> new RefundCommand());
    factories.put("statement", () -> new StatementCommand());
    factories.put("summary", () -> new SummaryCommand());
    factories.put("payouts", () -> new PayoutsCommand());
    factories.put("device", () -> new DeviceCommand());
    factories.put("mandate", () -> new MandateCommand());
    factories.put("hold", () -> new HoldCommand());
    factories.put("delegate", () -> new DelegateCommand());
    factories.put("revoke", () -> new RevokeCommand());
    factories.put("passphrase", () -> new PassphraseCommand());
    factories.put("compact", () -> new CompactCommand());
    factories.put("export", () -> new ExportCommand());
    factories.put("restore", () -> new RestoreCommand());
    factories.put("exit", () -> new ExitCommand());
    factories.put("exit-status", () -> new ExitStatusCommand());
    if (factories.containsKey(name)) {
      factories.keySet().retainAll(List.of(name));
    }
    CommandLine command = new CommandLine(new WalletCommand());
    factories.forEach((subcommand, factory) -> command.addSubcommand(subcommand, factory.get()));
    return command;
  }
}
