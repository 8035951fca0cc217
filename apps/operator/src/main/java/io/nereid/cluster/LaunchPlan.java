package io.nereid.cluster;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.JvmOptions;
import io.nereid.node.NodeMain;
import io.nereid.node.config.NodeDirectory;
import io.nereid.node.config.ServerDirectory;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prepares the files and the command line of each node of a local cluster. */
final class LaunchPlan {
  /**
   * A watchtower then serves so many zones that, with an equal share of the CPU, it would wait
   * behind their replicas, and every payment with it (journal/many-zones.md).
   */
  private static final int MIN_ZONES_FOR_LOW_PRIORITY = 12;

  /** Nice values for a replica's Java threads and its compiler. */
  private static final List<String> LOW_PRIORITY_OPTIONS =
      List.of("-XX:JavaPriority5_To_OSPriority=8", "-XX:CompilerThreadPriority=11");

  /** The launcher script sets these, so that nodes run from its jars and their class archive. */
  private static final String CLASS_PATH_VARIABLE = "NEREID_CLASS_PATH";

  private static final String CLASS_ARCHIVE_VARIABLE = "NEREID_CLASS_ARCHIVE";
  private static final String ZGC_CLASS_ARCHIVE_VARIABLE = "NEREID_ZGC_CLASS_ARCHIVE";

  private LaunchPlan() {}

  static List<ClusterManifest.Node> prepareNodes(Deployment deployment, ClusterOptions options)
      throws IOException {
    Path root = deployment.path();
    Path classPathFile = writeClassPath(root);
    Path logDirectory = Files.createDirectories(root.resolve("logs"));
    ClientConfig network = deployment.readNetwork();
    List<ClusterManifest.Node> entries = new ArrayList<>();
    Topology topology = network.topology();
    for (NodeId peer : topology.listPeerNames()) {
      deployment
          .getNodeDirectory(topology, peer)
          .writeNetwork(network.withTopology(createView(topology, peer, options.peerRouter())));
    }
    for (Topology.Node node : topology.nodes()) {
      NodeId name = node.name();
      String processName = node.getProcessName();
      Path configDirectory = deployment.getProcessDirectory(processName);
      Path dataDirectory = root.resolve("data").resolve(processName);
      List<String> command = new ArrayList<>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      if (System.getProperty("os.name").equals("Linux")) {
        // Saves 14% of the CPU per payment (journal/payment-cost.md). Other JVMs reject it.
        command.add("-XX:+UseTransparentHugePages");
      }
      Path optionsFile = configDirectory.resolve(JvmOptions.FILE_NAME);
      command.add("@" + optionsFile);
      String classArchive = findClassArchive(optionsFile);
      if (classArchive != null) {
        command.addAll(List.of("-XX:SharedArchiveFile=" + classArchive, "-Xlog:cds=off"));
      }
      if (name.role() == NodeId.Role.ZONE
          && topology.listGroups().size() >= MIN_ZONES_FOR_LOW_PRIORITY) {
        command.addAll(LOW_PRIORITY_OPTIONS);
      }
      command.addAll(
          options.jvmOptions().apply(topology.getProcess(processName).getFirst().name()));
      command.addAll(
          List.of(
              "@" + classPathFile,
              NodeMain.class.getName(),
              configDirectory.toString(),
              dataDirectory.toString()));
      Integer zone = name.role() == NodeId.Role.ZONE ? name.zone() : null;
      String log = logDirectory.resolve(processName + ".log").toString();
      Path nodeData =
          node.server() == null
              ? dataDirectory
              : ServerDirectory.resolveDataDirectory(dataDirectory, topology.getGroupReplica(name));
      entries.add(
          new ClusterManifest.Node(
              name,
              name.role(),
              zone,
              node.server(),
              0,
              node.url(),
              node.streamUrl(),
              nodeData.toString(),
              log,
              command));
    }
    return entries;
  }

  /** A JVM silently ignores the archive of another collector's object layout. */
  private static @Nullable String findClassArchive(Path optionsFile) throws IOException {
    boolean usesZgc = Files.readAllLines(optionsFile).contains("-XX:+UseZGC");
    return System.getenv(usesZgc ? ZGC_CLASS_ARCHIVE_VARIABLE : CLASS_ARCHIVE_VARIABLE);
  }

  /** Returns {@code original} with other directories, which are its command's last arguments. */
  static ClusterManifest.Node createCopy(
      ClusterManifest.Node original, NodeDirectory config, Path dataDirectory) {
    List<String> command =
        new ArrayList<>(original.command().subList(0, original.command().size() - 2));
    command.addAll(List.of(config.path().toString(), dataDirectory.toString()));
    return new ClusterManifest.Node(
        original.name(),
        original.role(),
        original.zone(),
        null,
        0,
        config.readNetwork().topology().getNode(original.name()).url(),
        null,
        dataDirectory.toString(),
        original.log().replaceFirst("\\.log$", "-copy.log"),
        command);
  }

  private static Topology createView(
      Topology topology, NodeId source, ClusterOptions.PeerRouter router) {
    return topology.withNodes(
        topology.nodes().stream()
            .map(
                node -> {
                  Topology.Node peer = topology.getNode(topology.getGroupReplica(node.name()));
                  return peer.name().equals(source)
                      ? node
                      : node.withPeerPort(router.getPeerPort(source, peer));
                })
            .toList());
  }

  /** Writes the nodes' class path as an argument file, which keeps each command short. */
  private static Path writeClassPath(Path root) throws IOException {
    String source =
        System.getenv().getOrDefault(CLASS_PATH_VARIABLE, System.getProperty("java.class.path"));
    String classPath =
        Arrays.stream(source.split(File.pathSeparator, -1))
            .filter(element -> !element.isEmpty())
            .map(element -> Path.of(element).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    String quoted = '"' + classPath.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    return Files.writeString(root.resolve("classpath.options"), "-cp " + quoted + "\n");
  }
}
