package io.nereid.cli;

import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.cluster.operator.ProcedureRecord;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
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
  private static final Duration MAX_RECORD_AGE = Duration.ofMinutes(10);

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
      description =
          "Makes this zone's top-up happen once. Default: that of an interrupted run, or a new one.")
  @Nullable String nonceText;

  @Mixin BondSource source;

  @Option(names = "--timeout", defaultValue = "1m", description = "Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() {
    try (Connection connection = options.openConnection()) {
      Amounts amounts = new Amounts(connection.getNetwork().getGenesis().currency());
      long amount = amounts.parse(amountText);
      Ranges.requirePositive("AMOUNT in minor units", amount);
      ZoneOperator operator = options.createOperator(connection, zone, output);
      connection.await(() -> operator.readAccount(timeout));
      SigningKey sourceKey = source.readKey();
      ProcedureRecord<Hash> record =
          ProcedureRecord.of(
              options.getDeployment(), "top-up-of-zone-" + zone + "-by-" + amount, Hash.class);
      Optional<Hash> earlierNonce =
          Optional.ofNullable(nonceText).map(Hash::parse).or(() -> findRecentNonce(record));
      // An earlier run may have moved the money already.
      boolean needsBalance =
          earlierNonce.isEmpty()
              || (sourceKey != null
                  && !connection.await(
                      () ->
                          operator.isTopUpFunded(sourceKey, amount, earlierNonce.get(), timeout)));
      if (needsBalance) {
        source.requireBalance(connection, amount, timeout);
      }
      if (options.isDryRun) {
        return options.printPlan(
            output,
            "raise the bond of zone "
                + zone
                + " by "
                + amounts.format(amount)
                + (needsBalance
                    ? ""
                    : ", if its nonce is unused and the balance, which was not checked, suffices"));
      }
      Hash nonce = earlierNonce.orElseGet(() -> Hash.generate(new SecureRandom()));
      record.recordStart(nonce);
      output.printProgress("The nonce is " + nonce + ". If this run is interrupted, repeat it.");
      if (sourceKey != null) {
        connection.await(() -> operator.fundTopUp(sourceKey, amount, nonce, timeout));
      }
      Int128 bond = connection.await(() -> operator.topUpBond(amount, nonce, timeout)).bond();
      output.printResult(
          new Result(zone, amount, nonce, bond),
          "The bond of zone " + zone + " is " + amounts.format(bond) + ".");
      record.recordCompletion();
      return 0;
    }
  }

  /** An old record may belong to a top-up that has happened, so that this one would do nothing. */
  private static Optional<Hash> findRecentNonce(ProcedureRecord<Hash> record) {
    Optional<Hash> nonce = record.findUnfinished();
    if (nonce.isPresent() && record.getAge().compareTo(MAX_RECORD_AGE) > 0) {
      throw new CommandException(
          ("a top-up of this zone and AMOUNT was interrupted %d minutes ago. Finish it with"
                  + " --nonce %s, and then repeat this command if you want a second one.")
              .formatted(record.getAge().toMinutes(), nonce.get()));
    }
    return nonce;
  }
}
