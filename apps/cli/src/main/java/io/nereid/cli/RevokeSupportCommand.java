package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.protocol.api.SupportAgents;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nereid operator revoke-support}. */
@Command(name = "revoke-support", description = "Revokes a support key.")
@SuppressWarnings("NullAway.Init")
final class RevokeSupportCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(paramLabel = "NAME", description = "The name that 'grant-support' was given.")
  String name;

  @Override
  public Integer call() {
    return options.changeFiles(this::revokeKey);
  }

  private int revokeKey() {
    Deployment deployment = options.getDeployment();
    SupportAgents agents = deployment.readSupportAgents();
    SupportAgents remaining = agents.withoutAgent(name);
    if (remaining.equals(agents)) {
      throw new CommandException(
          "NAME is '%s', expected one of %s"
              .formatted(name, agents.agents().stream().map(SupportAgents.Agent::name).toList()));
    } else if (options.isDryRun) {
      return options.printPlan(output, "revoke the support key of " + name);
    }
    deployment.writeSupportAgents(remaining);
    output.printResult(
        remaining,
        "Copy each watchtower's support.json to it. The key works at a watchtower until then.");
    return 0;
  }
}
