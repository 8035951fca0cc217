package io.nereid.cli;

import io.nereid.client.Connection;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.NodeReplacement;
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
    description = "Issues a new replica or watchtower, and revokes the old one's certificates.")
@SuppressWarnings("NullAway.Init")
final class ReplaceNodeCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(paramLabel = "NODE", description = "For example zone-3-1 or watchtower-0.")
  String name;

  @Option(names = "--host", description = "Default: the node's current host.")
  @Nullable String host;

  @Option(names = "--peer-port", description = "Default: unchanged, or a free one of a new host.")
  @Nullable Integer peerPort;

  @Option(names = "--http-port", description = "Default: unchanged, or a free one of a new host.")
  @Nullable Integer httpPort;

  @Option(names = "--force", description = "Replace the node although its peers are not ready.")
  boolean force;

  @Override
  public Integer call() {
    NodeId node = NodeId.parse(name);
    try (Connection connection = options.openConnection()) {
      List<NodeId> unready =
          connection.await(() -> NodeReplacement.listUnreadyPeers(connection.getNetwork(), node));
      if (!unready.isEmpty() && !force) {
        throw new CommandException(
            ("a new %s copies its data from peers, but %s are not ready. Start them first."
                    + " Pass --force if they run and wait for this node. If a zone has lost two"
                    + " replicas' disks, pass --force and then rebuild the zone.")
                .formatted(node, unready));
      }
    }
    Deployment deployment = options.getDeployment();
    output.printResult(
        NodeReplacement.reissueNode(deployment, node, host, peerPort, httpPort),
        "Issued %s. Copy revoked.json and client.json to every other node, then start the new %s from it."
            .formatted(deployment.getNodeDirectory(node).path(), node));
    return 0;
  }
}
