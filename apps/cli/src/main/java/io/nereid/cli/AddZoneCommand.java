package io.nereid.cli;

import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.ZonePlanner;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator add-zone}. */
@Command(
    name = "add-zone",
    description =
        "Adds a zone to the topology, and issues its keys. 'register-zone' then opens it.")
@SuppressWarnings("NullAway.Init")
final class AddZoneCommand implements Callable<Integer> {
  private record Result(int zone, List<String> processes, List<NodeId> watchtowers) {}

  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(paramLabel = "ZONE", description = "The next unused number.")
  int zone;

  @Option(
      names = "--on",
      split = ",",
      paramLabel = "SERVER_OR_HOST",
      description =
          "Three zone servers, or hosts for new processes. Default: the servers with the fewest zones.")
  List<String> targets = List.of();

  @Option(
      names = "--sites",
      split = ",",
      paramLabel = "SITE",
      description = "The site of each host of --on, if the network has sites and a host is new.")
  List<String> sites = List.of();

  @Option(
      names = "--watchtowers",
      split = ",",
      paramLabel = "NODE",
      description = "Three watchtowers. Default: those with the fewest zones.")
  List<String> watchtowers = List.of();

  @Option(
      names = "--first-port",
      description = "The first of the replicas' six ports. Default: free ones of each host.")
  @Nullable Integer firstPort;

  @Override
  public Integer call() {
    return options.changeTopology(output, this::addZone);
  }

  private int addZone() {
    Deployment deployment = options.getDeployment();
    ClientConfig network = deployment.readNetwork();
    Topology topology = network.topology();
    Ranges.require("ZONE", zone, network.genesis().zones().size(), topology.getZoneCount());
    if (zone < topology.getZoneCount()) {
      output.printResult(describeZone(topology), "The topology already has zone " + zone + ".");
      return 0;
    }
    Topology next =
        deployment.avoidRetiredUrls(
            ZonePlanner.planZone(
                topology,
                targets,
                sites,
                watchtowers.stream().map(NodeId::parse).toList(),
                firstPort),
            firstPort);
    try (StatusClient client = new StatusClient(network, StatusCommand.TIMEOUT)) {
      List<Problem> blockers =
          client.assessNetwork().problems().stream()
              .filter(it -> it.disqualifying() && it.node() != null)
              .toList();
      if (!blockers.isEmpty()) {
        throw new CommandException("a new zone needs a restart of every node, but " + blockers);
      }
    }
    Result result = describeZone(next);
    if (options.isDryRun) {
      return options.printPlan(
          output,
          "add zone %d on %s, with %s".formatted(zone, result.processes, result.watchtowers));
    }
    deployment.addNodes(next);
    output.printResult(
        result,
        String.join(
            "\n",
            "1. Copy the directories of %s and %s to their hosts, and client.json to every other node."
                .formatted(result.processes, result.watchtowers),
            "2. Start any new process, and run 'nereid operator restart'.",
            "3. Run 'nereid operator register-zone %d --bond AMOUNT'.".formatted(zone)));
    return 0;
  }

  private Result describeZone(Topology topology) {
    return new Result(
        zone,
        NodeId.listReplicas(zone).stream()
            .map(node -> topology.getNode(node).getProcessName())
            .toList(),
        topology.getWatchtowers(zone));
  }
}
