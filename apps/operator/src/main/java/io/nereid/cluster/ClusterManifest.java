package io.nereid.cluster;

import io.nereid.runtime.net.NodeId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of {@code cluster.json}. Every path is absolute. */
public record ClusterManifest(
    String genesis, String client, String treasuryKey, String operatorKey, List<Node> nodes) {
  public static final String FILE_NAME = "cluster.json";

  /** Returns the manifest in {@code path} if that is a directory, and otherwise {@code path}. */
  public static Path resolveFile(Path path) {
    return Files.isDirectory(path) ? path.resolve(FILE_NAME) : path;
  }

  /**
   * One node; {@code command} starts its process again. The replicas of a {@code server} share the
   * process and its log, and those of a group share {@code dataDir} too.
   */
  public record Node(
      NodeId name,
      NodeId.Role role,
      @Nullable Integer zone,
      @Nullable String server,
      int pid,
      String url,
      @Nullable String streamUrl,
      String dataDir,
      String log,
      List<String> command) {
    public String getProcessName() {
      return server == null ? name.toString() : server;
    }

    Node withPid(long newPid) {
      return new Node(
          name, role, zone, server, Math.toIntExact(newPid), url, streamUrl, dataDir, log, command);
    }
  }
}
