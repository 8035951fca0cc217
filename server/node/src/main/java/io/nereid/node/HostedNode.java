package io.nereid.node;

import io.nereid.node.config.Hosts;
import io.nereid.node.config.NodeDirectory;
import io.nereid.peer.topology.TopologyGossip;
import io.nereid.peer.topology.TopologyStore;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.core.Hash;
import io.nereid.replication.ServerLatency;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.health.HeapCapacity;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.logging.JsonLogProvider;
import io.nereid.runtime.metrics.PrometheusMetrics;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyNetwork;
import io.nereid.runtime.tls.TlsCredentials;
import io.nereid.watchtower.acceptor.AcceptorEnvironment;
import io.nereid.zone.api.ClientEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node of this process, assembled with the real runtime on its own event loop. */
final class HostedNode {
  private static final Logger LOG = LoggerFactory.getLogger(HostedNode.class);
  private static final int MAX_DEFAULT_WORKERS = 8;

  /** Where a node's configuration and its data are. */
  record Directories(NodeDirectory config, Path data) {
    /** Returns the later one of the installed topology and the one that the node has fetched. */
    ClientConfig readNewestNetwork() throws IOException {
      ClientConfig installed = config.readNetwork();
      IdentityFile.claimDirectory(
          data, config.readSettings().name(), installed.genesis().computeNetworkId());
      return new TopologyStore(new LocalDisk(data).openDirectory("state"), installed).readNewest();
    }
  }

  /** The body of {@code GET /v1/health}. */
  private record Health(NodeId node, Hash networkId) {}

  private final NodeDirectory config;
  private final NettyEventLoop loop;
  private final NettyNetwork network;
  private final HttpListeners http;
  private final Servers.Server server;
  private List<FileTime> loadedVersion;
  private final TopologyGossip gossip;
  private final BigInteger certificateSerial;
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  /** The content of {@code revoked.json}. */
  private volatile Set<BigInteger> installedRevocations;

  /** Those of the newest topology. */
  private volatile Permissions permissions = Permissions.NONE;

  /** Owned by the event loop. */
  private boolean isStopping;

  /** Starts node {@code index} of the {@code nodeCount} that share this process. */
  HostedNode(Directories directories, int index, int nodeCount, ServerLatency latency)
      throws IOException {
    config = directories.config;
    Path dataDirectory = directories.data;
    NodeDirectory.Settings settings = config.readSettings();
    JsonLogProvider.setNodeName(settings.name().toString());
    loadedVersion = config.readModificationTimes();
    installedRevocations = config.readRevokedSerials();
    ClientConfig installed = config.readNetwork();
    Topology.Node self = installed.topology().getNode(settings.name());
    TlsCredentials credentials = config.readCredentials(installed);
    certificateSerial = credentials.certificate().getSerialNumber();
    checkCertificate(credentials.certificate(), self.name());
    Health health = new Health(self.name(), installed.genesis().computeNetworkId());
    IdentityFile.claimDirectory(dataDirectory, health.node, health.networkId);
    MonitoredDisk disk =
        new MonitoredDisk(
            new LocalDisk(dataDirectory).openDirectory("state"),
            dataDirectory.resolve("state").toString());
    TopologyStore topologyStore = new TopologyStore(disk, installed);
    ClientConfig newest = topologyStore.readNewest();
    ClientConfig description =
        installed.withTopology(
            installed.topology().withAddressesOf(newest.topology(), self.name()));

    int defaultWorkerCount =
        Math.min(MAX_DEFAULT_WORKERS, Runtime.getRuntime().availableProcessors());
    int workerCount = Objects.requireNonNullElse(settings.workerCount(), defaultWorkerCount);
    loop =
        NettyEventLoop.start(
            nodeCount == 1 ? "node" : "node" + index, workerCount, NodeProcess::halt);
    network = new NettyNetwork(loop, credentials, description.topology(), health.networkId);
    network.setHasCurrentRevocations(false);
    AcceptorEnvironment acceptor = openReleaseLane(workerCount);
    boolean isReplica = self.name().role() == NodeId.Role.ZONE;
    NettyEventLoop httpLoop =
        isReplica ? NettyEventLoop.start("clients" + index, workerCount, NodeProcess::halt) : loop;
    ClientEnvironment clients =
        isReplica
            ? new ClientEnvironment(
                httpLoop, network.openGatewayLane(httpLoop), new Router(), httpLoop, loop)
            : null;
    loop.runAndWait(() -> network.reconfigure(newest.topology(), listRevokedSerials(newest)));
    Router router = new Router();
    PrometheusMetrics metrics = new PrometheusMetrics();
    metrics.addRoute(router);
    network.registerMetrics(metrics);
    ProcessMetrics.registerNode(metrics, loop, credentials.certificate());
    if (index == 0) {
      // Reported once, so that a sum over the targets counts each process once.
      ProcessMetrics.registerProcess(metrics, dataDirectory);
    }
    router.addRoute("GET", "/v1/health", (exchange, _) -> Responses.sendJson(exchange, health));
    router.addRoute(
        "GET",
        "/v1/time",
        (exchange, _) ->
            Responses.sendJson(
                exchange,
                Map.of("time_micros", ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()))));

