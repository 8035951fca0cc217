package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.protocol.api.Permissions;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code nereid operator enable-grants}. */
@Command(
    name = "enable-grants",
    description =
        "Lets an upgraded network accept devices and policies, for good. Payees must upgrade their SDKs first.")
@SuppressWarnings("NullAway.Init")
final class EnableGrantsCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Override
  public Integer call() {
    return options.changeTopology(output, this::enableGrants);
  }

  private int enableGrants() {
    Deployment deployment = options.getDeployment();
    Permissions permissions = deployment.readNetwork().resolvePermissions();
    if (options.isDryRun) {
      return options.printPlan(output, "enable grants");
    }
    if (!permissions.grantsEnabled()) {
      deployment.changePermissions(permissions.withGrantsEnabled());
    }
    output.printResult(Map.of("grants_enabled", true), "Grants are enabled.");
    return 0;
  }
}
