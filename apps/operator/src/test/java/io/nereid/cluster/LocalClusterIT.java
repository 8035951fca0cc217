package io.nereid.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.core.Hash;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class LocalClusterIT {
  private static final ClusterOptions OPTIONS =
      ClusterOptions.ofZones(1).withBlockInterval(Duration.ofMillis(200));

  @TempDir private Path directory;

  @Test
  void survivesKillPauseAndGracefulStopAndResumesItsData() {
    Hash networkId;
    try (LocalCluster cluster = LocalCluster.start(directory, OPTIONS.withTls(true))) {
      assertThat(cluster.getNode(NodeId.LEDGER).url()).startsWith("https://");
      networkId = cluster.getClientConfig().genesis().computeNetworkId();
      assertThatThrownBy(() -> LocalCluster.start(directory, OPTIONS))
          .hasMessageContaining("in use");

      NodeId killed = cluster.waitForLeader(0);
      try (LocalCluster attached = LocalCluster.attach(cluster.getManifestFile())) {
        assertThat(attached.getCpuTime(killed)).isPositive();
        attached.kill(killed);
      }
      assertThat(cluster.waitForLeader(0)).isNotEqualTo(killed);
      cluster.start(killed);
      cluster.waitUntilReady();

      NodeId paused = cluster.waitForLeader(0);
      cluster.pause(paused);
      assertThat(cluster.waitForLeader(0)).isNotEqualTo(paused);
      cluster.resume(paused);
      cluster.waitUntilReady();

      NodeId stopped = cluster.waitForLeader(0);
      cluster.stop(stopped);
      assertThat(Path.of(cluster.getNode(stopped).log()))
          .content()
          .contains("\"message\":\"Stopped\"");
    }
    assertThat(
            ProcessHandle.current()
                .children()
                .filter(
                    child -> child.info().commandLine().orElse("").contains(directory.toString())))
        .isEmpty();
    try (LocalCluster resumed = LocalCluster.start(directory, OPTIONS)) {
      assertThat(resumed.getClientConfig().genesis().computeNetworkId()).isEqualTo(networkId);
    }
  }

  @Test
  void reportsTheLogOfANodeThatCannotStart() throws IOException {
    int basePort = FreePorts.findRange(14);
    try (ServerSocket _ = new ServerSocket(basePort + 1, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> LocalCluster.start(directory, OPTIONS.withBasePort(basePort)))
          .hasMessageContainingAll(
              "ledger is not running", "cannot listen on 127.0.0.1:" + (basePort + 1));
    }
  }
}
