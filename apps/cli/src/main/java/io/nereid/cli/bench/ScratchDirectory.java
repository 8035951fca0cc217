package io.nereid.cli.bench;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.testkit.chaos.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The directory of a command's own cluster. A temporary one is deleted, also at an interrupt. */
public final class ScratchDirectory implements AutoCloseable {
  private final Path path;
  private final boolean temporary;
  private final Thread shutdownHook = new Thread(this::cleanUp, "scratch-directory");
  private volatile @Nullable LocalCluster cluster;

  private ScratchDirectory(Path path, boolean temporary) {
    this.path = path;
    this.temporary = temporary;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Uses {@code requested}, or a new temporary directory if it is null. */
  public static ScratchDirectory open(@Nullable Path requested, String prefix) throws IOException {
    return requested == null
        ? new ScratchDirectory(Files.createTempDirectory(prefix), true)
        : new ScratchDirectory(requested, false);
  }

  public Path getPath() {
    return path;
  }

  public LocalCluster startCluster(ClusterOptions options) {
    LocalCluster started = LocalCluster.start(path, options);
    cluster = started;
    return started;
  }

  @Override
  public void close() {
    cleanUp();
  }

  private synchronized void cleanUp() {
    LocalCluster running = cluster;
    if (running != null) {
      running.close();
    }
    if (temporary && Files.exists(path)) {
      Directories.deleteTree(path);
    }
  }
}
