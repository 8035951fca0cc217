package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.Placement;
import io.nereid.runtime.config.Topology;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nereid operator set-sites}. */
@Command(
    name = "set-sites",
    description = "Records each host's site, so that later procedures keep quorums in three sites.")
@SuppressWarnings("NullAway.Init")
final class SetSitesCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(
      paramLabel = "HOST=SITE",
      arity = "1..*",
      description = "At first, name every host of a replica or a watchtower.")
  Map<String, String> sitesByHost;

  @Override
  public Integer call() {
    return options.changeTopology(output, this::setSites);
  }

  private int setSites() {
    Deployment deployment = options.getDeployment();
    Topology previous = deployment.readNetwork().topology();
    Topology next = Placement.setSites(previous, sitesByHost);
    if (options.isDryRun) {
      return options.printPlan(output, "record the sites " + sitesByHost);
    }
    if (!next.equals(previous)) {
      deployment.addNodes(next);
    }
    output.printResult(Map.of("sites", sitesByHost), "Every quorum is in three sites.");
    return 0;
  }
}
