package io.nereid.cli;

import io.nereid.client.Connection;
import io.nereid.client.rpc.Futures;
import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.TopologyPublisher;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The options of every {@code nereid operator} command. */
@SuppressWarnings("NullAway.Init")
final class OperatorOptions {
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(3);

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
  int changeFiles(Supplier<Integer> change) {
    return isDryRun ? change.get() : getDeployment().runExclusively(change);
  }

  /**
   * Like {@link #changeFiles}, and sends the topology to the nodes. It does so even if nothing has
   * changed, which finishes an interrupted run.
   */
  int changeTopology(Output output, Supplier<Integer> change) {
    return changeFiles(
        () -> {
          Topology previous = getDeployment().readNetwork().topology();
          int exitCode = change.get();
          ClientConfig next = getDeployment().readNetwork();
          if (!isDryRun && next.signedTopology() != null) {
            publishTopology(previous, next, output);
          }
          return exitCode;
        });
  }

  private static void publishTopology(Topology previous, ClientConfig next, Output output) {
    TopologyPublisher.Result result;
    try (StatusClient client = new StatusClient(next, StatusCommand.TIMEOUT)) {
      result = client.publishTopology(previous, next);
    }
    if (!result.conflicts().isEmpty()) {
      output.printProgress(
          "warning: nodes refused the change, so this deployment directory is not the newest: "
              + result.conflicts().getFirst());
    } else if (result.accepted().isEmpty()) {
      output.printProgress(
          "warning: no node took the change. Copy the deployment's client.json to any running node.");
    } else {
      output.printProgress(
          "%d nodes have revision %d of the topology. The gateways%s fetch it from them."
              .formatted(
                  result.accepted().size(),
                  next.getRevision(),
                  result.unreached().isEmpty() ? "" : " and " + result.unreached()));
    }
  }

  /** Keeps the zone keys that can only forge evidence off the machine that gets {@code process}. */
  void deleteReplacedKeys(String process, Output output) {
    try (Connection connection = openConnection()) {
      connection
          .await(
              () ->
                  Futures.emptyOn(
                      ErrorCode.UNAVAILABLE,
                      connection.getNetwork().getLedger().getHead(HEAD_TIMEOUT)))
          .ifPresentOrElse(
              head -> getDeployment().deleteReplacedKeys(process, head),
              () ->
                  output.printProgress(
                      "warning: the ledger does not answer, so the directory of %s keeps any replaced zone key."
                          .formatted(process)));
    }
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
