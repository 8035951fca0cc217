package io.nereid.cli;

import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.CoordinatedUpgrade;
import io.nereid.cluster.operator.WatchtowerDrain;
import io.nereid.runtime.config.ClientConfig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid operator upgrade}. */
@Command(
    name = "upgrade",
    description =
        "Restarts all processes at once, for a release that cannot talk to the running one. Payments pause.")
@SuppressWarnings("NullAway.Init")
final class UpgradeCommand implements Callable<Integer> {
  private record Result(List<String> restarted, long recoveryMillis) {}

  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Option(
      names = "--prepare-command",
      paramLabel = "SHELL_COMMAND",
      defaultValue =
          "ssh \"$NODE_HOST\" sudo /opt/nereid/nereid node --prepare --config \"/etc/nereid/$NODE\"",
      description =
          "Runs the new release's 'node --prepare' for NODE on NODE_HOST. Default: ${DEFAULT-VALUE}")
  String prepareCommand;

  @Option(
      names = "--command",
      paramLabel = "SHELL_COMMAND",
      defaultValue = NodeShellCommand.DEFAULT_RESTART,
      description = "Restarts the node NODE on NODE_HOST. Default: ${DEFAULT-VALUE}")
  String restartCommand;

  @Option(
      names = "--timeout",
      defaultValue = "10m",
      description = "For the network to recover. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Option(names = "--force", description = "Begin although a node is down or fails a check.")
  boolean force;

  @Override
  public Integer call() {
    Deployment deployment = options.getDeployment();
    WatchtowerDrain.requireFinished(deployment);
    ClientConfig network = deployment.readNetwork();
    try (StatusClient client = new StatusClient(network, StatusCommand.TIMEOUT)) {
      CoordinatedUpgrade upgrade =
          new CoordinatedUpgrade(network.topology(), client::assessNetwork);
      List<String> processes = upgrade.planRestarts(force);
      if (options.isDryRun) {
        return options.printPlan(output, "restart " + processes + " at once");
      } else if (processes.isEmpty()) {
        output.printResult(
            new Result(processes, 0),
            "Every process can talk to this release. 'nereid operator restart' upgrades them under load.");
        return 0;
      }
      // A machine that is replaced later gets its directory from here.
      deployment.upgradeFiles(null);
      Duration recoveryTime =
          upgrade.upgradeProcesses(
              processes,
              new NodeShellCommand(
                      "--prepare-command", prepareCommand, "Preparing", deployment, output)
                  ::runForAll,
              NodeShellCommand.ofRestart(restartCommand, deployment, output)::runForAll,
              timeout);
      output.printResult(
          new Result(processes, recoveryTime.toMillis()),
          "Upgraded %d processes. The network was healthy %d s after their stop."
              .formatted(processes.size(), Math.ceilDiv(recoveryTime.toMillis(), 1000)));
      return 0;
    }
  }
}
