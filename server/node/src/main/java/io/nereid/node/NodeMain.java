package io.nereid.node;

import io.nereid.node.config.NodeDirectory;
import io.nereid.node.config.ServerDirectory;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.DirectoryLock;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.logging.JsonLogProvider;
import io.nereid.runtime.logging.LogWriter;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
      NodeProcess.run(
          server.exists() ? dropMovedReplicas(name, nodes) : nodes,
          new AddedReplicas(server, dataDirectory, nodes)::takeReady);
    } finally {
      LogWriter.STANDARD_ERROR.flush(LOG_FLUSH_TIMEOUT);
    }
  }

  /** Drops the replicas that {@code server.json} still lists after their move to another server. */
  private static List<HostedNode.Directories> dropMovedReplicas(
      String server, List<HostedNode.Directories> replicas) throws IOException {
    List<ClientConfig> networks = new ArrayList<>();
    for (HostedNode.Directories replica : replicas) {
      networks.add(replica.readNewestNetwork());
    }
    ClientConfig newest =
        Collections.max(networks, Comparator.comparingLong(ClientConfig::getRevision));
    List<NodeId> moved =
        newest.topology().listPeers().stream()
            .filter(node -> !server.equals(node.server()))
            .map(Topology.Node::name)
            .toList();
    List<HostedNode.Directories> remaining =
        replicas.stream().filter(it -> !moved.contains(it.config().readSettings().name())).toList();
    if (remaining.isEmpty()) {
      throw new ClusterException(
          "%s has no replica in revision %d of the topology"
              .formatted(server, newest.getRevision()));
    }
    return remaining;
  }
}
