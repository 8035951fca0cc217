package io.nereid.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults of a node's process, which the simulation does not model. */
@Timeout(300)
class ProcessFaultsIT {
  private static final NodeId REPLICA = NodeId.ofReplica(0, 0);
  private static final int DESCRIPTOR_LIMIT = 512;

  @TempDir private Path directory;
  @AutoClose private LocalCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = LocalCluster.start(directory, ClusterOptions.ofZones(1));
  }

  @Test
  void replicaWhoseCertificateExpiresIsNotReadyAndHandsOver() throws Exception {
    cluster.stop(REPLICA);
    cluster.getDeployment().renewCertificates(List.of(REPLICA), Duration.ofSeconds(40));
    cluster.start(REPLICA);
    cluster.waitUntilReady();
    // Its peers need a valid certificate to reconnect, so the attempts end well before the expiry.
    long deadline = System.nanoTime() + Duration.ofSeconds(10).toNanos();
    while (!cluster.waitForLeader(0).equals(REPLICA) && System.nanoTime() - deadline < 0) {
      NodeId leader = cluster.waitForLeader(0);
      cluster.stop(leader);
      cluster.start(leader);
      cluster.waitUntilReady();
    }

    while (!fetchReadiness().contains("tls.crt expired at")) {
      Thread.sleep(200);
    }
    try (StatusClient client = new StatusClient(cluster.getClientConfig(), Duration.ofMinutes(1))) {
      assertThat(client.assessNetwork().problems())
          .anyMatch(it -> REPLICA.equals(it.node()) && it.check().equals("certificate_expired"));
    }
    while (cluster.findLeader(0).filter(leader -> !leader.equals(REPLICA)).isEmpty()) {
      Thread.sleep(200);
    }
  }

  @Test
  void replacesATruncatedIdentityFile() throws IOException {
    Path file = cluster.getDataDirectory(REPLICA).resolve("identity.json");
    String content = Files.readString(file);
    cluster.kill(REPLICA);
    Files.writeString(file, content.substring(0, content.length() / 2));

    cluster.start(REPLICA);

    cluster.waitUntilReady();
    assertThat(file).hasContent(content);
  }

  @Test
  void clientsCannotTakeEveryDescriptor() throws Exception {
    cluster.stop(REPLICA);
    List<String> command =
        new ArrayList<>(
            List.of("sh", "-c", "ulimit -n " + DESCRIPTOR_LIMIT + "; exec \"$@\"", "sh"));
    command.addAll(cluster.getNode(REPLICA).command());
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("limited.log").toFile())
            .start();
    List<Socket> sockets = new ArrayList<>();
    try {
      while (!fetchReadiness().contains("\"caught_up\":true")) {
        Thread.sleep(200);
      }
      URI url = URI.create(cluster.getNode(REPLICA).url());
      while (sockets.size() < DESCRIPTOR_LIMIT + 50) {
        Socket socket = new Socket(url.getHost(), url.getPort());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket
            .getOutputStream()
            .write("GET /v1/health HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        assertThat(socket.getInputStream().read()).as("response %d", sockets.size()).isEqualTo('H');
      }
      assertThat(directory.resolve("limited.log")).content().doesNotContain("Too many open files");
    } finally {
      process.destroyForcibly().waitFor();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** Returns the body of {@code GET /v1/ready}, whatever its status, or the connection's error. */
  private String fetchReadiness() {
    try {
      URI url = URI.create(cluster.getNode(REPLICA).url() + "/v1/ready");
      HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection();
      try (var body =
          connection.getResponseCode() == 200
              ? connection.getInputStream()
              : connection.getErrorStream()) {
        return new String(body.readAllBytes(), StandardCharsets.UTF_8);
      }
    } catch (IOException e) {
      return e.toString();
    }
  }
}
