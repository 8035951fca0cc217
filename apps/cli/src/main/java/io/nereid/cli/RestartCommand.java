package io.nereid.cli;

import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.ProcedureRecord;
import io.nereid.cluster.operator.RollingRestart;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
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
    description = "Restarts processes one at a time, and refuses to stop one that a zone needs.")
@SuppressWarnings("NullAway.Init")
final class RestartCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(paramLabel = "NODE", description = "Nodes or servers. Default: all.")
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
    List<String> processes =
        names.isEmpty()
            ? List.copyOf(topology.getProcesses().keySet())
            : names.stream().distinct().toList();
    try (StatusClient client = new StatusClient(network, StatusCommand.TIMEOUT)) {
      RollingRestart restart =
          new RollingRestart(
              topology,
              client::assessNetwork,
              ProcedureRecord.of(deployment, "restart", RollingRestart.Intent.class));
      if (options.isDryRun) {
        return options.printPlan(output, "restart " + restart.planRestarts(processes));
      }
      List<String> restarted =
          restart.restartProcesses(
              processes, name -> runShellCommand(topology.getProcess(name).getFirst()), timeout);
      output.printResult(Map.of("restarted", restarted), "Restarted " + restarted + ".");
      return 0;
    }
  }

  private void runShellCommand(Topology.Node node) {
    output.printProgress("Restarting " + node.getProcessName());
    // Standard output is reserved for the result.
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", "exec >&2\n" + shellCommand)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(Map.of("NODE", node.getProcessName(), "NODE_HOST", node.host()));
    try {
      int exitCode = builder.start().onExit().join().exitValue();
      if (exitCode != 0) {
        throw new CommandException(
            "--command exited with %d for %s. Repeat the command to continue."
                .formatted(exitCode, node.getProcessName()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
