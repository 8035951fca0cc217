package io.nereid.node;

import io.nereid.gateway.GatewayNode;
import io.nereid.gateway.GatewayOptions;
import io.nereid.protocol.api.CompactPage;
import io.nereid.protocol.api.CreditFrames;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.http.EdgeControl;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.PrometheusMetrics;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.EdgeServer;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import io.nereid.runtime.netty.ServerTls;
import io.nereid.runtime.tls.CertificateAuthority;
import io.nereid.runtime.tls.Pem;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a gateway's code compiled before its clients come: it sends sample visits to a private
 * gateway in this process, whose peers are a {@link SampleNetwork} (journal/gateway-edge.md). Owned
 * by its own loop.
 */
final class GatewayWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayWarmUp.class);
  private static final String HOST = "127.0.0.1";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** Leaves most of a core to the compiler, which is the bottleneck. */
  private static final Duration VISIT_INTERVAL = Duration.ofMillis(2);

  /** After a restart of all gateways, a load balancer has no other to use meanwhile. */
  private static final Duration MAX_UNREADY_TIME = Duration.ofSeconds(10);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** One compilation, which counts only at its end, can take seconds. */
  private static final int MAX_IDLE_CHECKS = 10;

  private static final int MIN_CLIENTS_PER_CHECK = 50;
  private static final int MAX_OPEN_VISITS = 16;
  private static final int VISITS_PER_PAGE = 3;
  private static final int VISITS_PER_STREAM = 5;

  private final NettyEventLoop loop;
  private final String url;
  private final Supplier<NettyHttpClient> clientFactory;
  private final HttpRequest payment;
  private final HttpRequest channelRead;
  private final HttpRequest pageRead;
  private final HttpRequest streamRead;
  private NettyHttpClient merchant;
  private int startedCount;
  private int openCount;
  private final AtomicInteger completedCount = new AtomicInteger();
  private final AtomicInteger failedCount = new AtomicInteger();

  /**
   * Runs a warm-up on a thread of its own, until the compiler is idle, {@code timeout} has passed
   * or real clients compile the same code, which {@code connectionCount} tells.
   *
   * @param onReady runs at the end, or after {@link #MAX_UNREADY_TIME}, and maybe again
   */
  static void start(
      Environment real,
      ClientConfig network,
      Duration timeout,
      LongSupplier connectionCount,
      Runnable onReady) {
    Runnable task =
        () -> {
          try (NettyEventLoop loop =
              NettyEventLoop.start("warm-up", 1, GatewayWarmUp::logFailure)) {
            new GatewayWarmUp(loop, real, network).run(timeout, connectionCount, onReady);
          } catch (RuntimeException e) {
            logFailure(e);
          } finally {
            onReady.run();
          }
        };
    Thread.ofPlatform().name("warm-up").daemon().start(task);
  }

  private GatewayWarmUp(NettyEventLoop loop, Environment real, ClientConfig network) {
    this.loop = loop;
    Instant now = Instant.now();
    CertificateAuthority authority = CertificateAuthority.generate(now);
    NodeId name = real.network().getLocalNode();
    ServerTls tls =
        ServerTls.ofGateway(authority.issue(name, List.of(HOST), now, Duration.ofDays(1)));
    Router router = new Router();
    Environment env =
        new Environment(
            loop,
            new SampleNetwork(loop, name),
            real.disk(),
            new Router(),
            new PrometheusMetrics());

    loop.runAndWait(
        () ->
            GatewayNode.start(
                    env,
                    network.genesis(),
                    network.topology(),
                    GatewayOptions.DEFAULT,
                    () -> true,
                    EdgeControl.IDLE)
                .addFront(loop, router));
    EdgeServer server = new EdgeServer(List.of(new EdgeServer.Loop(loop, router)), tls, _ -> false);
    url =
        "https://"
            + HOST
            + ":"
            + server
                .listenForVisits(
                    new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
                    EdgeServer.Shedding.NEVER)
                .getPort();
    clientFactory =
        NettyHttpClient.createIsolatedFactory(
            loop, Pem.encode(authority.getCertificate()), Runnable::run);
    merchant = clientFactory.get();

    Bytes submission = new Bytes(Json.encode(SampleNetwork.createSubmission()));
    payment =
        new HttpRequest(
            "POST",
            "/v1/transfers",
            Map.of(),
            Map.of("content-type", "application/json"),
            submission);
    ReadAuthorization.Request scope =
        new ReadAuthorization.Request(
            network.genesis().computeNetworkId(),
            SampleNetwork.CHANNEL,
            now.toEpochMilli() + ReadAuthorization.MAX_LIFETIME_MILLIS);
    String token = ReadAuthorization.sign(scope, SampleNetwork.KEY, null).toHeader();
    channelRead = createRead("", Map.of(), token, "application/json");
    pageRead =
        createRead("/states", Map.of("from", "1", "limit", "10"), token, CompactPage.CONTENT_TYPE);
    streamRead =
        createRead("/credits/stream", Map.of("from", "1"), token, CreditFrames.CONTENT_TYPE);
  }

  private void run(Duration timeout, LongSupplier connectionCount, Runnable onReady) {
    loop.execute(() -> loop.scheduleRepeating(VISIT_INTERVAL, this::startVisit));
    long startTime = System.nanoTime();
    Duration elapsed = Duration.ZERO;
    int idleCount = 0;
    boolean hasClients = false;
    while (idleCount < MAX_IDLE_CHECKS
        && elapsed.compareTo(completedCount.get() == 0 ? MAX_UNREADY_TIME : timeout) < 0
        && !hasClients) {
      long priorCount = connectionCount.getAsLong();
      long priorMillis = readCompilerMillis();
      LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
      hasClients = connectionCount.getAsLong() - priorCount >= MIN_CLIENTS_PER_CHECK;
      idleCount =
          readCompilerMillis() - priorMillis < CHECK_INTERVAL.toMillis() / 20 ? idleCount + 1 : 0;
      elapsed = Duration.ofNanos(System.nanoTime() - startTime);
      if (elapsed.compareTo(MAX_UNREADY_TIME) >= 0) {
        onReady.run();
      }
    }
    LOG.info(
        "Warmed up in {} ms: {} sample visits succeeded and {} failed",
        elapsed.toMillis(),
        completedCount.get(),
        failedCount.get());
  }

  private static long readCompilerMillis() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }

  /** The gateway works without its warm-up. */
  private static void logFailure(Throwable failure) {
    LOG.error("The warm-up failed", failure);
  }

  private void startVisit() {
    if (openCount == MAX_OPEN_VISITS) {
      return;
    }
    openCount++;
    if (startedCount++ % VISITS_PER_STREAM == 0) {
      merchant.close();
      merchant = clientFactory.get();
      merchant.fetch(url, streamRead, REQUEST_TIMEOUT, _ -> {}, _ -> {});
    }
    sendRequests(
        clientFactory.get(),
        startedCount % VISITS_PER_PAGE == 0
            ? List.of(channelRead, payment, channelRead, pageRead)
            : List.of(channelRead, payment, channelRead));
  }

  private void sendRequests(NettyHttpClient shopper, List<HttpRequest> requests) {
    if (requests.isEmpty()) {
      endVisit(shopper, completedCount);
      return;
    }
    shopper.fetch(
        url,
        requests.getFirst(),
        REQUEST_TIMEOUT,
        response -> {
          if (response.status() == 200) {
            sendRequests(shopper, requests.subList(1, requests.size()));
          } else {
            endVisit(shopper, failedCount);
          }
        },
        _ -> endVisit(shopper, failedCount));
  }

  private void endVisit(NettyHttpClient shopper, AtomicInteger counter) {
    counter.incrementAndGet();
    shopper.close();
    openCount--;
  }

  private static HttpRequest createRead(
      String suffix, Map<String, String> query, String token, String accept) {
    return new HttpRequest(
        "GET",
        "/v1/channels/" + SampleNetwork.CHANNEL + suffix,
        query,
        Map.of("authorization", token, "accept", accept),
        Bytes.EMPTY);
  }
}
