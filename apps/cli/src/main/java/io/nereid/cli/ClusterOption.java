package io.nereid.cli;

import io.nereid.runtime.config.ClientConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The mixin of the commands that connect to a network. */
@SuppressWarnings("NullAway.Init")
public class ClusterOption {
  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      defaultValue = "${env:NEREID_CLUSTER:-" + DevCommand.DEFAULT_DIRECTORY + "}",
      description =
          "A client.json or cluster.json. Default: NEREID_CLUSTER, or the development cluster.")
  protected Path clusterFile;

  public ClientConfig loadConfig() {
    if (!Files.exists(clusterFile)) {
      throw new CommandException(
          clusterFile + " does not exist; start 'nereid dev', or name a network with --cluster");
    }
    return ClientConfig.load(clusterFile);
  }
}
