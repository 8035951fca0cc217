package io.nereid.testkit.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Wallet;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.exit.Wallets;
import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.Workload;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operator's routine procedures, on real processes under load. No payment may fail. */
@Timeout(600)
public class MaintenanceIT {
  @TempDir private Path directory;

  @Test
  void renewsCertificatesInARollingRestart() {
    runUnderLoad(
        2,
        run -> {
          LocalCluster cluster = run.getCluster();
          List<Deployment.IssuedCertificate> renewed =
              cluster.getDeployment().renewCertificates(cluster.listNodes(), Duration.ofDays(500));
          for (Deployment.IssuedCertificate certificate : renewed) {
            NodeId node = certificate.node();
            String expiry =
                "nereid_certificate_expiry_time_seconds "
                    + Instant.parse(certificate.expiresAt()).getEpochSecond();
            assertThat(fetchMetrics(cluster, node)).doesNotContain(expiry);
            try (var _ = run.beginFault("restart", node)) {
              cluster.stop(node);
              assertThat(readLog(cluster, node)).contains("\"message\":\"Stopped\"");
              cluster.start(node);
            }
            run.waitUntilHealthy();
            assertThat(fetchMetrics(cluster, node)).contains(expiry);
          }
          // Each zone's first leader was among the nodes. One that exits without a transfer logs no
          // such line.
          for (int zone = 0; zone < 2; zone++) {
            assertThat(NodeId.listReplicas(zone))
                .anySatisfy(
                    replica ->
                        assertThat(readLog(cluster, replica))
                            .containsPattern("no longer leads.*\\R.*\"Stopped\""));
          }
        });
  }

  @Test
  void restoresAWatchtowerFromABackupOfItsRunningLog() {
    runUnderLoad(
        1,
        run -> {
          LocalCluster cluster = run.getCluster();
          NodeId restored = NodeId.ofWatchtower(0);
          Path blocks = cluster.getDataDirectory(restored).resolve("state/blocks");
          Path backup = directory.resolve("backup");
          Directories.copyTree(blocks, backup);
          run.waitUntilHealthy();

          List<NodeId> peers = List.of(NodeId.ofWatchtower(1), NodeId.ofWatchtower(2));
          try (var _ = run.beginFault("restore", restored)) {
            cluster.kill(restored);
            Directories.deleteTree(cluster.getDataDirectory(restored));
            assertThat(blocks.resolveSibling("").toFile().mkdirs()).isTrue();
            Directories.copyTree(backup, blocks);
            cluster.start(restored);
          }
          run.waitUntilHealthy();
          String metrics = fetchMetrics(cluster, restored);
          assertThat(findValue(metrics, "nereid_watchtower_repaired_blocks_total"))
              .as("blocks copied from peers, which exclude the backup's")
              .isPositive()
              .isLessThan(findValue(metrics, "nereid_watchtower_synced_height"));
          assertThat(readLog(cluster, restored)).doesNotContain("corrupt");

          // With a peer stopped, every payment needs the restored node's acknowledgement.
          try (var _ = run.beginFault("stop", peers.getFirst())) {
            cluster.stop(peers.getFirst());
            run.waitForPayment(System.nanoTime(), 0, 0);
            cluster.start(peers.getFirst());
          }
          run.waitUntilHealthy();
        });
  }

  @Test
  void refusesDustAtTheChannelLimitUntilTheOperatorRaisesIt() {
    runUnderLoad(
        2,
        run -> {
          LocalCluster cluster = run.getCluster();
          try (Wallet remotePayer = openFundedWallet(run, 0);
              Wallet localPayer = openFundedWallet(run, 1)) {
            long maxChannels = countChannels(cluster, 1) + 5;
            NodeSettings.setChannelLimit(run, 1, maxChannels);

            List<PaymentResult> results =
                IntStream.range(0, 15)
                    .mapToObj(i -> payDust(run, i % 2 == 0 ? remotePayer : localPayer))
                    .toList();

            assertThat(results.subList(0, 5)).allMatch(it -> it.status() == Status.FINAL);
            assertThat(results.subList(5, 15))
                .allMatch(it -> it.reason() == AbandonReason.CHANNEL_LIMIT);
            run.waitUntilHealthy();
            assertThat(countChannels(cluster, 1)).isEqualTo(maxChannels);

            NodeSettings.setChannelLimit(run, 1, maxChannels + 1);

            assertThat(payDust(run, remotePayer).status()).isEqualTo(Status.FINAL);
            assertThat(payDust(run, remotePayer).reason()).isEqualTo(AbandonReason.CHANNEL_LIMIT);
          }
          // The checker learns of the recipients from the payers' states, and reads them at the
          // end.
          run.getClients().readEverything();
          NodeId replica = NodeId.ofReplica(1, 0);
          try (var _ = run.beginFault("restart", replica)) {
            cluster.stop(replica);
            NodeSettings.writeSettings(
                cluster.getDeployment(), replica, "zone", Map.of("max_channels", 3_000_000));
            cluster.start(replica);
            Waits.waitUntil("the replica refuses to start", () -> !cluster.isRunning(replica));
            assertThat(readLog(cluster, replica))
                .contains("max_channels is 3000000, which needs -Xmx4395m");
            NodeSettings.writeSettings(cluster.getDeployment(), replica, "zone", Map.of());
            cluster.start(replica);
          }
          run.waitUntilHealthy();
        });
  }

