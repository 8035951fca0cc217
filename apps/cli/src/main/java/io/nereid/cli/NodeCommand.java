package io.nereid.cli;

import io.nereid.node.NodeMain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid node}. */
@Command(name = "node", description = "Runs one node or zone server until SIGTERM.")
@SuppressWarnings("NullAway.Init")
final class NodeCommand implements Callable<Integer> {
  @Mixin Output output;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "DIR",
      description = "The node's directory from 'nereid init'.")
  Path configDirectory;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Where the node stores its state. Default: 'data' in the --config directory.")
  @Nullable Path dataDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeMain.runProcess(
        configDirectory,
        Objects.requireNonNullElse(dataDirectory, configDirectory.resolve("data")));
    return 0;
  }
}
