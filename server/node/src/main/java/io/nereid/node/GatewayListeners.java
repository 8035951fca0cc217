package io.nereid.node;

import io.nereid.gateway.GatewayNode;
import io.nereid.gateway.GatewayOptions;
import io.nereid.node.config.NodeDirectory;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.EdgeServer;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.ServerTls;
import io.nereid.runtime.tls.ForeignPem;
import io.nereid.runtime.tls.TlsCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's loops, certificates and listeners. The core loop serves clients too, and the others
 * only the load that it cannot carry.
 */
final class GatewayListeners implements HttpListeners {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayListeners.class);
  private static final int MAX_DEFAULT_LOOPS = 8;

  /** One for the handshakes of each listener. */
  private static final int WORKERS_PER_LOOP = 2;

  private static final int RELOADS_PER_KEY_ROTATION = 600;
  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(30);

  /** A gateway that only this machine can reach is for development, where a quick start counts. */
  private static final Duration LOCAL_WARM_UP_TIMEOUT = Duration.ofSeconds(2);

  private final NodeDirectory config;
  private final ClientConfig network;
  private final Topology.Node self;
  private final @Nullable ServerTls tls;
  private final EdgeServer edge;
  private final Environment env;
  private volatile List<FileTime> certificateVersion = List.of();
  private long reloadCount;
  private volatile boolean isWarm;
  private volatile long publicExpirySeconds;

  GatewayListeners(
      NettyEventLoop coreLoop,
      Environment env,
      ClientConfig network,
      NodeDirectory config,
      TlsCredentials credentials,
      Consumer<Throwable> failureHandler)
      throws IOException {
    this.config = config;
    this.network = network;
    this.env = env;
    NodeDirectory.Settings settings = config.readSettings();
    self = network.topology().getNode(settings.name());
    tls = self.url().startsWith("https:") ? ServerTls.ofGateway(credentials) : null;
    publicExpirySeconds = credentials.certificate().getNotAfter().toInstant().getEpochSecond();
    reload();
    GatewayOptions options = settings.resolveGatewayOptions();
    int loopCount = Objects.requireNonNullElse(settings.workerCount(), countDefaultLoops());
    List<EdgeServer.Loop> loops =
        new ArrayList<>(List.of(new EdgeServer.Loop(coreLoop, new Router())));
    while (loops.size() < loopCount) {
      NettyEventLoop loop =
          NettyEventLoop.start("clients-" + loops.size(), WORKERS_PER_LOOP, failureHandler);
      loops.add(new EdgeServer.Loop(loop, new Router()));
    }
    edge = new EdgeServer(loops, tls, options.proxyProtocolSources()::contains);
    GatewayNode node =
        coreLoop.call(
            () ->
                GatewayNode.start(
                    env, network.genesis(), network.topology(), options, () -> isWarm, edge));
    loops.forEach(it -> it.loop().runAndWait(() -> node.addFront(it.loop(), it.router())));
    coreLoop.runAndWait(() -> registerMetrics(env.metrics()));
  }

  @Override
  public void listen(String bindAddress) {
    int streamPort = URI.create(Objects.requireNonNull(self.streamUrl())).getPort();
    edge.listenForStreams(new InetSocketAddress(bindAddress, streamPort));
    edge.listenForVisits(
        new InetSocketAddress(bindAddress, URI.create(self.url()).getPort()), selectShedding());
    if (tls == null) {
      isWarm = true;
    } else {
      boolean isLocal = new InetSocketAddress(bindAddress, 0).getAddress().isLoopbackAddress();
      GatewayWarmUp.start(
          env,
          network,
          isLocal ? LOCAL_WARM_UP_TIMEOUT : WARM_UP_TIMEOUT,
          edge::countAdmitted,
          () -> isWarm = true);
    }
  }

  @Override
  public CompletableFuture<Void> drain() {
    return edge.drain();
  }

  /** A renewal that is half written fails, and is read again a second later. */
  @Override
  public void reload() throws IOException {
    Path chainFile = config.path().resolve("public.crt");
    Path keyFile = config.path().resolve("public.key");
    if (tls == null) {
      return;
    }
    if (++reloadCount % RELOADS_PER_KEY_ROTATION == 0) {
      tls.rotateTicketKeys();
    }
    if (!Files.exists(chainFile)) {
      return;
    }
    List<FileTime> version =
        List.of(Files.getLastModifiedTime(chainFile), Files.getLastModifiedTime(keyFile));
    if (version.equals(certificateVersion)) {
      return;
    }
    Set<String> hosts = network.topology().listPublicHosts();
    try {
      if (hosts.isEmpty()) {
        throw new MalformedException("the topology has no public_url");
      }
      List<X509Certificate> chain = ForeignPem.parseChain(Files.readAllBytes(chainFile));
      tls.setPublicCertificate(
          hosts, chain, ForeignPem.parseKeyOf(chain.getFirst(), SecretFiles.read(keyFile)));
      publicExpirySeconds = chain.getFirst().getNotAfter().toInstant().getEpochSecond();
    } catch (MalformedException e) {
      throw new MalformedException(chainFile + " and " + keyFile + ": " + e.getMessage());
    }
    certificateVersion = version;
    LOG.info("Serving {} for {}", chainFile, hosts);
  }

  /**
   * The gateways of one host divide its cores. A loop needs a second core for its handshakes and
   * packets, which more loops would take (journal/gateway-edge.md).
   */
  private int countDefaultLoops() {
    long neighborCount =
        network.topology().nodes().stream()
            .filter(node -> node.streamUrl() != null && node.host().equals(self.host()))
            .count();
    return Math.clamp(
        Runtime.getRuntime().availableProcessors() / neighborCount / 2, 1, MAX_DEFAULT_LOOPS);
  }

  /**
   * The clients of an only gateway have nowhere else to go. A slow gateway keeps its clients if a
   * load balancer chooses for them, or if all others share its cores.
   */
  private EdgeServer.Shedding selectShedding() {
    Topology topology = network.topology();
    List<Topology.Node> gateways =
        topology.listNames(NodeId.Role.GATEWAY).stream().map(topology::getNode).toList();
    if (gateways.size() == 1) {
      return EdgeServer.Shedding.NEVER;
    }
    boolean hasOtherHost = gateways.stream().anyMatch(it -> !it.host().equals(self.host()));
    return hasOtherHost && topology.listPublicHosts().isEmpty()
        ? EdgeServer.Shedding.WHEN_FULL_OR_SLOW
        : EdgeServer.Shedding.WHEN_FULL;
  }

  private void registerMetrics(Metrics metrics) {
    edge.registerMetrics(metrics);
    metrics.registerGauge(
        "nereid_gateway_certificate_expiry_time_seconds",
        "Unix time at which the certificate that wallets see expires.",
        () -> publicExpirySeconds);
    metrics.registerHealthCheck(
        HealthCheck.CERTIFICATE_EXPIRED, this::findPublicExpiry, "file", "public.crt");
  }

  /** Without a {@code public.crt}, the process's own check covers the certificate. */
  private @Nullable String findPublicExpiry() {
    Instant expiry = Instant.ofEpochSecond(publicExpirySeconds);
    return certificateVersion.isEmpty() || expiry.isAfter(Instant.now())
        ? null
        : "public.crt expired at " + expiry + "; replace it and public.key";
  }
}
