package io.nereid.cli;

import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.NodeReplacement;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator replace}. */
@Command(
    name = "replace",
    description =
        "Issues a new server, replica, watchtower, gateway or copy of the ledger, and revokes the old one's certificates.")
@SuppressWarnings("NullAway.Init")
final class ReplaceNodeCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(
      paramLabel = "NODE",
      description = "For example server-2, zone-3-1, watchtower-0 or ledger-1.")
  String name;

  @Option(names = "--host", description = "Default: the node's current host.")
  @Nullable String host;

  @Option(names = "--site", description = "Default: that of the host's other nodes, or unchanged.")
  @Nullable String site;

  @Option(names = "--peer-port", description = "Default: unchanged, or a free one of a new host.")
  @Nullable Integer peerPort;

  @Option(
      names = "--http-port",
      description =
          "Default: unchanged, or a free one of a new host. A gateway behind a public URL keeps it.")
  @Nullable Integer httpPort;

  @Option(names = "--stream-port", description = "A gateway's. Default: as for --http-port.")
  @Nullable Integer streamPort;

  @Option(names = "--force", description = "Replace the node although its peers are not ready.")
  boolean force;

  @Override
  public Integer call() {
    return options.changeTopology(output, this::replaceNode);
  }

  private int replaceNode() {
    Deployment deployment = options.getDeployment();
    ClientConfig network = deployment.readNetwork();
    try (StatusClient client = new StatusClient(network, StatusCommand.TIMEOUT)) {
      List<NodeId> unready =
          NodeReplacement.listUnreadyPeers(network.topology(), client.assessNetwork(), name);
      if (!unready.isEmpty() && !force) {
        throw new CommandException(
            ("a new %s copies its data from peers, but %s are not ready. Start them first."
                    + " Pass --force if they run and wait for this node. If a zone has lost two"
                    + " replicas' disks, pass --force and then rebuild the zone.")
                .formatted(name, unready));
      }
    }
    NodeReplacement.Target target =
        NodeReplacement.chooseTarget(
            network.topology(), name, host, site, peerPort, httpPort, streamPort);
    if (options.isDryRun) {
      return options.printPlan(
          output,
          "issue a new %s on %s, and revoke the old one".formatted(name, target.machine().host()));
    }
    if (network.topology().listHostedNodes(name).getFirst().role() == NodeId.Role.ZONE) {
      options.deleteReplacedKeys(name, output);
    }
    output.printResult(
        deployment.reissueProcess(name, target.machine(), target.isolation()).getFirst(),
        "Issued %s. Copy it to the host, and start the new %s from it."
            .formatted(deployment.getProcessDirectory(name), name));
    return 0;
  }
}
