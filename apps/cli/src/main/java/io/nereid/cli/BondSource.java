package io.nereid.cli;

import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.KeyFiles;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The ledger account that pays a bond: the operator's, unless {@code --fund-from} names another.
 */
final class BondSource {
  @Option(
      names = "--fund-from",
      paramLabel = "KEY_FILE",
      description = "First move AMOUNT from this key's ledger account, such as the treasury's.")
  @Nullable Path keyFile;

  @Nullable SigningKey readKey() {
    return keyFile == null ? null : KeyFiles.read(keyFile);
  }

  void requireBalance(Connection connection, long amount, Duration timeout) {
    Genesis genesis = connection.getNetwork().getGenesis();
    SigningKey key = readKey();
    PublicKey payer = key == null ? genesis.operatorKey() : key.getPublicKey();
    long balance =
        connection
            .await(() -> connection.getNetwork().getLedger().getAccount(payer, timeout))
            .balance();
    if (balance < amount) {
      Amounts amounts = new Amounts(genesis.currency());
      throw new CommandException(
          "AMOUNT is %s, but the ledger account of %s holds %s; name another with --fund-from"
              .formatted(
                  amounts.format(amount),
                  keyFile == null ? "the operator" : keyFile,
                  amounts.format(balance)));
    }
  }
}
