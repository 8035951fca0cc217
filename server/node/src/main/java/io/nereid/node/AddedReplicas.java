package io.nereid.node;

import io.nereid.node.config.NodeDirectory;
import io.nereid.node.config.ServerDirectory;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.net.NodeId;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the replicas of a new group, to which a zone is about to move, in a running server's
 * directory. Any other new replica waits for a restart, since it may replace one that still runs.
 */
final class AddedReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(AddedReplicas.class);

  private final ServerDirectory server;
  private final Path dataDirectory;
  private final Set<Path> knownDirectories = new HashSet<>();

  AddedReplicas(ServerDirectory server, Path dataDirectory, List<HostedNode.Directories> known) {
    this.server = server;
    this.dataDirectory = dataDirectory;
    known.forEach(node -> knownDirectories.add(node.config().path()));
  }

  /** Returns each such replica once, when all its files have arrived. */
  List<HostedNode.Directories> takeReady() {
    List<HostedNode.Directories> ready = new ArrayList<>();
    try {
      for (NodeId replica :
          server.exists() ? server.readSettings().replicas() : List.<NodeId>of()) {
        NodeDirectory config = server.getReplicaDirectory(replica);
        if (!knownDirectories.contains(config.path()) && isStaged(config, replica)) {
          config.checkFiles();
          knownDirectories.add(config.path());
          ready.add(
              new HostedNode.Directories(
                  config, ServerDirectory.resolveDataDirectory(dataDirectory, replica)));
        }
      }
    } catch (UncheckedIOException | IllegalArgumentException | ClusterException e) {
      LOG.warn("A new replica's files are incomplete: {}", e.toString());
    }
    return ready;
  }

  private static boolean isStaged(NodeDirectory config, NodeId replica) {
    ClientConfig network = config.readNetwork();
    ZoneMove move = network.topology().findMove(replica.zone());
    return move != null && move.number() > network.getRevision();
  }
}
