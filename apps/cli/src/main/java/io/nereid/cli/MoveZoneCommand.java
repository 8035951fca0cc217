package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.MovePlan;
import io.nereid.cluster.operator.ZoneMover;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator move-zone}. */
@Command(
    name = "move-zone",
    description =
        "Moves a running zone to another or a new group. It keeps its key, chain and addresses.")
@SuppressWarnings("NullAway.Init")
final class MoveZoneCommand implements Callable<Integer> {
  private record Result(int zone, List<Integer> group, List<String> processes) {}

  @Mixin Output output;
  @Mixin OperatorOptions options;
  @Mixin MoveOptions moveOptions;

  @Parameters(paramLabel = "ZONE", description = "Any but the first zone of its group.")
  int zone;

  @Option(
      names = "--to-group",
      paramLabel = "ZONE",
      description = "Any zone of the target group. Default: a new group.")
  @Nullable Integer member;

  @Option(
      names = "--on",
      split = ",",
      paramLabel = "SERVER[=HOST[@SITE]]",
      description =
          "The three servers of a new group; the first leads. A new server needs its host. Default: those with the fewest zones.")
  List<String> servers = List.of();

  @Option(names = "--cancel", description = "Give up a move that still waits for its target.")
  boolean isCancellation;

  @Override
  public Integer call() {
    Deployment deployment = options.getDeployment();
    Topology topology = deployment.readNetwork().topology();
    Ranges.require("ZONE", zone, 0, topology.getZoneCount() - 1);
    if (member != null) {
      Ranges.require("--to-group", member, 0, topology.getZoneCount() - 1);
      if (!servers.isEmpty()) {
        throw new CommandException(
            "--on names the servers of a new group, but --to-group is " + member);
      }
    }
    try (ZoneMover mover = moveOptions.openMover(deployment, output)) {
      MovePlan plan = mover.findUnfinished().orElse(null);
      if (plan != null
          && (plan.zone() != zone
              || !isRequested(topology, plan.targetGroup(), plan.listServers()))) {
        throw new CommandException(
            "the move of %s is unfinished; run 'operator move-zone %d' first, or with --cancel"
                .formatted(plan.describe(), plan.zone()));
      } else if (isCancellation) {
        return cancelMove(mover, plan);
      } else if (plan == null && isInPlace(topology)) {
        return printResult("is already in", "");
      } else if (plan == null) {
        plan =
            member != null
                ? MovePlan.toGroup(topology, zone, member)
                : MovePlan.toNewGroup(topology, zone, servers, moveOptions.takeFirstPort(topology));
        mover.checkPlan(plan);
      }
      if (options.isDryRun) {
        return options.printPlan(output, "move " + plan.describe());
      }
      mover.moveZone(plan);
    }
    return printResult("is in", " Delete its key from the hosts of its earlier group.");
  }

  /** Without options, the command continues any move of the zone. */
  private boolean isRequested(Topology topology, int targetGroup, List<String> processes) {
    return member != null
        ? topology.getGroup(member).getFirst() == targetGroup
        : servers.isEmpty()
            || (targetGroup == zone
                && servers.stream().map(MovePlan::parseServerName).toList().equals(processes));
  }

  private boolean isInPlace(Topology topology) {
    List<Integer> group = topology.getGroup(zone);
    return (member != null || group.size() == 1)
        && isRequested(topology, group.getFirst(), listProcesses(topology));
  }

  private int cancelMove(ZoneMover mover, @Nullable MovePlan plan) {
    if (plan == null) {
      return printResult("has no unfinished move, and is in", "");
    } else if (options.isDryRun) {
      return options.printPlan(output, "cancel the move of " + plan.describe());
    }
    mover.cancelMove(plan);
    return printResult(
        "stays in",
        " Delete its key from the target's hosts"
            + (plan.addedReplicas().isEmpty()
                ? "."
                : ", and restart or stop " + plan.listServers() + "."));
  }

  private int printResult(String state, String advice) {
    Topology topology = options.getDeployment().readNetwork().topology();
    Result result = new Result(zone, topology.getGroup(zone), listProcesses(topology));
    output.printResult(
        result,
        "Zone %d %s the group %s, on %s.%s"
            .formatted(zone, state, result.group, result.processes, advice));
    return 0;
  }

  private List<String> listProcesses(Topology topology) {
    return NodeId.listReplicas(zone).stream()
        .map(node -> topology.getNode(node).getProcessName())
        .toList();
  }
}