    if (isReplica) {
      HeapCapacity heap =
          new HeapCapacity(
              Runtime.getRuntime().maxMemory()
                  / settings.resolveZoneOptions().computeRequiredHeapBytes());
      router.addRoute(
          "GET", HeapCapacity.PATH, (exchange, _) -> Responses.sendJson(exchange, heap));
    }
    Environment environment = new Environment(loop, network, disk, router, metrics);
    http =
        self.name().role() == NodeId.Role.GATEWAY
            ? new GatewayListeners(
                loop, environment, description, config, credentials, NodeProcess::halt)
            : HttpListeners.ofNode(
                httpLoop,
                clients == null ? router : clients.router(),
                metrics,
                self,
                credentials,
                nodeCount);
    server =
        loop.call(
            () ->
                Servers.start(
                    environment,
                    acceptor,
                    clients,
                    description,
                    config,
                    () -> permissions,
                    latency));
    loop.runAndWait(
        () ->
            ProcessHealth.start(
                environment,
                disk,
                credentials.certificate(),
                dataDirectory,
                description.topology()));
    gossip =
        loop.call(
            () -> TopologyGossip.start(environment, topologyStore, newest, this::applyNetwork));
    if (isReplica || self.name().role() == NodeId.Role.LEDGER) {
      loop.execute(() -> gossip.fetchRevocations(() -> network.setHasCurrentRevocations(true)));
    }
    String bindAddress =
        Objects.requireNonNullElse(
            settings.bindAddress(), Hosts.isLoopback(self.host()) ? self.host() : "0.0.0.0");
    network.listen(new InetSocketAddress(bindAddress, self.peerPort()));
    http.listen(bindAddress);

    LOG.info(
        "Serving {} and peer port {} of network {}", self.url(), self.peerPort(), health.networkId);
  }

  /**
   * Gives the release of blocks its own connections, and on a watchtower its own threads.
   *
   * @return null unless this node is a watchtower
   */
  private @Nullable AcceptorEnvironment openReleaseLane(int workerCount) {
    NodeId.Role role = network.getLocalNode().role();
    if (role == NodeId.Role.ZONE) {
      network.openSharedLane(ReleaseTopics.LEADER_TOPIC_IDS);
    }
    if (role != NodeId.Role.WATCHTOWER) {
      return null;
    }
    NettyEventLoop acceptorLoop = NettyEventLoop.start("acceptor", workerCount, NodeProcess::halt);
    return new AcceptorEnvironment(acceptorLoop, network.openLane(acceptorLoop), loop);
  }

  void schedule(Duration delay, Runnable task) {
    loop.execute(() -> loop.schedule(delay, task));
  }

  /** Applies changed configuration files. */
  void reloadConfig() {
    try {
      List<FileTime> version = config.readModificationTimes();
      if (!version.equals(loadedVersion)) {
        ClientConfig installed = config.readNetwork();
        installedRevocations = config.readRevokedSerials();
        loop.runAndWait(() -> gossip.install(installed));
        loadedVersion = version;
        LOG.info("Reloaded the peer addresses and the revoked certificates");
      }
      http.reload();
    } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
      LOG.warn("Kept the previous configuration: {}", e.toString());
    }
  }

  /** Hands over any leadership, or answers a gateway's open requests. */
  CompletableFuture<Boolean> stop() {
    loop.execute(this::stopServer);
    return stopped.thenCombine(http.drain(), (isStopped, _) -> isStopped);
  }

  private void stopServer() {
    if (!isStopping) {
      isStopping = true;
      // The task follows the socket flush that the server's last messages have queued.
      server.stop(() -> loop.execute(() -> stopped.complete(true)));
    }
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

  /** Runs on the event loop. */
  private void applyNetwork(ClientConfig description) {
    permissions = description.resolvePermissions();
    Set<BigInteger> revokedSerials = listRevokedSerials(description);
    network.reconfigure(description.topology(), revokedSerials);
    if (revokedSerials.contains(certificateSerial) && !isStopping) {
      LOG.error("This node was replaced, moved or removed: its certificate is revoked");
      stopServer();
    }
  }

  private Set<BigInteger> listRevokedSerials(ClientConfig description) {
    Set<BigInteger> serials = new HashSet<>(installedRevocations);
    serials.addAll(description.listRevokedSerials());
    return serials;
  }
}
