package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.net.URI;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator add-gateway}. */
@Command(name = "add-gateway", description = "Adds a gateway to the network's topology.")
@SuppressWarnings("NullAway.Init")
final class AddGatewayCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(paramLabel = "HOST", description = "The gateway's DNS name or IP address.")
  String host;

  @Option(names = "--peer-port", description = "Default: a free one of the host.")
  @Nullable Integer peerPort;

  @Option(names = "--http-port", description = "Default: a free one of the host.")
  @Nullable Integer httpPort;

  @Option(names = "--stream-port", description = "Default: a free one of the host.")
  @Nullable Integer streamPort;

  @Override
  public Integer call() {
    Deployment deployment = options.getDeployment();
    NetworkSpec.Machine machine =
        new NetworkSpec.Machine(host, peerPort, httpPort, streamPort, null);
    Topology topology = deployment.readNetwork().topology();
    for (Topology.Node node : topology.nodes()) {
      if (node.name().role() == NodeId.Role.GATEWAY
          && node.host().equals(machine.host())
          && (httpPort == null || httpPort == URI.create(node.url()).getPort())) {
        output.printResult(
            node,
            "%s is already at %s. For a second gateway on that host, pass another --http-port."
                .formatted(node.name(), node.url()));
        return 0;
      }
    }
    Topology next = Placement.addGateway(topology, machine);
    Topology.Node gateway = next.nodes().getLast();
    if (options.isDryRun) {
      return options.printPlan(output, "issue " + gateway.name() + " at " + gateway.url());
    }
    deployment.addNodes(next);
    output.printResult(
        gateway,
        "Issued %s. Copy client.json to every other node, then start %s from it."
            .formatted(deployment.getNodeDirectory(gateway.name()).path(), gateway.name()));
    return 0;
  }
}
