package io.nereid.cli;

import io.nereid.cluster.deploy.Placement;
import io.nereid.runtime.net.NodeId;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid operator add-gateway}. */
@Command(name = "add-gateway", description = "Adds a gateway to the network's topology.")
@SuppressWarnings("NullAway.Init")
final class AddGatewayCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;
  @Mixin NodeAddition addition;

  @Option(names = "--stream-port", description = "Default: a free one of the host.")
  @Nullable Integer streamPort;

  @Override
  public Integer call() {
    return options.changeTopology(
        output,
        () ->
            addition.addNode(
                NodeId.Role.GATEWAY, Placement::addGateway, streamPort, options, output));
  }
}
