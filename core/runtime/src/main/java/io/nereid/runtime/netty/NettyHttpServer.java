package io.nereid.runtime.netty;

import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.tls.TlsCredentials;
import io.netty.channel.Channel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Date;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An HTTP server that feeds a {@link Router}. Its state is owned by the event loop. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class NettyHttpServer {
  private static final int SMALL_BODY_BYTES = 4 << 10;
  private static final Duration SWEEP_PERIOD = Duration.ofMillis(500);

  /** A connection that has been idle for less is probably between two requests of one visit. */
  private static final Duration MIN_EVICTION_IDLE_TIME = Duration.ofSeconds(2);

  /** During a drain, a connection that has been idle for less may get one more response. */
  private static final Duration MAX_DRAIN_IDLE_TIME = Duration.ofSeconds(1);

  private static final Duration DRAIN_PERIOD = Duration.ofMillis(10);

  /** Closing all streams in one task would delay the open payments by seconds. */
  private static final int MAX_CLOSES_PER_PERIOD = 512;

  /** Bounds the descriptors beyond the limit while another loop has yet to close its own. */
  private static final int MAX_PENDING_EVICTIONS = 64;

  private final NettyEventLoop loop;
  private final Router router;
  private final HttpLimits limits;
  private final @Nullable ServerTls tls;
  private final AtomicInteger connectionCount;
  private final Semaphore streamSlots;
  private final UnsentResponses unsent;
  private final InputScheduler scheduler;
  private final HandshakeQueue handshakes;
  private final Set<HttpServerConnection> connections = new HashSet<>();
  private final LinkedHashSet<HttpServerConnection> idleConnections = new LinkedHashSet<>();
  private final Set<HttpServerConnection> unwritableConnections = new HashSet<>();
  private final long[] responsesByStatusClass = new long[6];

  /** The connections that other loops may still evict, as of the last sweep. */
  private final AtomicInteger evictableCount = new AtomicInteger();

  private final Semaphore evictionSlots = new Semaphore(MAX_PENDING_EVICTIONS);
  private volatile List<NettyHttpServer> siblings = List.of();
  private volatile Predicate<InetAddress> proxySources = _ -> false;
  private boolean isDraining;
  private long bufferedBodyBytes;
  private long droppedConnections;
  private long handlerFailures;
  private long dateSecond;
  private String date = "";

  /** Creates a server that speaks TLS, or plain HTTP if {@code credentials} is null. */
  public NettyHttpServer(
      NettyEventLoop loop, Router router, @Nullable TlsCredentials credentials, HttpLimits limits) {
    this(
        loop,
        router,
        limits,
        credentials == null ? null : ServerTls.ofNode(credentials),
        new AtomicInteger());
  }

  /** Creates a server on which streams can take half of the connections. */
  public NettyHttpServer(
      NettyEventLoop loop,
      Router router,
      HttpLimits limits,
      @Nullable ServerTls tls,
      AtomicInteger connectionCount) {
    this(loop, router, limits, tls, connectionCount, new Semaphore(limits.maxConnections() / 2));
  }

  /**
   * Creates one of the servers that share a process's descriptors, and the last two parameters.
   *
   * @param streamSlots the connections that streams may take. A stream is never idle, so it is
   *     never closed to admit a payer.
   */
  NettyHttpServer(
      NettyEventLoop loop,
      Router router,
      HttpLimits limits,
      @Nullable ServerTls tls,
      AtomicInteger connectionCount,
      Semaphore streamSlots) {
    this.streamSlots = streamSlots;
    this.unsent =
        new UnsentResponses(limits.maxBufferedBytes(), loop::nanoTime, this::dropConnection);
    this.connectionCount = connectionCount;
    this.loop = loop;
    this.router = router;
    this.limits = limits;
    this.tls = tls;
    this.scheduler = new InputScheduler(loop);
    this.handshakes = new HandshakeQueue(loop);
    loop.execute(() -> loop.scheduleRepeating(SWEEP_PERIOD, this::closeSlowConnections));
  }

  /**
   * Lets each of {@code servers}, which share a connection count, close the others' idle
   * connections. Must be called before they listen.
   */
  static void shareIdleConnections(List<NettyHttpServer> servers) {
    servers.forEach(server -> server.siblings = List.copyOf(servers));
  }

  /** Accepts connections until the loop closes. Must be called from outside the event loop. */
  public InetSocketAddress listen(InetSocketAddress address) {
    AdmissionQueue.Server server =
        new AdmissionQueue.Server() {
          @Override
          public int countAdmissible() {
            return handshakes.isBacklogged() ? 0 : AcceptLimit.MAX_ACCEPTS_PER_ITERATION;
          }

          @Override
          public int countFreeConnections() {
            return NettyHttpServer.this.countFreeConnections();
          }

          @Override
          public void admit(Channel channel) {
            Sockets.register(loop, channel, NettyHttpServer.this::accept);
          }
        };
    return (InetSocketAddress)
        new AdmissionQueue(loop, loop::executeAfterIteration, server)
            .listen(loop, checkAddress(address), NetUtil.SOMAXCONN, new AcceptLimit())
            .localAddress();
  }

  /** Thread-safe. */
  int countFreeConnections() {
    return limits.maxConnections() - connectionCount.get();
  }

  /** Lets the connections from {@code sources} start with a PROXY protocol header. */
  void setProxySources(Predicate<InetAddress> sources) {
    proxySources = sources;
  }

  boolean isProxySource(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress peer
        && proxySources.test(peer.getAddress());
  }

  /** Returns true if input or handshakes have waited too long. Thread-safe. */
  boolean isBacklogged() {
    return scheduler.isBacklogged() || handshakes.isBacklogged();
  }

  /** Closes each connection once it has its responses, and then runs {@code onDone}. */
  void drain(Runnable onDone) {
    isDraining = true;
    long now = loop.nanoTime();
    connections.stream()
        .filter(connection -> connection.isDrainable(now, MAX_DRAIN_IDLE_TIME))
        .limit(MAX_CLOSES_PER_PERIOD)
        .toList()
        .forEach(HttpServerConnection::closeForDrain);
    if (connections.isEmpty()) {
      onDone.run();
    } else {
      loop.schedule(DRAIN_PERIOD, () -> drain(onDone));
    }
  }

  boolean isDraining() {
    return isDraining;
  }

  InetSocketAddress checkAddress(InetSocketAddress address) {
    if (tls == null && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw new IllegalArgumentException(
          "plain HTTP is allowed only on loopback; " + address.getHostString() + " requires TLS");
    }
    return address;
  }

  public void registerMetrics(Metrics metrics) {
    registerMetrics(metrics, List.of(this));
  }

  /** Registers the sums over {@code servers}. Another loop's counters may be slightly behind. */
  static void registerMetrics(Metrics metrics, List<NettyHttpServer> servers) {
    Function<ToLongFunction<NettyHttpServer>, LongSupplier> sum =
        counter -> () -> servers.stream().mapToLong(counter).sum();
    metrics.registerGauge(
        "nereid_http_connections",
        "Open HTTP connections.",
        sum.apply(server -> server.connections.size()));
    metrics.registerCounter(
        "nereid_http_dropped_connections_total",
        "HTTP connections closed by a limit or a timeout.",
        sum.apply(server -> server.droppedConnections));
    metrics.registerCounter(
        "nereid_http_handler_failures_total",
        "Requests whose handler threw an unexpected exception.",
        sum.apply(server -> server.handlerFailures));
    for (int statusClass : new int[] {2, 3, 4, 5}) {
      metrics.registerCounter(
          "nereid_http_responses_total",
          "HTTP responses by status class.",
          sum.apply(server -> server.responsesByStatusClass[statusClass]),
          "status",
          statusClass + "xx");
    }
  }

  /** Refuses before the handshake, which costs most, so that admitted clients can finish. */
  void acceptUnlessFull(Channel channel) {
    accept(channel, connection -> connection.start(tls, handshakes), false);
  }

  private void accept(Channel channel) {
    accept(channel, connection -> connection.start(tls, handshakes));
  }

  /** An HTTP/2 stream counts as a connection that carries one request. */
  void accept(Channel channel, Consumer<HttpServerConnection> starter) {
    accept(channel, starter, true);
  }

  private void accept(
      Channel channel, Consumer<HttpServerConnection> starter, boolean mayEvictRecent) {
    if (connectionCount.get() >= limits.maxConnections() && !evictConnection(mayEvictRecent)) {
      droppedConnections++;
      if (channel instanceof Http2StreamChannel) {
        Http2Streams.refuse(channel);
      } else {
        TcpOptions.discardInput(channel); // Another server may have descriptors.
        channel.close();
      }
      return;
    }
    HttpServerConnection connection = new HttpServerConnection(this, loop, channel, scheduler);
    connectionCount.incrementAndGet();
    connections.add(connection);
    idleConnections.add(connection);
    starter.accept(connection);
  }

  /** Closes a connection of any loop that has been idle for long, or else a recent one of this. */
  private boolean evictConnection(boolean mayEvictRecent) {
    boolean hasEvictable = !idleConnections.isEmpty() && isEvictable(idleConnections.getFirst());
    if (!hasEvictable && siblings.stream().anyMatch(it -> it != this && it.requestEviction())) {
      return true;
    }
    return (hasEvictable || mayEvictRecent) && dropLongestIdle();
  }

  /** Runs on another server's loop. */
  private boolean requestEviction() {
    if (evictableCount.getAndUpdate(count -> Math.max(0, count - 1)) == 0
        || !evictionSlots.tryAcquire()) {
      return false;
    }
    loop.execute(
        () -> {
          dropLongestIdle();
          evictionSlots.release();
        });
    return true;
  }

  private boolean dropLongestIdle() {
    if (idleConnections.isEmpty()) {
      return false;
    }
    dropConnection(idleConnections.getFirst());
    return true;
  }

  private boolean isEvictable(HttpServerConnection idle) {
    return loop.nanoTime() - idle.getWaitingSince() >= MIN_EVICTION_IDLE_TIME.toNanos();
  }

  private void closeSlowConnections() {
    long now = loop.nanoTime();
    // No other connection has a timeout, and a scan of all streams would take milliseconds.
    Stream.concat(idleConnections.stream(), unwritableConnections.stream())
        .filter(connection -> connection.hasTimedOut(now, limits))
        .distinct()
        .toList()
        .forEach(this::dropConnection);
    closeStalledUploads(now);
    if (!siblings.isEmpty()) {
      evictableCount.set((int) idleConnections.stream().takeWhile(this::isEvictable).count());
    }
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
    connection.closeAtLimit();
  }

  void remove(HttpServerConnection connection) {
    if (connections.remove(connection)) {
      connectionCount.decrementAndGet();
    }
    idleConnections.remove(connection);
    unwritableConnections.remove(connection);
    unsent.remove(connection);
  }

  void setWritable(HttpServerConnection connection, boolean isWritable) {
    if (isWritable) {
      unwritableConnections.remove(connection);
    } else if (connections.contains(connection)) {
      unwritableConnections.add(connection);
    }
  }

  UnsentResponses getUnsentResponses() {
    return unsent;
  }

  Semaphore getStreamSlots() {
    return streamSlots;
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

  void dispatch(NettyHttpExchange exchange) {
    if (!router.dispatchGuarded(exchange)) {
      handlerFailures++;
      exchange.fail(Router.INTERNAL_ERROR);
    }
  }

  /** Returns the value of the {@code Date} header, which changes once a second. */
  String formatDate() {
    long second = loop.currentTimeMillis() / 1_000;
    if (second != dateSecond) {
      dateSecond = second;
      date = DateFormatter.format(Date.from(Instant.ofEpochSecond(second)));
    }
    return date;
  }
}
