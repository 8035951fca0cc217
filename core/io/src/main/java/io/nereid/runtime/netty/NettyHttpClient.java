package io.nereid.runtime.netty;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpProxies;
import io.nereid.runtime.http.HttpRequest;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@link HttpClient} on real sockets. Its connections close with the event loop. */
public final class NettyHttpClient implements HttpClient {
  private final NettyEventLoop loop;

  private final Supplier<ClientTlsContext> tlsContextFactory;
  private Map<String, Supplier<ClientTlsContext>> publicContextFactories = Map.of();
  private final Map<String, HttpConnectionPool> pools = new HashMap<>();
  private @Nullable ClientTlsContext tlsContext;
  private HttpProxies proxies = HttpProxies.NONE;
  private @Nullable Executor handshakeExecutor;
  private boolean isClosed;

  /** Nereid's nodes expect a reset, but another server may log it as an error. */
  private final boolean isResetOnClose;

  /** Trusts only the authority {@code caCertificatePem}, or the system's if it is null. */
  public NettyHttpClient(NettyEventLoop loop, @Nullable String caCertificatePem) {
    this(loop, () -> ClientTls.getHttpClient(caCertificatePem), false);
  }

  private NettyHttpClient(
      NettyEventLoop loop, Supplier<ClientTlsContext> tlsContextFactory, boolean isResetOnClose) {
    this.isResetOnClose = isResetOnClose;
    this.loop = loop;
    this.tlsContextFactory = tlsContextFactory;
  }

  /**
   * Also trusts the system's authorities for the public name of {@code network}, and only there.
   */
  public static NettyHttpClient ofNetwork(NettyEventLoop loop, ClientConfig network) {
    NettyHttpClient client =
        new NettyHttpClient(loop, () -> ClientTls.getHttpClient(network.caCertificate()), true);
    Supplier<ClientTlsContext> factory = () -> ClientTls.getPublicClient(network.caCertificate());
    client.publicContextFactories =
        network.topology().listPublicHosts().stream()
            .collect(Collectors.toMap(host -> host, unused -> factory));
    return client;
  }

  /**
   * Returns a source of cheap clients that, like separate devices, never resume a TLS session.
   *
   * @param handshakeExecutor runs the steps of their handshakes, in order and on {@code loop}
   */
  public static Supplier<NettyHttpClient> createIsolatedFactory(
      NettyEventLoop loop, @Nullable String caCertificatePem, Executor handshakeExecutor) {
    ClientTlsContext shared =
        caCertificatePem == null
            ? ClientTls.getHttpClient(null)
            : ClientTls.createIsolatedClient(caCertificatePem);
    return () -> {
      NettyHttpClient client = new NettyHttpClient(loop, () -> shared, true);
      client.handshakeExecutor = handshakeExecutor;
      return client;
    };
  }

  /** Tunnels to each server through the proxy that {@code settings} name for it. Call it first. */
  public NettyHttpClient useProxies(HttpProxies settings) {
    proxies = settings;
    return this;
  }

  /** Closes every connection. Open and later calls get no further event. */
  public void close() {
    isClosed = true;
    pools.values().forEach(HttpConnectionPool::close);
  }

  @Override
  public Cancellable send(
      String baseUrl, HttpRequest request, Duration timeout, Listener listener) {
    if (isClosed) {
      return () -> {};
    }
    HttpConnectionPool pool = pools.computeIfAbsent(baseUrl, this::createPool);
    HttpCall call = new HttpCall(loop, pool, request, timeout, listener);
    pool.submit(call);
    return call;
  }

  @Override
  public boolean isConnected(String baseUrl) {
    HttpConnectionPool pool = pools.get(baseUrl);
    return pool != null && pool.isConnected();
  }

  @Override
  public boolean isAccepted(String baseUrl) {
    HttpConnectionPool pool = pools.get(baseUrl);
    return pool != null && pool.isAccepted();
  }

  @Override
  public void abortConnecting(String baseUrl) {
    HttpConnectionPool pool = pools.get(baseUrl);
    if (pool != null) {
      pool.abortConnecting();
    }
  }

  private HttpConnectionPool createPool(String baseUrl) {
    URI base = URI.create(baseUrl);
    boolean usesTls = "https".equals(base.getScheme());
    if (base.getHost() == null || !(usesTls || "http".equals(base.getScheme()))) {
      throw new IllegalArgumentException(
          "URL is '" + baseUrl + "', expected http[s]://HOST[:PORT]");
    }
    URI proxy = proxies.findProxy(base).orElse(null);
    Supplier<ClientTlsContext> publicFactory = publicContextFactories.get(base.getHost());
    if (usesTls && publicFactory != null) {
      return new HttpConnectionPool(
          loop, base, publicFactory.get(), handshakeExecutor, proxy, isResetOnClose);
    }
    // Loading the TLS library is a noticeable part of a CLI call, so it waits until it is needed.
    if (usesTls && tlsContext == null) {
      tlsContext = tlsContextFactory.get();
    }
    return new HttpConnectionPool(
        loop, base, usesTls ? tlsContext : null, handshakeExecutor, proxy, isResetOnClose);
  }
}
