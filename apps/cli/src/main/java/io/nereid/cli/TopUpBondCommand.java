package io.nereid.cli;

import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.KeyFiles;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator top-up-bond}. */
@Command(
    name = "top-up-bond",
    description = "Moves money from the operator's ledger account to a zone's bond.")
@SuppressWarnings("NullAway.Init")
final class TopUpBondCommand implements Callable<Integer> {
  private record Result(int zone, long amount, Hash nonce, Int128 bond) {}

  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Option(names = "--zone", required = true, description = "The zone's number.")
  int zone;

  @Parameters(paramLabel = "AMOUNT", description = "A decimal amount, such as 5000.00.")
  String amountText;

  @Option(
      names = "--nonce",
      paramLabel = "HEX",
      description = "The nonce of an interrupted run, so that the top-up happens once.")
  @Nullable String nonceText;

  @Option(
      names = "--fund-from",
      paramLabel = "KEY_FILE",
      description = "First move AMOUNT from this key's ledger account, such as the treasury's.")
  @Nullable Path sourceKeyFile;

  @Option(names = "--timeout", defaultValue = "1m", description = "Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() {
    try (Connection connection = options.openConnection()) {
      Amounts amounts = new Amounts(connection.getNetwork().getGenesis().currency());
      long amount = amounts.parse(amountText);
      Hash nonce = nonceText == null ? Hash.generate(new SecureRandom()) : Hash.parse(nonceText);
      ZoneOperator operator = options.createOperator(connection, zone, output);
      output.printProgress("If this run is interrupted, repeat it with --nonce " + nonce);
      if (sourceKeyFile != null) {
        SigningKey sourceKey = KeyFiles.read(sourceKeyFile);
        connection.await(() -> operator.fundAccount(sourceKey, amount, nonce, timeout));
      }
      Int128 bond = connection.await(() -> operator.topUpBond(amount, nonce, timeout)).bond();
      output.printResult(
          new Result(zone, amount, nonce, bond),
          "The bond of zone " + zone + " is " + amounts.format(bond) + ".");
      return 0;
    }
  }
}
