package io.nereid.cli;

import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.RollingRestart;
import io.nereid.cluster.operator.WatchtowerDrain;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import java.time.Duration;
import java.util.ArrayList;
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
      defaultValue = NodeShellCommand.DEFAULT_RESTART,
      description = "Restarts the node NODE on NODE_HOST. Default: ${DEFAULT-VALUE}")
  String shellCommand;

  @Option(
      names = "--timeout",
      defaultValue = "10m",
      description = "For each node to recover. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Option(
      names = "--allow-expired",
      description =
          "Restarts processes whose certificates have expired by the local clock, and stopped ones, together and without checks.")
  boolean allowExpired;

  @Override
  public Integer call() {
    Deployment deployment = options.getDeployment();
    WatchtowerDrain.requireFinished(deployment);
    ClientConfig network = deployment.readNetwork();
    Topology topology = network.topology();
    List<String> processes =
        names.isEmpty()
            ? List.copyOf(topology.getProcesses().keySet())
            : names.stream().distinct().toList();
    try (StatusClient client = new StatusClient(network, StatusCommand.TIMEOUT)) {
      RollingRestart restart = new RollingRestart(topology, client::assessNetwork, allowExpired);
      if (options.isDryRun) {
        return options.printPlan(output, "restart " + restart.planRestarts(processes));
      }
      NodeShellCommand command = NodeShellCommand.ofRestart(shellCommand, deployment, output);
      List<String> remaining = new ArrayList<>(processes);
      List<String> restarted;
      try {
        restarted =
            restart.restartProcesses(
                processes,
                process -> {
                  command.runFor(process);
                  remaining.remove(process);
                },
                timeout);
      } catch (RuntimeException e) {
        if (remaining.size() < processes.size() && !remaining.isEmpty()) {
          output.printProgress(
              "A repeated command restarts every process again. To restart only the others, name them: "
                  + String.join(" ", remaining));
        }
        throw e;
      }
      output.printResult(Map.of("restarted", restarted), "Restarted " + restarted + ".");
      return 0;
    }
  }
}
