package io.nereid.node;

import io.nereid.gateway.GatewayNode;
import io.nereid.node.config.NodeDirectory;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.netty.Descriptors;
import io.nereid.runtime.netty.HttpLimits;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpServer;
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
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's client loops, and its two listeners. Streams have loops of their own and cannot take
 * the last descriptors, so merchants that reconnect all at once do not delay payers.
 */
final class GatewayListeners implements HttpListeners {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayListeners.class);
  private static final int MAX_DEFAULT_LOOPS = 8;
  private static final int LOOPS_PER_STREAM_LOOP = 4;
  private static final int MAX_CONNECTIONS = 100_000;
  private static final double MAX_STREAM_SHARE = 0.9;
  private static final int RELOADS_PER_KEY_ROTATION = 600;

  /** A saturated gateway works through this many handshakes well within a wallet's timeout. */
  private static final int API_BACKLOG = 1_024;

  /** Merchants reconnect all at once. The kernel may have a lower limit. */
  private static final int STREAM_BACKLOG = 16_384;

  private final NodeDirectory config;
  private final ClientConfig network;
  private final Topology.Node self;
  private final @Nullable ServerTls tls;
  private final List<NettyHttpServer> apiServers = new ArrayList<>();
  private final List<NettyHttpServer> streamServers = new ArrayList<>();
  private final Consumer<Throwable> failureHandler;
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
    this.failureHandler = failureHandler;
    NodeDirectory.Settings settings = config.readSettings();
    self = network.topology().getNode(settings.name());
    tls = self.url().startsWith("https:") ? ServerTls.ofGateway(credentials) : null;
    publicExpirySeconds = credentials.certificate().getNotAfter().toInstant().getEpochSecond();
    reload();
    GatewayNode node =
        coreLoop.call(
            () ->
                GatewayNode.start(
                    env,
                    network.genesis(),
                    network.topology(),
                    settings.resolveGatewayOptions(),
                    () -> isWarm));
    int loopCount = Objects.requireNonNullElse(settings.workerCount(), countDefaultLoops());
    int streamLoopCount = Math.ceilDiv(loopCount, LOOPS_PER_STREAM_LOOP);
    int maxConnections = Math.min(MAX_CONNECTIONS, Descriptors.ofProcess().getMaxHttpConnections());
    int maxStreams = (int) (maxConnections * MAX_STREAM_SHARE);
    AtomicInteger connectionCount = new AtomicInteger();
    Semaphore streamSlots = new Semaphore(maxStreams);
    for (int index = 0; index < Math.max(2, loopCount); index++) {
      boolean servesStreams = index < streamLoopCount;
      NettyEventLoop loop =
          NettyEventLoop.start(
              (servesStreams ? "streams-" : "clients-") + index, 1, failureHandler);
      Router router = new Router();
      loop.runAndWait(() -> node.addFront(loop, router));
      HttpLimits limits =
          HttpLimits.DEFAULT.withMaxConnections(servesStreams ? maxStreams : maxConnections);
      (servesStreams ? streamServers : apiServers)
          .add(new NettyHttpServer(loop, router, limits, tls, connectionCount, streamSlots));
    }
    NettyHttpServer.shareIdleConnections(listServers());
    coreLoop.runAndWait(() -> registerMetrics(env.metrics()));
  }

  @Override
  public void listen(String bindAddress) {
    int streamPort = URI.create(Objects.requireNonNull(self.streamUrl())).getPort();
    NettyHttpServer.listen(
        new InetSocketAddress(bindAddress, streamPort), STREAM_BACKLOG, streamServers);
    NettyHttpServer.listen(
        new InetSocketAddress(bindAddress, URI.create(self.url()).getPort()),
        API_BACKLOG,
        apiServers);
    if (tls == null) {
      isWarm = true;
    } else {
      GatewayWarmUp.start(self.url(), network, failureHandler, () -> isWarm = true);
    }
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

  /** The gateways of one host divide its cores. */
  private int countDefaultLoops() {
    long neighborCount =
        network.topology().nodes().stream()
            .filter(node -> node.streamUrl() != null && node.host().equals(self.host()))
            .count();
    return Math.clamp(
        Runtime.getRuntime().availableProcessors() / neighborCount, 2, MAX_DEFAULT_LOOPS);
  }

  private List<NettyHttpServer> listServers() {
    return Stream.concat(apiServers.stream(), streamServers.stream()).toList();
  }

  private void registerMetrics(Metrics metrics) {
    NettyHttpServer.registerMetrics(metrics, listServers());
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
