package io.nereid.cli;

import io.nereid.cli.bench.BenchCommand;
import io.nereid.cli.wallet.DemoCommand;
import io.nereid.cli.wallet.ListenCommand;
import io.nereid.cli.wallet.MerchantCommand;
import io.nereid.cli.wallet.ReceiptCommand;
import io.nereid.cli.wallet.WalletCommand;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/** The table of subcommands, in the order of the help text. */
final class Subcommands {
  private Subcommands() {}

  /** Returns factories, since picocli's reflection on every command would slow each start. */
  static Map<String, Supplier<Object>> listFactories(String... arguments) {
    Map<String, Supplier<Object>> factories = new LinkedHashMap<>();
    // Development.
    factories.put("demo", () -> new DemoCommand());
    factories.put("dev", () -> new DevCommand());

    // Wallets and merchants.
    factories.put("wallet", () -> WalletCommand.create(arguments.length > 1 ? arguments[1] : ""));
    factories.put("merchant", () -> new MerchantCommand());
    factories.put("listen", () -> new ListenCommand());
    factories.put("receipt", () -> new ReceiptCommand());

    // Operations.
    factories.put("init", () -> new InitCommand());
    factories.put("node", () -> new NodeCommand());
    factories.put("status", () -> new StatusCommand());

    factories.put("console", () -> new ConsoleCommand());
    factories.put("operator", () -> new OperatorCommand());
    factories.put("support", () -> new SupportCommand());
    factories.put("policy", () -> new PolicyCommand());
    // Verification.
    factories.put("audit", () -> new AuditCommand());
    factories.put("simulate", () -> new SimulateCommand());
    factories.put("bench", () -> new BenchCommand());
    factories.put("chaos", () -> new ChaosCommand());

    return factories;
  }
}
