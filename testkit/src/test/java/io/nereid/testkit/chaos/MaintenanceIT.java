package io.nereid.testkit.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operator's routine procedures, on real processes under load. No payment may fail. */
@Timeout(600)
class MaintenanceIT {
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

  private void runUnderLoad(int zoneCount, Scenario procedure) {
    Workload workload =
        new GeneratedWorkload(
            zoneCount, 200, 10, 40, 0, 0, Duration.ZERO, Duration.ofSeconds(1), 1);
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

  private static long findValue(String metrics, String name) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  private static String fetchMetrics(LocalCluster cluster, NodeId node) {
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
