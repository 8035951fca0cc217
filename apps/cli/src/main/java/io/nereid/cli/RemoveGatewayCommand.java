package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.Placement;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nereid operator remove-gateway}. */
@Command(
    name = "remove-gateway",
    description = "Removes a gateway from the topology, and revokes its certificates.")
@SuppressWarnings("NullAway.Init")
final class RemoveGatewayCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(paramLabel = "GATEWAY", description = "For example gateway-1.")
  String name;

  @Override
  public Integer call() {
    NodeId gateway = NodeId.parse(name);
    Deployment deployment = options.getDeployment();
    if (options.isDryRun) {
      Topology next = Placement.removeGateway(deployment.readNetwork().topology(), gateway);
      return options.printPlan(
          output, "revoke " + gateway + ", and keep " + next.listNames(NodeId.Role.GATEWAY));
    }
    deployment.removeGateway(gateway);
    output.printResult(
        Map.of("removed", gateway),
        "Removed "
            + gateway
            + ". Stop it, and copy revoked.json and client.json to every other node.");
    return 0;
  }
}
