package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.store.KeyFile;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.ApiKeys;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.RestoreGuard;
import io.nereid.merchant.store.Schema;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The commands on API keys. They change the database, so they work with or without a running
 * server.
 */
@SuppressWarnings("NullAway.Init")
abstract class MerchantKeyCommand implements Callable<Integer> {
  record Result(Object json, String text) {}

  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin MerchantDatabaseOption databaseOption;

  abstract Result apply(ApiKeys keys, Amounts amounts);

  @Override
  public Integer call() {
    KeyFile keyFile = options.getDirectory().readKeyFile();
    Amounts amounts = options.readAmounts();
    try (Database database = databaseOption.open(options.getDirectory())) {
      Schema.migrate(database, keyFile.networkId(), keyFile.address());
      Result result = database.call(sql -> apply(new ApiKeys(sql), amounts));
      new RestoreGuard(database, options.getDirectory().path()).mergeRevocations();
      output.printResult(result.json, result.text);
    }
    return 0;
  }

  @Command(
      name = "create-key",
      description = "Creates an API key, and prints its secret this once.")
  static final class Create extends MerchantKeyCommand {
    @Parameters(paramLabel = "NAME", description = "A name that no key has had.")
    String name;

    @Option(
        names = "--scopes",
        paramLabel = "SCOPE",
        split = ",",
        required = true,
        description = "Any of read, invoice, charge, refund, payout and webhook.")
    List<ApiKey.Scope> scopes;

    @Option(
        names = "--daily-limit",
        paramLabel = "AMOUNT",
        description =
            "The most that it may spend in a UTC day, or 'none'. Required with refund or payout.")
    @Nullable String dailyLimit;

    @Override
    Result apply(ApiKeys keys, Amounts amounts) {
      if (dailyLimit == null
          && (scopes.contains(ApiKey.Scope.REFUND) || scopes.contains(ApiKey.Scope.PAYOUT))) {
        throw new CommandException(
            "a key that can spend needs --daily-limit AMOUNT, or --daily-limit none");
      }
      String secret =
          keys.createKey(
              name,
              scopes,
              dailyLimit == null || dailyLimit.equals("none") ? null : amounts.parse(dailyLimit));
      return new Result(Map.of("name", name, "secret", secret), secret);
    }
  }

  @Command(
      name = "revoke-key",
      description = "Revokes an API key at once, and cancels its payments that have not started.")
  static final class Revoke extends MerchantKeyCommand {
    @Parameters(paramLabel = "NAME", description = "The key's name.")
    String name;

    @Override
    Result apply(ApiKeys keys, Amounts amounts) {
      keys.revokeKey(name);
      return new Result(Map.of("name", name, "revoked", true), "Revoked " + name + ".");
    }
  }

  @Command(name = "list-keys", description = "Prints the API keys, without their secrets.")
  static final class ListAll extends MerchantKeyCommand {
    @Override
    Result apply(ApiKeys keys, Amounts amounts) {
      List<ApiKey> all = keys.listKeys();
      return new Result(
          Map.of("keys", all),
          all.isEmpty()
              ? "No API keys."
              : all.stream().map(key -> formatKey(key, amounts)).collect(Collectors.joining("\n")));
    }

    private static String formatKey(ApiKey key, Amounts amounts) {
      return key.name()
          + " "
          + key.scopes().toString().toLowerCase(Locale.ROOT)
          + (key.dailyLimit() == null ? "" : " " + amounts.format(key.dailyLimit()) + " a day")
          + (key.revoked() ? " revoked" : "");
    }
  }
}
