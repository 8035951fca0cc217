package io.nereid.cli;

import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.ProcedureRecord;
import io.nereid.cluster.operator.RollingRestart;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator restart}. */
@Command(
    name = "restart",
    description = "Restarts nodes one at a time, and refuses to stop one that a zone needs.")
@SuppressWarnings("NullAway.Init")
final class RestartCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(paramLabel = "NODE", description = "Default: every node.")
  List<String> names = List.of();

  @Option(
      names = "--command",
      paramLabel = "SHELL_COMMAND",
      defaultValue = "ssh \"$NODE_HOST\" sudo systemctl restart \"nereid@$NODE\"",
      description = "Restarts the node NODE on NODE_HOST. Default: ${DEFAULT-VALUE}")
  String shellCommand;

  @Option(
      names = "--timeout",
      defaultValue = "10m",
      description = "For each node to recover. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() {
    Deployment deployment = options.getDeployment();
    ClientConfig network = deployment.readNetwork();
    Topology topology = network.topology();
    List<NodeId> nodes =
        names.isEmpty()
            ? topology.listNames()
            : names.stream().map(NodeId::parse).distinct().toList();
    try (StatusClient client = new StatusClient(network, StatusCommand.TIMEOUT)) {
      RollingRestart restart =
          new RollingRestart(
              topology,
              client::assessNetwork,
              ProcedureRecord.of(deployment, "restart", RollingRestart.Intent.class));
      if (options.isDryRun) {
        return options.printPlan(output, "restart " + restart.planRestarts(nodes));
      }
      List<NodeId> restarted =
          restart.restartNodes(nodes, node -> runShellCommand(topology.getNode(node)), timeout);
      output.printResult(Map.of("restarted", restarted), "Restarted " + restarted + ".");
      return 0;
    }
  }

  private void runShellCommand(Topology.Node node) {
    output.printProgress("Restarting " + node.name());
    // Standard output is reserved for the result.
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", "exec >&2\n" + shellCommand)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(Map.of("NODE", node.name().toString(), "NODE_HOST", node.host()));
    try {
      int exitCode = builder.start().onExit().join().exitValue();
      if (exitCode != 0) {
        throw new CommandException(
            "--command exited with %d for %s. Repeat the command to continue."
                .formatted(exitCode, node.name()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
