package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.Connection;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.KeyReplacement;
import io.nereid.cluster.operator.MovePlan;
import io.nereid.cluster.operator.ZoneMover;
import io.nereid.cluster.operator.ZoneOperator.KeyChange;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The groups are [0, 3], [1, 4] and [2]. The operator works on a copy of the deployment, and the
 * wallets have no gateway, and the first {@code client.json}.
 */
@Timeout(600)
class MoveZoneIT {
  @TempDir private Path directory;

  private final List<Process> newProcesses = new ArrayList<>();
  private LocalCluster cluster;
  private Deployment deployment;
  private String payee;
  private int paymentCount;

  @AfterEach
  void stopProcesses() {
    newProcesses.forEach(process -> process.destroyForcibly().onExit().join());
    cluster.close();
  }

  @Test
  void movesZonesToRunningAndAddedServers() throws IOException {
    startCluster();

    assertThat(runOperator(1, "move-zone", "0", "--to-group=1").toString())
        .contains("move the zones [3]");
    assertThat(
            runOperator(0, "move-zone", "3", "--to-group=2", "--dry-run")
                .path("dry_run")
                .asBoolean())
        .isTrue();
    assertThat(deployment.getNodeDirectory(NodeId.ofReplica(2, 0)).getZoneKeyFile(3, 0))
        .doesNotExist();

    // A move that waits for its files blocks others, until it is cancelled.
    assertThat(runOperator(1, "move-zone", "4", "--timeout=1s").toString())
        .contains("zone-4-0 does not answer; copy the directory");
    assertThat(runOperator(1, "move-zone", "3").toString())
        .contains("the move of zone 4 to a new group");
    assertThat(
            runOperator(1, "drain-watchtower", "watchtower-0", "--command=true", "--dry-run")
                .toString())
        .contains("run 'operator move-zone 4' first");
    runOperator(0, "move-zone", "4", "--cancel");
    assertThat(deployment.getProcessDirectory("server-0").resolve("zone-4-0")).doesNotExist();
    assertThat(deployment.readNetwork().signedTopology()).isNull();

    assertThat(runOperator(1, "move-zone", "3", "--to-group=2", "--timeout=1s").toString())
        .contains("zone-2-0 lacks the zone's key");
    copyDirectories();
    assertThat(runOperator(0, "move-zone", "3").get("group").toString()).isEqualTo("[2,3]");
    runOperator(0, "move-zone", "3", "--to-group=2");
    assertThat(deployment.getNodeDirectory(NodeId.ofReplica(0, 0)).getZoneKeyFile(3, 0))
        .doesNotExist();
    assertNetworkPays();

    // The running servers start their replicas of the new group.
    String added = "--add-servers=server-3=127.0.0.1";
    JsonNode move = runOperator(0, "rebalance", added, "--measure=500ms").at("/moves/0");
    assertThat(move.at("/servers/0").asString()).isEqualTo("server-3=127.0.0.1");
    runOperator(1, "rebalance", added, "--measure=500ms", "--apply", "--timeout=1s");
    copyDirectories();
    startServer("server-3");
    assertThat(runOperator(0, "rebalance", added, "--measure=500ms", "--apply").get("moves"))
        .isEmpty();
    Topology topology = deployment.readNetwork().topology();
    int led = topology.getProcess("server-3").getFirst().name().zone();
    assertThat(topology.getGroup(led)).containsExactly(led);
    assertNetworkPays();

    // The servers keep their first client.json, and a moved zone's key can still be replaced.
    for (String server : List.of("server-0", "server-1", "server-2")) {
      cluster.restart(cluster.getClientConfig().topology().getProcess(server).getFirst().name());
    }
    assertNetworkPays();
    runOperator(0, "rotate-key", "--zone=3", "--prepare");
    copyDirectories();
    runOperator(0, "rotate-key", "--zone=3");
    assertNetworkPays();
  }

  /** The target's hosts run their old log until they get the new key, and then drop its zones. */
  @Test
  void movesIntoTheNewLogOfATargetThatIsRebuiltMeanwhile() throws IOException {
    startCluster();
    moveZoneToGroup(() -> runOperator(0, "rebuild", "--zone=2", "--no-wait"));
    copyDirectories();

    assertThat(deployment.readNetwork().topology().getGroup(2)).containsExactly(2, 3);
    assertNetworkPays();
  }

