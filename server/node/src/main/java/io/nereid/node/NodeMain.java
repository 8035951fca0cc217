package io.nereid.node;

import io.nereid.node.config.NodeDirectory;
import io.nereid.node.config.ServerDirectory;
import io.nereid.runtime.config.DirectoryLock;
import io.nereid.runtime.logging.JsonLogProvider;
import io.nereid.runtime.logging.LogWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The entry point of a node or a zone server: {@code NodeMain CONFIG_DIRECTORY DATA_DIRECTORY}. */
public final class NodeMain {
  static final Duration LOG_FLUSH_TIMEOUT = Duration.ofMillis(500);

  private NodeMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("expected the arguments CONFIG_DIRECTORY DATA_DIRECTORY");
    }
    runProcess(Path.of(arguments[0]), Path.of(arguments[1]));
  }

  /** Runs the nodes of {@code configDirectory} in this process. Returns only by throwing. */
  public static void runProcess(Path configDirectory, Path dataDirectory)
      throws IOException, InterruptedException {
    ServerDirectory server = new ServerDirectory(configDirectory);
    String name;
    List<HostedNode.Directories> nodes;
    if (server.exists()) {
      ServerDirectory.Settings settings = server.readSettings();
      name = settings.name();
      nodes =
          settings.replicas().stream()
              .map(
                  replica ->
                      new HostedNode.Directories(
                          server.getReplicaDirectory(replica),
                          ServerDirectory.resolveDataDirectory(dataDirectory, replica)))
              .toList();
    } else {
      NodeDirectory config = new NodeDirectory(configDirectory);
      name = config.readSettings().name().toString();
      nodes = List.of(new HostedNode.Directories(config, dataDirectory));
    }
    // The logging backend reads these when the first logger is created.
    System.getProperties().putIfAbsent(JsonLogProvider.LEVEL_PROPERTY, "info");
    JsonLogProvider.setNodeName(name);
    LogWriter.STANDARD_ERROR.startThread();
    try {
      for (HostedNode.Directories node : nodes) {
        // Held until the process ends.
        var _ = DirectoryLock.acquire(node.data());
      }
      NodeProcess.run(nodes);
    } finally {
      LogWriter.STANDARD_ERROR.flush(LOG_FLUSH_TIMEOUT);
    }
  }
}
