package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.MovePlan;
import io.nereid.cluster.operator.Rebalancer;
import io.nereid.cluster.operator.ZoneMover;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.Topology;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid operator rebalance}. */
@Command(
    name = "rebalance",
    description =
        "Plans moves from the zones' measured load: a group for each hot zone and each server, then even loads.")
@SuppressWarnings("NullAway.Init")
final class RebalanceCommand implements Callable<Integer> {
  private record Result(
      List<Long> entriesPerSecond, List<Rebalancer.Move> moves, boolean applied) {}

  @Mixin Output output;
  @Mixin OperatorOptions options;
  @Mixin MoveOptions moveOptions;

  @Option(
      names = "--apply",
      description = "Carry out the moves, one at a time. Default: only print them.")
  boolean isApplied;

  @Option(
      names = "--add-servers",
      split = ",",
      paramLabel = "SERVER=HOST[@SITE]",
      description = "New zone servers, each of which gets a group to lead.")
  List<String> addedServers = List.of();

  @Option(
      names = "--measure",
      defaultValue = "10s",
      description = "How long to measure the load. Default: ${DEFAULT-VALUE}.")
  Duration period;

  @Override
  public Integer call() {
    Deployment deployment = options.getDeployment();
    boolean changesNetwork = isApplied && !options.isDryRun;
    Ranges.require(
        "--measure, in milliseconds", period.toMillis(), 100, Duration.ofHours(1).toMillis());
    try (ZoneMover mover = moveOptions.openMover(deployment, output)) {
      MovePlan unfinished = mover.findUnfinished().orElse(null);
      if (unfinished != null && !changesNetwork) {
        throw new CommandException(
            "the move of " + unfinished.describe() + " is unfinished; --apply finishes it first");
      } else if (unfinished != null) {
        output.printProgress("Finishing the move of " + unfinished.describe());
        mover.moveZone(unfinished);
      }
      List<Double> loads = mover.measureLoads(period);
      List<Rebalancer.Move> moves =
          Rebalancer.planMoves(
              deployment.readNetwork().topology(), loads, mover.listIdleZones(), addedServers);
      String plan =
          moves.stream().map(move -> "\n  " + move.describe()).collect(Collectors.joining());
      if (options.isDryRun) {
        return options.printPlan(output, moves.isEmpty() ? "move no zone" : "run:" + plan + "\n");
      }
      for (Rebalancer.Move move : changesNetwork ? moves : List.<Rebalancer.Move>of()) {
        output.printProgress(move.describe());
        Topology topology = deployment.readNetwork().topology();
        MovePlan next =
            move.toPlan(
                topology, move.servers().isEmpty() ? null : moveOptions.takeFirstPort(topology));
        mover.checkPlan(next);
        mover.moveZone(next);
      }
      output.printResult(
          new Result(loads.stream().map(Math::round).toList(), moves, changesNetwork),
          moves.isEmpty()
              ? "No move would improve the balance."
              : changesNetwork
                  ? "Moved %d zones. Delete their keys from the hosts of their earlier groups."
                      .formatted(moves.size())
                  : "With --apply, the command would run:" + plan);
    }
    return 0;
  }
}
