package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.FreePorts;
import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * {@code operator add-zone} and {@code register-zone}, and wallets that have the first client.json.
 */
@Timeout(300)
class AddZoneIT {
  @TempDir private Path directory;

  @Test
  void registersAZoneOnlyOnceEveryNodeKnowsItAndWalletsFindIt() throws IOException {
    ClusterOptions options =
        ClusterOptions.ofZones(1)
            .withServers(3, List.of())
            .withGateways(1)
            .withBlockInterval(Duration.ofMillis(200));
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), options)) {
      Path firstFile =
          Files.copy(cluster.getDeployment().getClientFile(), directory.resolve("first.json"));
      String treasury = cluster.getDeployment().getTreasuryKeyFile().toString();
      runWallet("alice", "create", "--cluster=" + cluster.getManifestFile());
      runWallet("alice", "deposit", "100");
      String[] add = {"add-zone", "1", "--first-port=" + FreePorts.findRange(6)};
      String[] register = {"register-zone", "1", "--bond=500", "--fund-from=" + treasury};

      assertThat(runOperator(1, register).toString()).contains("'operator add-zone' has added");
      assertThat(runOperator(1, "add-zone", "1", "--on=server-0,server-0,server-1").toString())
          .contains("server-0 twice");
      assertThat(
              runOperator(
                      1, "add-zone", "1", "--watchtowers=watchtower-0,watchtower-1,watchtower-7")
                  .toString())
          .contains("expected three of");
      runOperator(0, "add-zone", "1", "--dry-run");
      assertThat(cluster.getDeployment().getClientFile()).hasSameBinaryContentAs(firstFile);
      int port = FreePorts.findRange(2);
      runOperator(
          0, "add-watchtower", "127.0.0.1", "--peer-port=" + port, "--http-port=" + (port + 1));
      cluster.reloadTopology();
      cluster.start(NodeId.ofWatchtower(3));
      cluster.waitUntilReady();
      JsonNode added = runOperator(0, add);
      assertThat(added.at("/watchtowers/0").asString()).isEqualTo("watchtower-3");
      assertThat(runOperator(0, add)).isEqualTo(added);
      cluster.reloadTopology();
      List<NodeId> processes = cluster.listProcesses();
      processes.stream()
          .filter(node -> node.role() != NodeId.Role.GATEWAY)
          .forEach(cluster::restart);
      cluster.waitUntilReady();
      assertThat(readRefusalOfReadyNodes(cluster, register))
          .contains("because gateway-0 has not restarted with the new client.json\"");
      cluster.restart(NodeId.ofGateway(0));
      cluster.waitUntilReady();
      assertThat(runOperator(1, "register-zone", "1", "--bond=500").toString())
          .contains("the operator holds");
      runOperator(0, "register-zone", "1", "--bond=500", "--fund-from=" + treasury, "--dry-run");
      assertThat(runCommand(0, "status", "--cluster=" + cluster.getManifestFile()).toString())
          .contains("finish with 'nereid operator register-zone'");
      assertIgnoresUnregisteredZone(treasury);
      assertThat(runOperator(0, register)).isEqualTo(runOperator(0, register));

      Files.writeString(directory.resolve("passphrase"), "secret");
      String passphrase = "--passphrase-file=" + directory.resolve("passphrase");
      String shop =
          runWallet("shop", "create", "--zone=1", "--cluster=" + firstFile, passphrase)
              .get("address")
              .asString();
      assertThat(runWallet("alice", "pay", shop, "12.50").get("status").asString())
          .isEqualTo("final");
      assertThat(runWallet("shop", "balance", passphrase).get("balance").asLong()).isEqualTo(1_250);
      assertThat(runCommand(0, "audit", "--fresh", "--cluster=" + firstFile).toString())
          .contains("\"zone_count\":2");

      replaceGateway(cluster);
      assertThat(runWallet("alice", "pay", shop, "1").get("status").asString()).isEqualTo("final");
      assertThat(ClientConfig.load(directory.resolve("alice")))
          .isEqualTo(cluster.getClientConfig());
    }
  }

  /** A new group may hand over to its preferred leader, and is not ready meanwhile. */
  private String readRefusalOfReadyNodes(LocalCluster cluster, String[] command) {
    String refusal = runOperator(1, command).toString();
    for (int attempt = 1; attempt < 3 && refusal.contains("is not ready"); attempt++) {
      cluster.waitUntilReady();
      refusal = runOperator(1, command).toString();
    }
    return refusal;
  }

  private void assertIgnoresUnregisteredZone(String treasury) {
    for (String[] command :
        List.of(
            new String[] {"top-up-bond", "--zone=1", "--fund-from=" + treasury, "500"},
            new String[] {"top-up-bond", "--zone=1", "--fund-from=" + treasury, "500", "--dry-run"},
            new String[] {"rotate-key", "--zone=1"})) {
      assertThat(runOperator(1, command).toString()).contains("zone 1 is not registered");
    }
    assertThat(runOperator(1, "register-zone", "1", "--bond=500").toString())
        .contains("the operator holds 0.00");
    assertThat(runOperator(0, "rebuild", "--server=server-0", "--dry-run").toString())
        .contains("zone 0")
        .doesNotContain("zone 1");
    assertThat(runOperator(0, "declare-lost", "watchtower-0", "--force", "--dry-run").toString())
        .contains("for the zones [0]");
  }

  private void replaceGateway(LocalCluster cluster) {
    int port = FreePorts.findRange(3);
    runOperator(
        0,
        "add-gateway",
        "127.0.0.1",
        "--peer-port=" + port,
        "--http-port=" + (port + 1),
        "--stream-port=" + (port + 2));
    cluster.stop(NodeId.ofGateway(0));
    runOperator(0, "remove-gateway", "gateway-0");
    cluster.reloadTopology();
    cluster.start(NodeId.ofGateway(1));
    cluster.waitUntilReady();
  }

  private JsonNode runOperator(int exitCode, String... command) {
    return runCommand(
        exitCode, surround("operator", command, "--deployment=" + directory.resolve("cluster")));
  }

  private JsonNode runWallet(String name, String... command) {
    return runCommand(0, surround("wallet", command, "--wallet=" + directory.resolve(name)));
  }

  private static JsonNode runCommand(int exitCode, String... arguments) {
    return CommandResult.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new))
        .readJson(exitCode);
  }

  private static String[] surround(String first, String[] middle, String last) {
    return Stream.of(Stream.of(first), Stream.of(middle), Stream.of(last))
        .flatMap(it -> it)
        .toArray(String[]::new);
  }
}
