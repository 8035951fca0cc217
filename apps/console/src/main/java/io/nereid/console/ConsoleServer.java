package io.nereid.console;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.netty.HttpLimits;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import io.nereid.runtime.netty.NettyHttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The web console's HTTP server. It listens on loopback only, and has its own event loop. */
public final class ConsoleServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConsoleServer.class);
  private static final String HOST = "127.0.0.1";

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final NettyEventLoop loop;
  private final String url;

  private ConsoleServer(
      ClientConfig config,
      int port,
      @Nullable SigningKey faucetKey,
      @Nullable SigningKey supportKey) {
    Ranges.require("port", port, 0, 65_535);
    loop = NettyEventLoop.start("console", 1, this::recordFailure);
    try {
      Router router = loop.call(() -> createRouter(config, faucetKey, supportKey));
      InetSocketAddress address =
          new NettyHttpServer(loop, router, null, HttpLimits.DEFAULT)
              .listen(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
      url = "http://" + HOST + ":" + address.getPort() + "/";
    } catch (RuntimeException e) {
      loop.close();
      throw e;
    }
  }

  /**
   * Starts a read-only console, with a Support page if it has that key. Port 0 picks a free one.
   */
  public static ConsoleServer start(
      ClientConfig config, int port, @Nullable SigningKey supportKey) {
    return new ConsoleServer(config, port, null, supportKey);
  }

  /**
   * Starts a development cluster's console, whose faucet spends the account of {@code faucetKey}.
   */
  public static ConsoleServer startWithFaucet(
      ClientConfig config, int port, SigningKey faucetKey, @Nullable SigningKey supportKey) {
    return new ConsoleServer(config, port, faucetKey, supportKey);
  }

  public String getUrl() {
    return url;
  }

  /** Blocks until the event loop fails, and returns the cause. */
  public Throwable waitForFailure() {
    return failure.join();
  }

  @Override
  public void close() {
    loop.close();
  }

  private Router createRouter(
      ClientConfig config, @Nullable SigningKey faucetKey, @Nullable SigningKey supportKey) {
    HttpClient http = new NettyHttpClient(loop, config.caCertificate());
    NetworkClient network = new NetworkClient(loop, http, config.genesis(), config.topology());
    SameOriginRouter routes = new SameOriginRouter();
    // Only the development wallet talks to the nodes directly.
    StaticFiles.addRoutes(
        routes, faucetKey == null ? List.of() : listWalletUrls(config.topology()));
    ConsoleApi.addRoutes(
        routes,
        config,
        network,
        Monitor.start(loop, http, config.genesis(), config.topology()),
        faucetKey == null ? null : new Faucet(network, faucetKey),
        supportKey);
    return routes.getRouter();
  }

  private static List<String> listWalletUrls(Topology topology) {
    return Stream.concat(
            topology.nodes().stream().map(Topology.Node::url),
            topology.listGateways().stream().flatMap(it -> Stream.of(it.url(), it.streamUrl())))
        .distinct()
        .toList();
  }

  private void recordFailure(Throwable cause) {
    LOG.error("The console's event loop failed", cause);
    failure.complete(cause);
  }
}
