package io.nereid.cli;

import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.WatchtowerDrain;
import io.nereid.cluster.operator.WatchtowerMove;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator drain-watchtower}. */
@Command(
    name = "drain-watchtower",
    description = "Moves a watchtower's zones to others of the pool, with rolling restarts.")
@SuppressWarnings("NullAway.Init")
final class DrainWatchtowerCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(paramLabel = "WATCHTOWER", description = "For example watchtower-3.")
  String name;

  @Option(
      names = "--to",
      split = ",",
      paramLabel = "WATCHTOWER",
      description = "Those that may take the zones. Default: the whole pool.")
  List<String> candidates = List.of();

  @Option(names = "--zone", split = ",", description = "The zones to move. Default: all.")
  List<Integer> zones = List.of();

  @Option(
      names = "--command",
      required = true,
      paramLabel = "SHELL_COMMAND",
      description = "Installs NODE_DIRECTORY on NODE_HOST, and restarts the node NODE there.")
  String shellCommand;

  @Option(
      names = "--timeout",
      defaultValue = "1h",
      description = "For each node to recover or copy the history. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() {
    NodeId source = NodeId.parse(name);
    Deployment deployment = options.getDeployment();
    ClientConfig network = deployment.readNetwork();
    List<WatchtowerMove> moves = new ArrayList<>();
    WatchtowerDrain.findUnfinishedMove(deployment)
        .filter(move -> move.source().equals(source))
        .ifPresentOrElse(moves::add, () -> WatchtowerDrain.requireFinished(deployment));
    boolean isResumed = !moves.isEmpty();
    Topology topology =
        isResumed ? moves.getFirst().applyTo(network.topology()) : network.topology();
    moves.addAll(
        WatchtowerMove.planMoves(
            topology, source, zones, candidates.stream().map(NodeId::parse).toList()));
    String plan =
        moves.isEmpty()
            ? "no zone"
            : moves.stream().map(WatchtowerMove::toString).collect(Collectors.joining(", then "));
    try (StatusClient client = new StatusClient(network, StatusCommand.TIMEOUT)) {
      WatchtowerDrain drain =
          new WatchtowerDrain(
              deployment,
              client::assessNetwork,
              NodeShellCommand.ofRestart(shellCommand, deployment, output)::runFor,
              timeout);
      if (!isResumed) {
        moves.forEach(drain::checkPreconditions);
      }
      if (options.isDryRun) {
        return options.printPlan(output, "move " + plan);
      }
      moves.forEach(drain::executeMove);
    }
    List<Integer> remaining = deployment.readNetwork().topology().listAssignedZones(source);
    output.printResult(
        Map.of("moves", moves, "remaining_zones", remaining),
        remaining.isEmpty()
            ? "Moved %s. 'nereid operator remove-watchtower %s' removes it.".formatted(plan, source)
            : "Moved %s. %s keeps the zones %s.".formatted(plan, source, remaining));
    return 0;
  }
}
