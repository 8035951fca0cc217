package io.nereid.cli;

import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.cluster.operator.ZoneRegistration;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.ClientConfig;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator register-zone}. */
@Command(
    name = "register-zone",
    description = "Registers a zone of 'add-zone' on the ledger, which cannot be undone.")
@SuppressWarnings("NullAway.Init")
final class RegisterZoneCommand implements Callable<Integer> {
  private record Result(int zone, Int128 bond) {}

  @Mixin Output output;
  @Mixin OperatorOptions options;
  @Mixin BondSource source;

  @Parameters(paramLabel = "ZONE", description = "The zone's number.")
  int zone;

  @Option(
      names = "--bond",
      required = true,
      paramLabel = "AMOUNT",
      description = "A decimal amount, such as 5000.00.")
  String bondText;

  @Option(names = "--timeout", defaultValue = "1m", description = "Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() {
    Deployment deployment = options.getDeployment();
    ClientConfig network = deployment.readNetwork();
    if (zone < network.genesis().zones().size() || zone >= network.topology().getZoneCount()) {
      throw new CommandException(
          "ZONE is " + zone + ", expected one that 'operator add-zone' has added");
    }
    Amounts amounts = new Amounts(network.genesis().currency());
    long bond = amounts.parse(bondText);
    Ranges.requirePositive("AMOUNT in minor units", bond);
    try (Connection connection = options.openConnection()) {
      ZoneOperator operator = options.createOperator(connection, zone, output);
      ZoneRegistration registration = new ZoneRegistration(deployment, connection, zone);
      if (!registration.isRegistered(timeout)) {
        try (StatusClient client = new StatusClient(network, StatusCommand.TIMEOUT)) {
          registration.checkPreconditions(client.assessNetwork(), timeout);
        }
        if (!registration.isFunded(bond, source.readKey(), timeout)) {
          source.requireBalance(connection, bond, timeout);
        }
        if (options.isDryRun) {
          return options.printPlan(
              output, "register zone " + zone + " with a bond of " + amounts.format(bond));
        }
        registration.registerZone(operator, bond, source.readKey(), timeout);
      }
      connection.await(() -> operator.waitForLeader(0, timeout));
      Int128 posted = connection.await(() -> operator.readAccount(timeout)).bond();
      output.printResult(
          new Result(zone, posted),
          "Zone %d is open, with a bond of %s.".formatted(zone, amounts.format(posted)));
      return 0;
    }
  }
}
