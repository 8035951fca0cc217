package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Connection;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.FreePorts;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.StatusClient;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * {@code operator drain-watchtower} and {@code remove-watchtower}, for a live and a sealed zone.
 */
@Timeout(600)
class DrainWatchtowerIT {
  private static final NodeId SOURCE = NodeId.ofWatchtower(0);
  private static final NodeId TARGET = NodeId.ofWatchtower(3);
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);

  @TempDir private Path directory;
  @AutoClose private LocalCluster cluster;

  @Test
  void interruptedDrainResumesAndTheTargetServesBothZones()
      throws IOException, InterruptedException {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterOptions.ofZones(2)
                .withBlockInterval(Duration.ofMillis(200))
                .withChallengeWindow(75));
    for (int zone = 0; zone < 2; zone++) {
      runWallet(zone, "create", "--zone=" + zone, "--cluster=" + cluster.getManifestFile());
      runWallet(zone, "deposit", "100");
    }
    runWallet(1, "pay", runWallet(0, "address").get("address").asString(), "30");
    NodeId.listReplicas(1).forEach(cluster::kill);
    runWallet(1, "exit", "--yes");
    Waits.waitUntil("the seal of zone 1", () -> fetchStatus(SOURCE).contains("sealed"));
    assertThat(runDrain(1, "true").toString()).contains("already stores the zones [0, 1]");
    addWatchtower();
    assertThat(runOperator(1, "remove-watchtower", "watchtower-0").toString())
        .contains("stores the zones [0, 1]");
    cluster.kill(NodeId.ofWatchtower(2));
    assertThat(runDrain(1, "true").toString()).contains("while these problems last: [watchtower-2");
    cluster.start(NodeId.ofWatchtower(2));
    waitUntilHealthy();
    ClientConfig before = cluster.getClientConfig();

    assertThat(drainWithRestarts(1, "[ $NODE != watchtower-0 ] || exit 1"))
        .containsExactly("watchtower-3", "watchtower-1");
    assertThat(cluster.getDeployment().getNodeDirectory(TARGET).readNetwork()).isEqualTo(before);
    assertThat(runOperator(1, "restart", "--command=false").toString()).contains("is unfinished");
    assertThat(runOperator(1, "remove-watchtower", "watchtower-3").toString())
        .contains("is unfinished");
    // The source restarts with its old file, so the target must not get the zones.
    assertThat(
            drainWithRestarts(
                1,
                "cp '%s' \"$NODE_DIRECTORY\"".formatted(cluster.getDeployment().getClientFile())))
        .containsExactly("watchtower-0");
    assertThat(cluster.getDeployment().getNodeDirectory(TARGET).readNetwork()).isEqualTo(before);
    assertThat(drainWithRestarts(1, "[ $NODE != ledger ] || exit 1"))
        .containsExactly("watchtower-0", "watchtower-3");
    assertThat(drainWithRestarts(0, "true"))
        .containsExactly("ledger", "zone-0-0", "zone-0-1", "zone-0-2", "watchtower-2");
    assertThat(drainWithRestarts(0, "true")).isEmpty();
    runOperator(0, "remove-watchtower", "watchtower-0");
    cluster.kill(SOURCE);

    Path key = directory.resolve("support.key");
    runOperator(0, "grant-support", "sam", "--output=" + key);
    cluster.kill(NodeId.ofWatchtower(1));
    runWallet(0, "deposit", "5");
    assertThat(runWallet(0, "balance").get("balance").asLong()).isEqualTo(13_500);
    // A lookup in a zone without a leader needs two watchtowers, so it needs the target.
    String payer = runWallet(1, "address").get("address").asString();
    assertThat(runCommand(0, Stream.of("support", payer, "--key=" + key)).get("payments"))
        .extracting(payment -> payment.get("amount").asLong())
        .containsExactly(3_000L, 10_000L);
    try (Connection connection = Connection.open(before)) {
      LedgerHead head =
          connection.await(
              () -> connection.getNetwork().getLedger().getHead(Waits.RECOVERY_TIMEOUT));
      PublicKey targetKey =
          cluster
              .getDeployment()
              .getNodeDirectory(TARGET)
              .readWatchtowerCredentials()
              .toSigningKey()
              .getPublicKey();
      assertThat(List.of(0, 1))
          .allSatisfy(
              zone ->
                  assertThat(head.getDisputes(zone).slots().getFirst().key()).isEqualTo(targetKey));
    }
  }

  private void addWatchtower() {
    int port = FreePorts.findRange(2);
    runOperator(
        0, "add-watchtower", "127.0.0.1", "--peer-port=" + port, "--http-port=" + (port + 1));
    cluster.reloadTopology();
    cluster.start(TARGET);
    waitUntilHealthy();
  }

  private void waitUntilHealthy() {
    try (StatusClient client = new StatusClient(cluster.getClientConfig(), StatusCommand.TIMEOUT)) {
      Waits.waitUntil("a healthy network", () -> client.assessNetwork().isHealthy());
    }
  }

  private String fetchStatus(NodeId node) {
    return String.valueOf(cluster.fetchStatuses(List.of(node)).getFirst().status());
  }

  /** Returns the restarted nodes. The shell command runs {@code prefix} before each restart. */
  private List<String> drainWithRestarts(int exitCode, String prefix)
      throws IOException, InterruptedException {
    Path requests = Files.createTempFile(directory, "restarts", ".txt");
    CompletableFuture<JsonNode> drain =
        CompletableFuture.supplyAsync(
            () -> runDrain(exitCode, "%s; echo $NODE >>'%s'".formatted(prefix, requests)),
            Thread::startVirtualThread);
    List<String> restarted = new ArrayList<>();
    while (!drain.isDone()) {
      List<String> requested = Files.readAllLines(requests);
      for (String name : requested.subList(restarted.size(), requested.size())) {
        cluster.stop(NodeId.parse(name));
        cluster.start(NodeId.parse(name));
        restarted.add(name);
      }
      Thread.sleep(POLL_PERIOD);
    }
    drain.join();
    return restarted;
  }

  private JsonNode runDrain(int exitCode, String shellCommand) {
    return runOperator(
        exitCode, "drain-watchtower", "watchtower-0", "--timeout=2m", "--command=" + shellCommand);
  }

  private JsonNode runOperator(int exitCode, String... arguments) {
    return runCommand(exitCode, Stream.concat(Stream.of("operator"), Stream.of(arguments)));
  }

  private JsonNode runCommand(int exitCode, Stream<String> arguments) {
    return runJson(
        exitCode, Stream.concat(arguments, Stream.of("--cluster=" + cluster.getManifestFile())));
  }

  private JsonNode runWallet(int zone, String command, String... arguments) {
    return runJson(
        0,
        Stream.concat(
            Stream.of("wallet", command, "--wallet=" + directory.resolve("wallet-" + zone)),
            Stream.of(arguments)));
  }

  private static JsonNode runJson(int exitCode, Stream<String> arguments) {
    return CommandResult.runCommand(
            Stream.concat(arguments, Stream.of("--json")).toArray(String[]::new))
        .readJson(exitCode);
  }
}
