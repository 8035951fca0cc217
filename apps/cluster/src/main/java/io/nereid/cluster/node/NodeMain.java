package io.nereid.cluster.node;

import io.nereid.cluster.deploy.NodeDirectory;
import io.nereid.runtime.config.DirectoryLock;
import io.nereid.runtime.logging.JsonLogProvider;
import io.nereid.runtime.logging.LogWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The entry point of a node that needs no CLI: {@code NodeMain CONFIG_DIRECTORY DATA_DIRECTORY}.
 */
public final class NodeMain {
  static final Duration LOG_FLUSH_TIMEOUT = Duration.ofMillis(500);

  private NodeMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("expected the arguments CONFIG_DIRECTORY DATA_DIRECTORY");
    }
    runNode(new NodeDirectory(Path.of(arguments[0])), Path.of(arguments[1]));
  }

  /** Turns this process into the node of {@code config}. Returns only by throwing. */
  public static void runNode(NodeDirectory config, Path dataDirectory)
      throws IOException, InterruptedException {
    NodeDirectory.Settings settings = config.readSettings();
    // The logging backend reads these when the first logger is created.
    System.getProperties().putIfAbsent(JsonLogProvider.LEVEL_PROPERTY, "info");
    System.setProperty(JsonLogProvider.NODE_PROPERTY, settings.name().toString());
    LogWriter.STANDARD_ERROR.startThread();
    try (DirectoryLock _ = DirectoryLock.acquire(dataDirectory)) {
      NodeProcess.run(config, settings, dataDirectory);
    } finally {
      LogWriter.STANDARD_ERROR.flush(LOG_FLUSH_TIMEOUT);
    }
  }
}
