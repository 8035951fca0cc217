package io.nereid.cli;

import io.nereid.cluster.deploy.JvmOptionsFile;
import io.nereid.node.NodeMain;
import io.nereid.node.config.NodeDirectory;
import io.nereid.node.config.ServerDirectory;
import io.nereid.runtime.config.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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

  @Option(
      names = "--prepare",
      description =
          "Only check the files for this release, and renew an unedited jvm.options. The node may be running.")
  boolean preparesOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (preparesOnly) {
      prepareDirectory();
      return 0;
    }
    NodeMain.runProcess(
        configDirectory,
        Objects.requireNonNullElse(dataDirectory, configDirectory.resolve("data")));
    return 0;
  }

  private void prepareDirectory() {
    List<NodeDirectory> nodes = new ServerDirectory(configDirectory).listNodeDirectories();
    nodes.forEach(NodeDirectory::checkFiles);
    Topology topology = nodes.getFirst().readNetwork().topology();
    String process = topology.getNode(nodes.getFirst().readSettings().name()).getProcessName();
    JvmOptionsFile options = new JvmOptionsFile(configDirectory, topology, process);
    JvmOptionsFile.State state = options.renew();
    output.printResult(
        Map.of("process", process, "jvm_options", state),
        switch (state) {
          case CURRENT -> process + " is prepared.";
          case OUTDATED -> process + " is prepared, with a new " + options.getPath() + ".";
          case EDITED ->
              "%s keeps its edited %s. Compare it with this release's %s."
                  .formatted(process, options.getPath(), options.getDefaultsPath());
        });
  }
}
