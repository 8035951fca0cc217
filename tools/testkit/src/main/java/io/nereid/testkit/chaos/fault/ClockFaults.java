package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;

/** Wall clocks that jump, through {@link ClockAgent}. */
public final class ClockFaults {
  /** Below and above a transfer's lifetime of 30 s, in both directions. */
  private static final List<Integer> OFFSETS_MILLIS = List.of(-45_000, 8_000, -8_000, 40_000);

  private ClockFaults() {}

  /** Starts every node with the agent. Its class is on the nodes' class path already. */
  public static ClusterOptions installAgent(ClusterOptions options, Path directory) {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", ClockAgent.class.getName());
    // A node's own class path has no test tool.
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            ClockAgent.class.getProtectionDomain().getCodeSource().getLocation().toString());
    try {
      Path jar = Files.createTempFile("nereid-clock-agent-", ".jar");
      jar.toFile().deleteOnExit();
      new JarOutputStream(Files.newOutputStream(jar), manifest).close();
      return options.withJvmOptions(
          node ->
              Stream.concat(
                      options.jvmOptions().apply(node).stream(),
                      Stream.of("-javaagent:" + jar + "=" + getOffsetFile(directory, node)))
                  .toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Skews the leader one way, and a follower, a watchtower and the ledger the other way. */
  public static void skewClocks(Round round) {
    int offset = OFFSETS_MILLIS.get(round.variant() % OFFSETS_MILLIS.size());
    NodeId leader = round.findLeader();
    List<NodeId> others =
        List.of(
            round.chooseNode(Round.excludeNodes(round.listReplicas(), List.of(leader))),
            round.chooseNode(round.listWatchtowers(round.zone())),
            NodeId.LEDGER);
    String target = "%s by %+d ms, %s by %+d ms".formatted(leader, offset, others, -offset);
    try (var _ = round.run().beginFault("clock-skew", target)) {
      writeOffset(round, leader, offset);
      others.forEach(node -> writeOffset(round, node, -offset));
      round.holdFault();
      writeOffset(round, leader, 0);
      others.forEach(node -> writeOffset(round, node, 0));
    }
  }

  private static void writeOffset(Round round, NodeId node, int offsetMillis) {
    JsonFiles.write(getOffsetFile(round.getCluster().getDeployment().path(), node), offsetMillis);
  }

  private static Path getOffsetFile(Path directory, NodeId node) {
    return directory.toAbsolutePath().resolve(node + ".clock-offset.json");
  }
}
