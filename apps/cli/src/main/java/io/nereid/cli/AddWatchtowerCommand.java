package io.nereid.cli;

import io.nereid.cluster.deploy.Placement;
import io.nereid.runtime.net.NodeId;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code nereid operator add-watchtower}. */
@Command(
    name = "add-watchtower",
    description = "Adds a watchtower to the pool, for the zones that are added later.")
@SuppressWarnings("NullAway.Init")
final class AddWatchtowerCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;
  @Mixin NodeAddition addition;

  @Override
  public Integer call() {
    return options.changeTopology(
        output,
        () ->
            addition.addNode(
                NodeId.Role.WATCHTOWER, Placement::addWatchtower, null, options, output));
  }
}
