package io.nereid.cli;

import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.NodeReplacement;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator move-replica}. */
@Command(
    name = "move-replica",
    description = "Moves a group's replica to another or a new zone server.")
@SuppressWarnings("NullAway.Init")
final class MoveReplicaCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(paramLabel = "REPLICA", description = "For example zone-3-1. Its whole group moves.")
  String name;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "SERVER",
      description = "For example server-9.")
  String server;

  @Option(names = "--host", description = "The host of a new server.")
  @Nullable String host;

  @Option(names = "--site", description = "The site of a new host, if the network has sites.")
  @Nullable String site;

  @Option(names = "--peer-port", description = "Default: a free one of the host.")
  @Nullable Integer peerPort;

  @Option(names = "--http-port", description = "Default: a free one of the host.")
  @Nullable Integer httpPort;

  @Override
  public Integer call() {
    return options.changeTopology(output, this::moveReplica);
  }

  private int moveReplica() {
    Deployment deployment = options.getDeployment();
    ClientConfig network = deployment.readNetwork();
    Topology topology = network.topology();
    NodeId replica = topology.getGroupReplica(NodeId.parse(name));
    Topology.Node previous = topology.getNode(replica);
    if (server.equals(previous.server())) {
      output.printResult(previous, replica + " is already on " + server + ".");
      return 0;
    }
    Topology next =
        deployment.avoidRetiredUrls(
            NodeReplacement.planMove(topology, replica, server, host, site, peerPort, httpPort),
            peerPort,
            httpPort);
    try (StatusClient client = new StatusClient(network, StatusCommand.TIMEOUT)) {
      NodeReplacement.requireRestartable(
          topology, client.assessNetwork(), List.of(previous.getProcessName(), server));
    }
    if (options.isDryRun) {
      return options.printPlan(
          output,
          "move replica %d of the zones %s from %s to %s"
              .formatted(
                  replica.index(), topology.getGroup(replica.zone()), previous.server(), server));
    }
    options.deleteReplacedKeys(previous.getProcessName(), output);
    deployment.moveReplica(replica, next);
    output.printResult(
        next.getNode(replica),
        "Copy %s to its host, and start or restart it.%s"
            .formatted(
                deployment.getProcessDirectory(server),
                next.listServers().contains(previous.server())
                    ? ""
                    : " Stop %s, which has no replica left.".formatted(previous.server())));
    return 0;
  }
}
