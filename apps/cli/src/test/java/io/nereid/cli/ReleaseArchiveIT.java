package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.FreePorts;
import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Genesis;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.net.NodeId;
import java.io.File;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Follows docs/deployment.md with the release archive, unpacked outside the checkout. */
@Timeout(300)
class ReleaseArchiveIT extends ReleaseArchiveFixture {
  /** The console comes from the archive's jars, and reads the nodes over TLS. */
  private void checkConsole() throws Exception {
    int port = FreePorts.findRange(1);
    Run console = startProcess("./nereid console --cluster deployment --port " + port);
    console.waitUntilPrinted("Console: ");
    for (var expected :
        Map.of("console.js", "Solvency", "api/zones/0/exits", "exit_count").entrySet()) {
      try (var in =
          URI.create("http://127.0.0.1:" + port + "/" + expected.getKey()).toURL().openStream()) {
        assertThat(in).asString(StandardCharsets.UTF_8).contains(expected.getValue());
      }
    }
    console.process().destroy();
  }

  @Test
  void initializedNetworkRunsOverTlsAndAcceptsAReplacedReplica() throws Exception {
    // Linux routes all of 127.0.0.0/8 to loopback, which gives each node a host of its own.
    int port = FreePorts.findRange(3);
    IntFunction<NetworkSpec.Machine> machine =
        index -> new NetworkSpec.Machine("127.0.0." + index, port, port + 1, null);
    List<NetworkSpec.Machine> watchtowers = IntStream.of(2, 3, 4).mapToObj(machine).toList();
    List<NetworkSpec.Zone> zones =
        List.of(new NetworkSpec.Zone(IntStream.of(5, 6, 7).mapToObj(machine).toList(), null, null));
    JsonFiles.write(
        directory.resolve("topology.json"),
        new NetworkSpec(
            "test",
            new Genesis.Currency("EUR", 2),
            1_000_000,
            1_000,
            200,
            null,
            null,
            null,
            true,
            List.of(machine.apply(1)),
            watchtowers,
            zones,
            List.of(new NetworkSpec.Machine("127.0.0.20", port, port + 1, port + 2)),
            null,
            null,
            null,
            null,
            null));
    startProcess("./nereid init").waitForOutput(0);
    assertThat(startProcess("./nereid init").waitForOutput(1)).contains("is not empty");
    assertThat(startProcess("./nereid status --cluster deployment").waitForOutput(1))
        .contains("unreachable");

    Map<NodeId, Run> nodes = new HashMap<>();
    for (NodeId node : ClientConfig.load(directory.resolve("deployment")).topology().listNames()) {
      nodes.put(node, startNode(node, " --data-dir data/" + node));
    }
    waitUntilHealthy();
    checkConsole();
    // A JVM silently ignores an archive that does not match its collector.
    assertThat(nodes.values())
        .extracting(node -> Files.readString(Path.of("/proc/" + node.process().pid() + "/maps")))
        .allMatch(maps -> maps.contains("/lib/classes-"), "maps a class archive");
    assertThat(
            Path.of("/proc/" + nodes.get(NodeId.LEDGER).process().pid() + "/fd")
                .toFile()
                .listFiles())
        .extracting(File::getCanonicalPath)
        .anyMatch(path -> path.contains("nereid-node"))
        .noneMatch(path -> path.contains("nereid-testkit"));
    assertThat(startProcess("./nereid status --cluster deployment").waitForOutput(0))
        .contains("leader", "https://127.0.0.5:");

    NodeId replaced = NodeId.ofReplica(0, 0);
    assertThat(startNode(replaced, " --data-dir data/" + replaced).waitForOutput(1))
        .contains("in use");
    nodes.get(replaced).process().destroy();
    assertThat(nodes.get(replaced).waitForOutput(143)).contains("Serving", "Stopped");
    assertThat(startNode(NodeId.ofReplica(0, 1), " --data-dir data/" + replaced).waitForOutput(1))
        .contains("holds the data of " + replaced);
    Files.setPosixFilePermissions(
        directory.resolve("deployment/nodes/" + replaced + "/tls.key"),
        PosixFilePermissions.fromString("rw-r--r--"));
    assertThat(startNode(replaced, "").waitForOutput(1)).contains("chmod 600");

    startProcess(
            "./nereid operator replace %s --deployment deployment --host 127.0.0.8 --peer-port %d --http-port %d"
                .formatted(replaced, port, port + 1))
        .waitForOutput(0);
    startNode(replaced, "");
    waitUntilHealthy();
  }

  @Test
  void archivesTheClassesOnceAndAgainAfterAJarChanges() throws Exception {
    String command = "env NEREID_JAVA_OPTIONS=-Xlog:class+load ./nereid --version";
    String archivedClass = Main.class.getName() + " source: shared objects file";
    assertThat(startProcess(command).waitForOutput(0)).contains("Archiving", archivedClass);
    assertThat(startProcess(command).waitForOutput(0))
        .contains(archivedClass)
        .doesNotContain("Archiving");

    startProcess("sh -c", "touch lib/nereid-cli-*.jar").waitForOutput(0);

    assertThat(startProcess(command).waitForOutput(0)).contains("Archiving", archivedClass);
  }

  @Test
  void devWritesItsManifestAndLeavesNoOrphanWhenKilled() throws Exception {
    Run dev = startProcess("./nereid dev --zones 1 --data-dir", "my cluster");
    Path manifestFile = directory.resolve("my cluster/cluster.json");
    while (!Files.exists(manifestFile)) {
      assertThat(dev.process().waitFor(100, TimeUnit.MILLISECONDS))
          .as(Files.readString(dev.outputFile()))
          .isFalse();
    }
    JsonNode manifest = Json.MAPPER.readTree(manifestFile);
    assertThat(JsonFiles.read(Path.of(manifest.get("genesis").asString()), Genesis.class).zones())
        .hasSize(1);
    JsonNode replica = manifest.get("nodes").get(4);
    assertThat(replica.propertyNames())
        .contains("name", "role", "zone", "pid", "url", "data_dir", "command");
    assertThat(replica.get("role").asString()).isEqualTo("zone");
    assertThat(startProcess("./nereid dev --zones 2 --data-dir", "my cluster").waitForOutput(1))
        .contains("--zones is 2");

    startProcess("sh -c", "kill -STOP " + replica.get("pid").intValue()).waitForOutput(0);
    List<ProcessHandle> children = dev.process().children().toList();
    assertThat(children).hasSizeGreaterThanOrEqualTo(7);
    assertThat(Files.readString(Path.of("/proc/" + replica.get("pid").intValue() + "/maps")))
        .contains("/lib/classes-");
    dev.process().destroyForcibly();
    // An exited process has no command line, even before it is reaped.
    while (children.stream().anyMatch(child -> child.info().command().isPresent())) {
      Thread.sleep(50);
    }
  }
}
