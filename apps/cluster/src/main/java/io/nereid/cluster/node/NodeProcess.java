package io.nereid.cluster.node;

import io.nereid.cluster.ClusterException;
import io.nereid.cluster.deploy.NodeDirectory;
import io.nereid.cluster.deploy.Placement;
import io.nereid.crypto.Ed25519;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.logging.LogWriter;
import io.nereid.runtime.metrics.PrometheusMetrics;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyNetwork;
import io.nereid.runtime.tls.TlsCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a server with the real runtime, and runs it until the process is told to stop. */
final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final int MAX_DEFAULT_WORKERS = 8;
  private static final int WARM_UP_DELAY_FACTOR = 3;
  private static final Duration RELOAD_PERIOD = Duration.ofSeconds(1);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

  /** The body of {@code GET /v1/health}. */
  private record Health(NodeId node, Hash networkId) {}

  private NodeProcess() {}

  static void run(NodeDirectory config, NodeDirectory.Settings settings, Path dataDirectory)
      throws IOException, InterruptedException {
    long startTime = System.nanoTime();
    List<FileTime> loadedVersion = config.readModificationTimes();
    ClientConfig description = config.readNetwork();
    Topology.Node self = description.topology().getNode(settings.name());
    TlsCredentials credentials = config.readCredentials(description);
    checkCertificate(credentials.certificate(), self.name());
    Health health = new Health(self.name(), description.genesis().computeNetworkId());
    MonitoredDisk disk =
        new MonitoredDisk(
            openDisk(dataDirectory, health), dataDirectory.resolve("state").toString());

    int defaultWorkerCount =
        Math.min(MAX_DEFAULT_WORKERS, Runtime.getRuntime().availableProcessors());
    NettyEventLoop loop =
        NettyEventLoop.start(
            "node",
            Objects.requireNonNullElse(settings.workerCount(), defaultWorkerCount),
            NodeProcess::halt);
    NettyNetwork network =
        new NettyNetwork(loop, credentials, description.topology(), health.networkId);
    reloadPeers(config, loop, network);
    Router router = new Router();
    PrometheusMetrics metrics = new PrometheusMetrics();
    metrics.addRoute(router);
    network.registerMetrics(metrics);
    ProcessMetrics.register(metrics, loop, credentials.certificate(), dataDirectory);
    router.addRoute("GET", "/v1/health", (exchange, _) -> Responses.sendJson(exchange, health));
    router.addRoute(
        "GET",
        "/v1/time",
        (exchange, _) ->
            Responses.sendJson(
                exchange,
                Map.of("time_micros", ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()))));

    Environment environment = new Environment(loop, network, disk, router, metrics);
    HttpListeners http =
        self.name().role() == NodeId.Role.GATEWAY
            ? new GatewayListeners(
                loop, environment, description, config, credentials, NodeProcess::halt)
            : HttpListeners.ofNode(loop, environment, self, credentials);
    Servers.Server server = loop.call(() -> Servers.start(environment, description, config));
    loop.runAndWait(
        () -> ProcessHealth.start(environment, disk, credentials.certificate(), dataDirectory));
    String bindAddress =
        Objects.requireNonNullElse(
            settings.bindAddress(), Placement.isLoopback(self.host()) ? self.host() : "0.0.0.0");
    network.listen(new InetSocketAddress(bindAddress, self.peerPort()));
    http.listen(bindAddress);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(loop, server), "node-shutdown"));
    LOG.info(
        "Serving {} and peer port {} of network {}", self.url(), self.peerPort(), health.networkId);
    scheduleWarmUp(loop, Duration.ofNanos(System.nanoTime() - startTime));
    watchConfig(config, loadedVersion, loop, network, http);
  }

  /**
   * Compiling the vector verifier would take CPU time from the log's replay and the elections. The
   * duration of the start shows how scarce that time is (journal/start-up.md).
   */
  private static void scheduleWarmUp(NettyEventLoop loop, Duration startDuration) {
    Duration delay = startDuration.multipliedBy(WARM_UP_DELAY_FACTOR);
    loop.execute(() -> loop.schedule(delay, Ed25519::startBatchWarmUp));
  }

  private static void checkCertificate(X509Certificate certificate, NodeId name) {
    NodeId subject = TlsCredentials.getNodeId(certificate);
    String expiry = ProcessHealth.findExpiry(certificate);
    if (!subject.equals(name)) {
      throw new ClusterException("tls.crt names " + subject + ", but node.json names " + name);
    } else if (expiry != null) {
      throw new ClusterException(expiry);
    }
  }

  /** A node that started on another node's data would cast that node's votes a second time. */
  private static Disk openDisk(Path dataDirectory, Health identity) {
    Path file = dataDirectory.resolve("identity.json");
    if (!Files.exists(file)) {
      JsonFiles.write(file, identity);
    }
    Health owner = JsonFiles.read(file, Health.class);
    if (!owner.equals(identity)) {
      throw new ClusterException(
          "%s holds the data of %s in network %s, but this is %s in network %s"
              .formatted(
                  dataDirectory, owner.node, owner.networkId, identity.node, identity.networkId));
    }
    return new LocalDisk(dataDirectory).openDirectory("state");
  }

  private static void watchConfig(
      NodeDirectory config,
      List<FileTime> initialVersion,
      NettyEventLoop loop,
      NettyNetwork network,
      HttpListeners http)
      throws InterruptedException {
    List<FileTime> loadedVersion = initialVersion;
    while (true) {
      Thread.sleep(RELOAD_PERIOD);
      try {
        List<FileTime> version = config.readModificationTimes();
        if (!version.equals(loadedVersion)) {
          reloadPeers(config, loop, network);
          loadedVersion = version;
          LOG.info("Reloaded the peer addresses and the revoked certificates");
        }
        http.reload();
      } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
        LOG.warn("Kept the previous configuration: {}", e.toString());
      }
    }
  }

  private static void reloadPeers(NodeDirectory config, NettyEventLoop loop, NettyNetwork network) {
    Topology topology = config.readNetwork().topology();
    Set<BigInteger> revokedSerials = config.readRevokedSerials();
    loop.runAndWait(() -> network.reconfigure(topology, revokedSerials));
  }

  /** Nothing needs flushing: a server acknowledges only what it has synced. */
  private static void stop(NettyEventLoop loop, Servers.Server server) {
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    // The second task follows the socket flush that the server's last messages have queued.
    loop.execute(() -> server.stop(() -> loop.execute(() -> stopped.complete(true))));
    boolean isClean =
        stopped.completeOnTimeout(false, SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    LOG.info(isClean ? "Stopped" : "Stopped after the shutdown timed out");
    LogWriter.STANDARD_ERROR.flush(NodeMain.LOG_FLUSH_TIMEOUT);
  }

  /** Skips the shutdown hooks, which would run on state that may be inconsistent. */
  private static void halt(Throwable failure) {
    try {
      LOG.error("Halting: {}", failure.toString(), failure);
      LogWriter.STANDARD_ERROR.flush(NodeMain.LOG_FLUSH_TIMEOUT);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
