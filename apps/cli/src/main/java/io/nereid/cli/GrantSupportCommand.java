package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.ProcedureRecord;
import io.nereid.protocol.api.SupportAgents;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.KeyFiles;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator grant-support}. */
@Command(
    name = "grant-support",
    description =
        "Issues a key that can look up every payment, and cannot move money. It replaces an earlier key of NAME.")
@SuppressWarnings("NullAway.Init")
final class GrantSupportCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(paramLabel = "NAME", description = "Who holds the key. The lookup log names them.")
  String name;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      required = true,
      description = "A new file for the key.")
  Path keyFile;

  @Override
  public Integer call() {
    return options.changeFiles(this::grantKey);
  }

  private int grantKey() {
    Deployment deployment = options.getDeployment();
    SigningKey key = SigningKey.generate(new SecureRandom());
    // This validates the name, which the record's file name contains.
    SupportAgents.Agent agent = new SupportAgents.Agent(name, key.getPublicKey());
    SupportAgents agents = deployment.readSupportAgents();
    ProcedureRecord<SupportAgents.Agent> record =
        ProcedureRecord.of(deployment, "grant-support-" + name, SupportAgents.Agent.class);
    boolean isResumed = Files.exists(keyFile);
    if (isResumed) {
      agent =
          record
              .findUnfinished()
              .filter(this::isKeyInOutput)
              .orElseThrow(() -> new CommandException("--output " + keyFile + " already exists"));
    }
    if (options.isDryRun) {
      return options.printPlan(output, "issue a support key for " + name);
    } else if (!isResumed) {
      record.recordStart(agent);
      KeyFiles.write(keyFile, key);
    }
    deployment.writeSupportAgents(agents.withAgent(agent));
    output.printResult(
        agent,
        "Give %s to %s, and copy each watchtower's support.json to it.".formatted(keyFile, name));
    record.recordCompletion();
    return 0;
  }

  private boolean isKeyInOutput(SupportAgents.Agent agent) {
    try {
      return KeyFiles.read(keyFile).getPublicKey().equals(agent.key());
    } catch (MalformedException | UncheckedIOException e) {
      return false;
    }
  }
}
