package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.net.URI;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options and steps of the commands that add one node. */
@SuppressWarnings("NullAway.Init")
final class NodeAddition {
  @Parameters(paramLabel = "HOST", description = "The node's DNS name or IP address.")
  String host;

  @Option(names = "--site", description = "The site of a new host, if the network has sites.")
  @Nullable String site;

  @Option(names = "--peer-port", description = "Default: a free one of the host.")
  @Nullable Integer peerPort;

  @Option(names = "--http-port", description = "Default: a free one of the host.")
  @Nullable Integer httpPort;

  /** Returns the exit code. {@code placement} appends a node of {@code role} to a topology. */
  int addNode(
      NodeId.Role role,
      BiFunction<Topology, NetworkSpec.Machine, Topology> placement,
      @Nullable Integer streamPort,
      OperatorOptions options,
      Output output) {
    Deployment deployment = options.getDeployment();
    NetworkSpec.Machine machine =
        new NetworkSpec.Machine(host, peerPort, httpPort, streamPort, null, site);
    Topology topology = deployment.readNetwork().topology();
    for (Topology.Node node : topology.nodes()) {
      if (node.name().role() == role
          && node.host().equals(machine.host())
          && (httpPort == null || httpPort == URI.create(node.url()).getPort())) {
        output.printResult(
            node,
            "%s is already at %s. For a second one on that host, pass another --http-port."
                .formatted(node.name(), node.url()));
        return 0;
      }
    }
    Topology next =
        deployment.avoidRetiredUrls(
            placement.apply(topology, machine), peerPort, httpPort, streamPort);
    Topology.Node added = next.nodes().getLast();
    if (options.isDryRun) {
      return options.printPlan(output, "issue " + added.name() + " at " + added.url());
    }
    deployment.addNodes(next);
    output.printResult(
        added,
        "Issued %s. Copy it to the host, and start %s from it."
            .formatted(deployment.getNodeDirectory(added.name()).path(), added.name()));
    return 0;
  }
}