  @Test
  void boundsTheLocalDiskUseOfWatchtowersAndServesTheArchivedHistory() {
    // The last state and credit of the 210 channels stay in the log, and take about one segment.
    int segmentBytes = 512 << 10;
    long localIndexBytes = 128 << 10;
    Map<String, Number> store =
        Map.of(
            "flush_records",
            32,
            "segment_bytes",
            segmentBytes,
            "local_segments",
            2,
            "local_index_bytes",
            localIndexBytes);
    runUnderLoad(
        1,
        run -> {
          LocalCluster cluster = run.getCluster();
          List<NodeId> watchtowers = cluster.getClientConfig().topology().getWatchtowers(0);
          watchtowers.forEach(node -> NodeSettings.restartWithSettings(run, node, "store", store));
          NodeId.listReplicas(0)
              .forEach(
                  node ->
                      NodeSettings.restartWithSettings(
                          run, node, "zone", Map.of("entries_per_upload", 50)));
          run.getClients().setSpeed(10);
          for (NodeId node : watchtowers) {

            Waits.waitUntil(
                "the archived index of " + node + " is twice the local limit",
                () ->
                    findValue(
                            fetchMetrics(cluster, node),
                            "nereid_watchtower_index_bytes{tier=\"archive\"}")
                        > 2 * localIndexBytes);
          }
          run.getClients().setSpeed(1);
          for (NodeId node : watchtowers) {
            NodeSettings.restartWithSettings(run, node, "store", store);
            Path blocks = cluster.getDataDirectory(node).resolve("state/blocks");
            Waits.waitUntil(
                node + " has archived its old segments",
                () -> measureFiles(blocks, ".log") <= 3L * segmentBytes);
            Waits.waitUntil(
                node + " has archived its old index runs",
                () -> measureFiles(blocks.resolveSibling("index"), ".run") <= localIndexBytes);
            assertThat(readLog(cluster, node)).doesNotContain("corrupt", "rebuilt");
            assertOldestCreditsAreServed(run, node);
          }
        });
  }

  /** The credits that funded the accounts are in the oldest blocks. The reader verifies them. */
  private static void assertOldestCreditsAreServed(ChaosRun run, NodeId watchtower) {
    Clients clients = run.getClients();
    for (int account = 0; account < 200; account++) {
      Address channel = clients.getEngine().getKeys().getAddress(account);
      ReadCredentials owner = ReadCredentials.ofOwner(channel.zone(), clients.getKey(channel));
      var page =
          clients.call(
              network ->
                  network
                      .createReader(owner, network.getServer(watchtower))
                      .readPage(Chain.CREDITS, 1, 1, Waits.RECOVERY_TIMEOUT));
      assertThat(page.records()).as("credit 1 of %s", channel).hasSize(1);
    }
  }

  private static Wallet openFundedWallet(ChaosRun run, int zone) {
    SigningKey key = SigningKey.generate(run.getRandom());
    Wallet wallet = Wallets.openWallet(Wallets.createWallet(run, zone, key));
    assertThat(wallet.deposit(run.getCluster().getTreasuryKey(), 1_000, "funds").status())
        .isEqualTo(Status.FINAL);
    return wallet;
  }

  private static PaymentResult payDust(ChaosRun run, Wallet payer) {
    return payer.pay(
        run.getClients().addChannel(1, SigningKey.generate(run.getRandom())), 1, "dust");
  }

  private static long countChannels(LocalCluster cluster, int zone) {
    return findValue(fetchMetrics(cluster, cluster.waitForLeader(zone)), "nereid_zone_channels");
  }

  /** A file that is deleted meanwhile counts as empty. */
  private static long measureFiles(Path directory, String suffix) {
    return Stream.of(directory.toFile().listFiles((_, name) -> name.endsWith(suffix)))
        .mapToLong(File::length)
        .sum();
  }

  private void runUnderLoad(int zoneCount, Scenario procedure) {
    Workload workload =
        new GeneratedWorkload(
            zoneCount,
            200,
            10,
            40,
            0,
            0,
            GeneratedWorkload.DEFAULT_SKEW,
            Duration.ZERO,
            Duration.ofSeconds(1),
            1);
    Path clusterDirectory = directory.resolve("cluster");
    List<PaymentMonitor> monitors = new ArrayList<>();
    ChaosReport report =
        ChaosRun.execute(
            "maintenance",
            run -> {
              monitors.add(run.getPayments());
              run.waitUntilHealthy();
              procedure.run(run);
            },
            new ChaosOptions(zoneCount, workload, 1, false),
            clusterDirectory,
            options -> LocalCluster.start(clusterDirectory, options),
            System.out::println);

    assertThat(report.violations()).isEmpty();
    PaymentMonitor payments = monitors.getFirst();
    assertThat(payments.getMissCounts()).isEmpty();
    assertThat(payments.getFinalCount()).isPositive().isEqualTo(payments.getOfferedCount());
  }

  public static long findValue(String metrics, String name) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  public static String fetchMetrics(LocalCluster cluster, NodeId node) {
    return readText(URI.create(cluster.getNode(node).url() + "/metrics"));
  }

  private static String readLog(LocalCluster cluster, NodeId node) {
    return readText(Path.of(cluster.getNode(node).log()).toUri());
  }

  private static String readText(URI source) {
    try (var in = source.toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
