package io.nereid.runtime.netty;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.tls.TlsCredentials;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An HTTP/1.1 server that feeds a {@link Router}. Its state is owned by the event loop. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class NettyHttpServer {
  private static final Logger LOG = LoggerFactory.getLogger(NettyHttpServer.class);
  private static final int SMALL_BODY_BYTES = 4 << 10;
  private static final Duration SWEEP_PERIOD = Duration.ofMillis(500);

  private final NettyEventLoop loop;
  private final Router router;
  private final HttpLimits limits;
  private final @Nullable SslContext tlsContext;
  private final InputScheduler scheduler;
  private final Set<HttpServerConnection> connections = new HashSet<>();
  private final LinkedHashSet<HttpServerConnection> idleConnections = new LinkedHashSet<>();
  private final long[] responsesByStatusClass = new long[6];
  private long bufferedBodyBytes;
  private long droppedConnections;
  private long handlerFailures;

  /** Creates a server that speaks TLS, or plain HTTP if {@code credentials} is null. */
  public NettyHttpServer(
      NettyEventLoop loop, Router router, @Nullable TlsCredentials credentials, HttpLimits limits) {
    this.loop = loop;
    this.router = router;
    this.limits = limits;
    this.tlsContext = credentials == null ? null : TlsContexts.createHttpServer(credentials);
    this.scheduler = new InputScheduler(loop);
    loop.execute(() -> loop.scheduleRepeating(SWEEP_PERIOD, this::closeSlowConnections));
  }

  /** Accepts connections until the loop closes. Must be called from outside the event loop. */
  public InetSocketAddress listen(InetSocketAddress address) {
    if (tlsContext == null
        && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw new IllegalArgumentException(
          "plain HTTP is allowed only on loopback; " + address.getHostString() + " requires TLS");
    }
    return (InetSocketAddress) Sockets.listen(loop, address, this::accept).localAddress();
  }

  public void registerMetrics(Metrics metrics) {
    metrics.registerGauge("nereid_http_connections", "Open HTTP connections.", connections::size);
    metrics.registerCounter(
        "nereid_http_dropped_connections_total",
        "HTTP connections closed by a limit or a timeout.",
        () -> droppedConnections);
    metrics.registerCounter(
        "nereid_http_handler_failures_total",
        "Requests whose handler threw an unexpected exception.",
        () -> handlerFailures);
    for (int statusClass : new int[] {2, 3, 4, 5}) {
      metrics.registerCounter(
          "nereid_http_responses_total",
          "HTTP responses by status class.",
          () -> responsesByStatusClass[statusClass],
          "status",
          statusClass + "xx");
    }
  }

  private void accept(Channel channel) {
    if (connections.size() >= limits.maxConnections()) {
      if (idleConnections.isEmpty()) {
        droppedConnections++;
        channel.close();
        return;
      }
      dropConnection(idleConnections.getFirst());
    }
    HttpServerConnection connection = new HttpServerConnection(this, loop, channel, scheduler);
    connections.add(connection);
    idleConnections.add(connection);
    connection.start(tlsContext);
  }

  private void closeSlowConnections() {
    long now = loop.nanoTime();
    List<HttpServerConnection> backlogged = new ArrayList<>();
    for (HttpServerConnection connection : List.copyOf(connections)) {
      if (connection.hasTimedOut(now, limits)) {
        dropConnection(connection);
      } else if (connection.getBacklogBytes() > 0) {
        backlogged.add(connection);
      }
    }
    // The clients that have stalled longest are the first to lose their backlog.
    backlogged.sort(Comparator.comparingLong(connection -> now - connection.getUnwritableSince()));
    long totalBytes = 0;
    for (HttpServerConnection connection : backlogged) {
      totalBytes += connection.getBacklogBytes();
      if (totalBytes > limits.maxBufferedBytes()) {
        dropConnection(connection);
      }
    }
    closeStalledUploads(now);
  }

  /**
   * Frees half of the body budget, oldest upload first. Until their timeout, stalled uploads would
   * otherwise lock out every batch of payments (journal/bugs-found-by-chaos.md).
   */
  private void closeStalledUploads(long now) {
    long excessBytes = bufferedBodyBytes - limits.maxBufferedBytes() / 2;
    if (excessBytes <= 0) {
      return;
    }
    List<HttpServerConnection> stalled =
        connections.stream()
            .filter(it -> it.countBodyBytes() > SMALL_BODY_BYTES)
            .filter(it -> now - it.getWaitingSince() >= SWEEP_PERIOD.toNanos())
            .sorted(Comparator.comparingLong(it -> it.getWaitingSince() - now))
            .toList();
    for (int i = 0; i < stalled.size() && excessBytes > 0; i++) {
      excessBytes -= stalled.get(i).countBodyBytes();
      dropConnection(stalled.get(i));
    }
  }

  void dropConnection(HttpServerConnection connection) {
    droppedConnections++;
    remove(connection);
    connection.abort();
  }

  void remove(HttpServerConnection connection) {
    connections.remove(connection);
    idleConnections.remove(connection);
  }

  void setIdle(HttpServerConnection connection, boolean idle) {
    if (!idle) {
      idleConnections.remove(connection);
    } else if (connections.contains(connection)) {
      idleConnections.add(connection);
    }
  }

  /**
   * Reserves {@code count} more bytes for a body of {@code bodySize} so far, or returns false. A
   * small body always fits, so that stalled uploads cannot lock out single payments.
   */
  boolean reserveBodyBytes(int count, int bodySize) {
    boolean fits =
        bodySize <= SMALL_BODY_BYTES || bufferedBodyBytes + count <= limits.maxBufferedBytes();
    bufferedBodyBytes += fits ? count : 0;
    return fits;
  }

  void releaseBodyBytes(long count) {
    bufferedBodyBytes -= count;
  }

  void recordResponse(int status) {
    responsesByStatusClass[status / 100]++;
  }

  /**
   * A defect in a handler fails its request only: otherwise any client could stop every replica.
   */
  void dispatch(NettyHttpExchange exchange) {
    try {
      router.dispatch(exchange);
    } catch (UncheckedIOException diskFailure) {
      throw diskFailure;
    } catch (RuntimeException e) {
      handlerFailures++;
      LOG.error("The handler of {} failed", exchange.getRequest().path(), e);
      exchange.fail(ApiError.of(ErrorCode.UNAVAILABLE, "internal error; see the server's log"));
    }
  }
}
