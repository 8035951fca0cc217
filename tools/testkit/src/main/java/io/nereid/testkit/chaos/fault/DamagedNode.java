package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.LocalCluster;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.FileFault;
import io.nereid.testkit.chaos.Directories;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files of one node that {@link StaleFile} damages, by their {@link FileFault#getKind}. */
final class DamagedNode {
  private static final Pattern LOG_DIRECTORY = Pattern.compile("generation-([0-9]+)/.*");

  private final Round round;
  private final LocalCluster cluster;
  private final NodeId node;

  /** Supplies the foreign files. */
  private final NodeId peer;

  DamagedNode(Round round, NodeId node, NodeId peer) {
    this.round = round;
    this.cluster = round.getCluster();
    this.node = node;
    this.peer = peer;
  }

  NodeId getNode() {
    return node;
  }

  /** Returns the kinds that the node has now. */
  List<String> listKinds() {
    return listPaths(node).stream().map(FileFault::getKind).distinct().toList();
  }

  /** Returns the node's files of {@code kind}, once there is one. */
  DiskImage copyFiles(String kind) {
    Waits.waitUntil(node + " has a file " + kind, () -> listKinds().contains(kind));
    return readFiles(node, kind);
  }

  /** Gives one file of {@code kind} the {@code fault}, and leaves the node running. */
  void injectFault(String kind, FileFault fault, boolean isRunning, DiskImage earlier) {
    DiskImage foreign = readFiles(peer, kind);
    try (var _ = round.run().beginFault("stale-file", node)) {
      Waits.waitUntil(
          node + " has a file " + kind,
          () -> {
            // A node that is stopped at each poll could never create the file again.
            if (!listKinds().contains(kind)) {
              return false;
            }
            if (isRunning) {
              cluster.pause(node);
            } else {
              cluster.kill(node);
            }
            DiskImage current = readFiles(node, kind);
            FileFault.drawPath(List.copyOf(current.files().keySet()), round.random())
                .ifPresent(
                    path -> {
                      String state = isRunning ? "running" : "stopped";
                      round.run().printProgress("%s %s, %s".formatted(fault, path, state));
                      damageFile(path, fault, current, earlier, foreign);
                    });
            if (isRunning) {
              cluster.resume(node);
            } else {
              cluster.start(node);
            }
            round.run().waitUntilListening(List.of(node));
            return !current.files().isEmpty();
          });
    }
  }

  private void damageFile(
      String path, FileFault fault, DiskImage current, DiskImage earlier, DiskImage foreign) {
    Path file = getStateDirectory(node).resolve(path);
    if (fault == FileFault.UNREADABLE) {
      Bytes content = Objects.requireNonNull(current.files().get(path));
      var sector = DiskAgent.Sector.of(file, FileFault.drawOffset(content.array(), round.random()));
      Agents.writeSetting(DiskAgent.class, round, node, new DiskAgent.Faults(0, sector));
    } else {
      Directories.replaceContent(
          file, fault.computeContent(path, current, earlier, foreign, round.random()));
    }
  }

  private DiskImage readFiles(NodeId owner, String kind) {
    return Directories.readImage(
        getStateDirectory(owner),
        listPaths(owner).stream().filter(path -> FileFault.getKind(path).equals(kind)).toList());
  }

  /** Omits the files that no node reads again, and a watchtower's files of other zones. */
  private List<String> listPaths(NodeId owner) {
    List<String> paths = Directories.listRelativePaths(getStateDirectory(owner));
    int newestLog =
        paths.stream()
            .map(DamagedNode::findLogGeneration)
            .max(Comparator.naturalOrder())
            .orElse(-1);
    return paths.stream()
        .filter(path -> !path.contains("corrupt") && !path.endsWith(".tmp"))
        .filter(path -> findLogGeneration(path) < 0 || findLogGeneration(path) == newestLog)
        .filter(path -> !path.contains("zone-") || path.matches(".*zone-" + round.zone() + "\\b.*"))
        .toList();
  }

  private static int findLogGeneration(String path) {
    Matcher matcher = LOG_DIRECTORY.matcher(path);
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
  }

  private Path getStateDirectory(NodeId owner) {
    return cluster.getDataDirectory(owner).resolve("state");
  }
}
