package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.Placement;
import io.nereid.cluster.operator.WatchtowerDrain;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nereid operator remove-gateway} and {@code remove-watchtower}. */
@SuppressWarnings("NullAway.Init")
abstract class RemoveNodeCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(paramLabel = "NODE", description = "Its name in the topology.")
  String name;

  private final NodeId.Role role;

  private RemoveNodeCommand(NodeId.Role role) {
    this.role = role;
  }

  @Command(
      name = "remove-gateway",
      description = "Removes a gateway from the topology, and revokes its certificates.")
  static final class Gateway extends RemoveNodeCommand {
    Gateway() {
      super(NodeId.Role.GATEWAY);
    }

    @Override
    Topology planRemoval(Deployment deployment, NodeId node) {
      return Placement.removeGateway(deployment.readNetwork().topology(), node);
    }
  }

  @Command(
      name = "remove-watchtower",
      description = "Removes a drained watchtower from the topology, and revokes its certificates.")
  static final class Watchtower extends RemoveNodeCommand {
    Watchtower() {
      super(NodeId.Role.WATCHTOWER);
    }

    @Override
    Topology planRemoval(Deployment deployment, NodeId node) {
      WatchtowerDrain.requireFinished(deployment);
      return Placement.removeWatchtower(deployment.readNetwork().topology(), node);
    }
  }

  /** Checks the preconditions, and returns the topology without {@code node}. */
  abstract Topology planRemoval(Deployment deployment, NodeId node);

  @Override
  public Integer call() {
    return options.changeTopology(output, this::removeNode);
  }

  private int removeNode() {
    NodeId node = NodeId.parse(name);
    Deployment deployment = options.getDeployment();
    boolean isRemoved = node.role() == role && deployment.isRemoved(node);
    Topology next = isRemoved ? deployment.readNetwork().topology() : planRemoval(deployment, node);
    if (options.isDryRun) {
      return options.printPlan(
          output, "revoke " + node + ", and keep " + next.listNames(node.role()));
    }
    if (!isRemoved) {
      deployment.removeNode(node, next);
    }
    output.printResult(Map.of("removed", node), "Removed %s. Stop it.".formatted(node));
    return 0;
  }
}
