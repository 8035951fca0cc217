package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.FreePorts;
import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.Directories;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code nereid operator} on three servers, where the zones 0 and 3 share a group. */
@Timeout(300)
class GroupCommandsIT {
  @TempDir private static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.ofZones(4)
                .withServers(3, List.of())
                .withGateways(1)
                .withBlockInterval(Duration.ofMillis(200)));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void waitUntilReady() {
    cluster.waitUntilReady();
  }

  @Test
  void rotatesAndRebuildsOneZoneInItsGroupsLog() {
    JsonNode rotated = runOperator(0, "rotate-key", "--zone=3");
    cluster.waitUntilReady();
    JsonNode rebuilt = runOperator(0, "rebuild", "--zone=0");

    assertThat(readLogGeneration(rebuilt)).isEqualTo(readLogGeneration(rotated));
    cluster.waitUntilReady();
  }

  @Test
  void rebuildsLostServersInNewLogsAndNeverPartOfAGroup() {
    int previousLog = readLogGeneration(runOperator(0, "rotate-key", "--zone=0"));
    JsonNode preparedForOldLog = runOperator(0, "rotate-key", "--zone=3", "--prepare");
    NodeId.listReplicas(0).forEach(cluster::kill);
    NodeId.listReplicas(0)
        .forEach(node -> Directories.deleteTree(cluster.getDataDirectory(node).getParent()));
    assertThat(runOperator(1, "rebuild", "--zone=3").toString()).contains("[0, 3] share a log");
    NodeId.listReplicas(0).forEach(cluster::start);

    JsonNode zones = runOperator(0, "rebuild", "--server=server-1").get("zones");

    assertThat(zones).hasSize(4);
    assertThat(zones.get(3).get("key")).isNotEqualTo(preparedForOldLog.get("key"));
    assertThat(List.of(readLogGeneration(zones.get(0)), readLogGeneration(zones.get(3))))
        .containsOnly(previousLog + 1);
  }

  @Test
  void refusesToStopAServerWhileAnotherOfItsTripleIsDown() {
    NodeId replica = NodeId.ofReplica(0, 1);
    cluster.kill(replica);
    try {
      assertThat(runOperator(1, "restart", "server-0", "--command=true").toString())
          .contains("server-0 was not stopped");
      assertThat(runOperator(1, "replace", "server-0").toString()).contains("are not ready");
      assertThat(
              runOperator(1, "move-replica", "zone-3-0", "--to=server-3", "--host=127.0.0.1")
                  .toString())
          .contains("the move restarts server-0");
      assertThat(runOperator(1, "move-replica", "zone-3-0", "--to=server-2").toString())
          .contains("server-2 already runs zone-0-2");
    } finally {
      cluster.start(replica);
    }
  }

  @Test
  void addsAGatewayOnceAndKeepsTheLastOne() {
    String[] add = {
      "add-gateway",
      "127.0.0.1",
      "--peer-port=" + FreePorts.findRange(1),
      "--http-port=" + FreePorts.findRange(1)
    };

    assertThat(runOperator(0, add).get("name").asString()).isEqualTo("gateway-1");
    assertThat(runOperator(0, add).get("name").asString()).isEqualTo("gateway-1");
    runOperator(0, "remove-gateway", "gateway-1");
    assertThat(runOperator(1, "remove-gateway", "gateway-0").toString()).contains("only gateway");
  }

  private static int readLogGeneration(JsonNode registered) {
    return cluster
        .getDeployment()
        .findZoneKey(registered.get("zone").asInt(), registered.get("generation").asInt())
        .logGeneration();
  }

  private static JsonNode runOperator(int expectedExitCode, String... command) {
    List<String> arguments =
        new ArrayList<>(List.of("operator", "--deployment=" + directory, "--json"));
    arguments.addAll(1, List.of(command));
    return CommandResult.runCommand(arguments.toArray(String[]::new)).readJson(expectedExitCode);
  }
}
