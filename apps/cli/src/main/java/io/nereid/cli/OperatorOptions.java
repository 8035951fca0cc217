package io.nereid.cli;

import io.nereid.client.Connection;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.KeyFiles;
import java.nio.file.Files;
import java.nio.file.Path;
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

  Deployment getDeployment() {
    return new Deployment(Files.isRegularFile(path) ? path.resolveSibling("") : path);
  }

  Connection openConnection() {
    return Connection.open(getDeployment().readNetwork());
  }

  ZoneOperator createOperator(Connection connection, int zone, Output output) {
    SigningKey key = KeyFiles.read(getDeployment().getOperatorKeyFile());
    return new ZoneOperator(connection.getNetwork(), key, zone, output::printProgress);
  }
}
