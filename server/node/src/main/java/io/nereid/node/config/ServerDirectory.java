package io.nereid.node.config;

import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.net.NodeId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The configuration of a zone server: one {@link NodeDirectory} for each group replica. */
public record ServerDirectory(Path path) {
  private static final int VERSION = 1;

  /** The content of {@code server.json}. */
  public record Settings(int version, String name, List<NodeId> replicas) {
    public Settings {
      Ranges.require("version", version, VERSION, VERSION);
      Ranges.requirePositive("replica count", replicas.size());
    }
  }

  public boolean exists() {
    return Files.exists(getSettingsFile());
  }

  public Settings readSettings() {
    return JsonFiles.readStrictly(getSettingsFile(), Settings.class);
  }

  /** Returns the directories of the replicas, or {@code path} itself if it is that of one node. */
  public List<NodeDirectory> listNodeDirectories() {
    return exists()
        ? readSettings().replicas().stream().map(this::getReplicaDirectory).toList()
        : List.of(new NodeDirectory(path));
  }

  public NodeDirectory getReplicaDirectory(NodeId replica) {
    return new NodeDirectory(path.resolve(replica.toString()));
  }

  /** Returns the subdirectory of a server's {@code dataDirectory} that {@code replica} uses. */
  public static Path resolveDataDirectory(Path dataDirectory, NodeId replica) {
    return dataDirectory.resolve(replica.toString());
  }

  public void create(String name, List<NodeId> replicas) {
    SecretFiles.createDirectories(path);
    JsonFiles.write(getSettingsFile(), new Settings(VERSION, name, replicas));
  }

  private Path getSettingsFile() {
    return path.resolve("server.json");
  }
}
