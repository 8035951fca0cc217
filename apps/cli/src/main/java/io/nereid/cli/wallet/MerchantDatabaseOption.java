package io.nereid.cli.wallet;

import io.nereid.client.WalletDirectory;
import io.nereid.merchant.store.Database;
import io.nereid.runtime.config.SecretFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that locates a merchant server's database. */
final class MerchantDatabaseOption {
  @Option(
      names = "--database",
      paramLabel = "URL",
      defaultValue = "${env:NEREID_MERCHANT_DATABASE}",
      description =
          "jdbc:postgresql://HOST/NAME?user=USER. Default: NEREID_MERCHANT_DATABASE, or SQLite in the wallet.")
  @Nullable String url;

  Database open(WalletDirectory wallet) {
    return new Database(
        url != null
            ? url
            : Database.toSqliteUrl(
                SecretFiles.createDirectories(wallet.path().resolve("merchant"))
                    .resolve("merchant.db")));
  }
}
