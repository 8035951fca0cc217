package io.nereid.cli;

import io.nereid.cluster.FreePorts;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.ZoneMover;
import io.nereid.node.config.Hosts;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that move zones. */
@SuppressWarnings("NullAway.Init")
final class MoveOptions {
  @Option(
      names = "--first-port",
      description = "The first of a new group's six ports. Default: free ones of each host.")
  @Nullable Integer firstPort;

  @Option(
      names = "--timeout",
      defaultValue = "15m",
      description = "For each wait, such as for copied files. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  ZoneMover openMover(Deployment deployment, Output output) {
    return new ZoneMover(deployment, timeout, output::printProgress);
  }

  /**
   * Returns the first port of the next new group. On a loopback host, other programs have ports
   * too.
   */
  @Nullable Integer takeFirstPort(Topology topology) {
    int count = 2 * NodeId.REPLICAS_PER_ZONE;
    Integer port = firstPort;
    if (port != null) {
      firstPort = port + count;
      return port;
    }
    return topology.nodes().stream().allMatch(node -> Hosts.isLoopback(node.host()))
        ? FreePorts.findRange(count)
        : null;
  }
}
