package io.nereid.cli;

import io.nereid.client.Connection;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.ClientConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The options of every {@code nereid operator} command. */
@SuppressWarnings("NullAway.Init")
final class OperatorOptions {
  @Option(
      names = {"--deployment", "--cluster"},
      paramLabel = "DIR",
      required = true,
      description =
          "The output of 'nereid init', or a development cluster's directory or cluster.json.")
  Path path;

  @Option(names = "--dry-run", description = "Check every precondition, and change nothing.")
  boolean isDryRun;

  /** Prints the result of a dry run, and returns its exit code. */
  int printPlan(Output output, String plan) {
    output.printResult(
        Map.of("dry_run", true, "plan", plan),
        "Every check passed. The command would " + plan + ".");
    return 0;
  }

  Deployment getDeployment() {
    return new Deployment(Files.isRegularFile(path) ? path.resolveSibling("") : path);
  }

  /** Returns the exit code of {@code change}, which rewrites files that it has read. */
  int changeTopology(Supplier<Integer> change) {
    return isDryRun ? change.get() : getDeployment().runExclusively(change);
  }

  /** Bypasses the gateways, so that a procedure works while they are down. */
  Connection openConnection() {
    ClientConfig network = getDeployment().readNetwork();
    return Connection.open(network.withTopology(network.topology().withoutGateways()));
  }

  ZoneOperator createOperator(Connection connection, int zone, Output output) {
    SigningKey key = getDeployment().readOperatorKey();
    return new ZoneOperator(connection.getNetwork(), key, zone, output::printProgress);
  }
}