  @Test
  void moveAndNewLogOfItsTargetExcludeEachOther() throws IOException {
    startCluster();
    runOperator(1, "move-zone", "3", "--to-group=2", "--timeout=1s");
    copyDirectories();
    runOperator(0, "rebuild", "--zone=2", "--no-wait", "--prepare");
    assertThat(runOperator(1, "move-zone", "3").toString()).contains("starts a new log");
    assertThat(deployment.readNetwork().topology().move()).isNull();
    copyDirectories();
    runOperator(0, "rebuild", "--zone=2", "--no-wait");

    ClientConfig network = deployment.readNetwork();
    try (Connection connection = Connection.open(network)) {
      var request =
          new KeyReplacement.Request(KeyChange.REVOCATION, List.of(2), null, Duration.ofMinutes(1));
      KeyReplacement planned = new KeyReplacement(deployment, connection, request, _ -> {});
      moveZoneToGroup(() -> {});

      assertThatThrownBy(() -> planned.registerKeys(false))
          .hasMessageContaining("a move has changed the group of zone 2 to the zones [2, 3]");
    }
    assertNetworkPays();
  }

  /**
   * Moves zone 3 to the group of zone 2. {@code onStaged} runs once the hosts first have the key.
   */
  private void moveZoneToGroup(Runnable onStaged) {
    ZoneMover.Listener listener =
        new ZoneMover.Listener() {
          private boolean isStaged;

          @Override
          public void onProgress(String text) {}

          @Override
          public void onStep(ZoneMover.Step step) {
            if (step == ZoneMover.Step.STAGED) {
              assertThatNoException().isThrownBy(MoveZoneIT.this::copyDirectories);
              if (!isStaged) {
                isStaged = true;
                onStaged.run();
              }
            }
          }
        };
    try (ZoneMover mover = new ZoneMover(deployment, Duration.ofMinutes(2), listener)) {
      mover.moveZone(MovePlan.toGroup(deployment.readNetwork().topology(), 3, 2));
    }
  }

  private void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterOptions.ofZones(5)
                .withServers(3, List.of())
                .withWatchtowers(4)
                .withBlockInterval(Duration.ofMillis(200))
                .withChallengeWindow(3_600));
    deployment = new Deployment(directory.resolve("operator"));
    for (String name : List.of("client.json", "nodes", "operator")) {
      copyFiles(cluster.getDeployment().path().resolve(name), deployment.path().resolve(name));
    }
    String network = "--cluster=" + cluster.getManifestFile();
    runCommand(0, "wallet", "create", getWalletOption("payer"), "--zone=3", network);
    runCommand(0, "wallet", "deposit", getWalletOption("payer"), "100");
    payee =
        runCommand(0, "wallet", "create", getWalletOption("payee"), "--zone=4", network)
            .get("address")
            .asString();
  }

  /** Copies the files that the servers lack, changed keys and {@code server.json}. */
  private void copyDirectories() throws IOException {
    copyFiles(deployment.path().resolve("nodes"), cluster.getDeployment().path().resolve("nodes"));
  }

  private void startServer(String server) throws IOException {
    List<String> template = cluster.getNode(NodeId.ofReplica(0, 0)).command();
    List<String> command = new ArrayList<>(template.subList(0, template.size() - 2));
    command.add(cluster.getDeployment().getProcessDirectory(server).toString());
    command.add(directory.resolve(server + "-data").toString());
    newProcesses.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(server + ".log").toFile())
            .start());
  }

  private void assertNetworkPays() {
    try (StatusClient client = new StatusClient(deployment.readNetwork(), Duration.ofSeconds(2))) {
      MerchantFixture.waitUntil(client::assessNetwork, NetworkHealth::isHealthy);
    }
    paymentCount++;
    runCommand(0, "wallet", "pay", getWalletOption("payer"), payee, "1", "-r", "n" + paymentCount);
    assertThat(runCommand(0, "wallet", "balance", getWalletOption("payee")).get("balance").asLong())
        .isEqualTo(100L * paymentCount);
  }

  private String getWalletOption(String name) {
    return "--wallet=" + directory.resolve(name);
  }

  private JsonNode runOperator(int exitCode, String... command) {
    return runCommand(
        exitCode,
        Stream.of(
                List.of("operator"), List.of(command), List.of("--deployment=" + deployment.path()))
            .flatMap(List::stream)
            .toArray(String[]::new));
  }

  private static JsonNode runCommand(int exitCode, String... arguments) {
    return CommandResult.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new))
        .readJson(exitCode);
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(source.relativize(path));
        if (Files.notExists(copy)
            || path.endsWith("server.json")
            || (path.getFileName().toString().startsWith("signing-")
                && Files.mismatch(path, copy) >= 0)) {
          SecretFiles.createDirectories(copy.getParent());
          SecretFiles.write(copy, Files.readAllBytes(path));
        }
      }
    }
  }
}
