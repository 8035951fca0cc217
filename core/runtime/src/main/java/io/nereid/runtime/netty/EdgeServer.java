package io.nereid.runtime.netty;

import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.Metrics;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's two listeners, on any number of loops. As the loops fill, it first paces the stream
 * listener, then reports that it is busy, and last paces new visits. Connections that are not
 * admitted wait before their handshake. The first loop accepts for all.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class EdgeServer {
  private static final int MAX_CONNECTIONS = 100_000;

  /** Streams cannot take the last descriptors, which payers need. */
  private static final double MAX_STREAM_SHARE = 0.9;

  /** Holds the connections that arrive while the first loop stalls. The kernel may allow fewer. */
  private static final int BACKLOG = 16_384;

  private static final double STREAM_SATURATION = 0.75;
  private static final double BUSY_SATURATION = 0.85;
  private static final double API_SATURATION = 0.92;

  /** Connections a second that a saturated gateway still admits. */
  private static final int MIN_STREAM_RATE = 500;

  private static final int MIN_API_RATE = 100;

  /** A loop with less work would seldom find two connections in one round. */
  private static final double MIN_BATCHING_UTILIZATION = 0.15;

  /** One loop, and the routes of its clients. */
  public record Loop(NettyEventLoop loop, Router router) {}

  private final List<Loop> loops;
  private final NettyEventLoop firstLoop;
  private final LoopBalancer balancer;

  private final Listener api;
  private final Listener streams;

  private volatile boolean hasAlternative;
  private long windowStartTime;

  /** The peers in {@code proxySources} may start a connection with a PROXY protocol header. */
  public EdgeServer(
      List<Loop> loops, @Nullable ServerTls tls, Predicate<InetAddress> proxySources) {
    this.loops = loops;
    this.firstLoop = loops.getFirst().loop;

    this.balancer =
        new LoopBalancer(loops.stream().<LongSupplier>map(it -> it.loop::getBusyNanos).toList());
    int maxConnections = Math.min(MAX_CONNECTIONS, Descriptors.ofProcess().getMaxHttpConnections());
    int maxStreams = (int) (maxConnections * MAX_STREAM_SHARE);
    AtomicInteger connectionCount = new AtomicInteger();
    Semaphore streamSlots = new Semaphore(maxStreams);
    IntFunction<List<NettyHttpServer>> createServers =
        limit ->
            loops.stream()
                .map(
                    it ->
                        new NettyHttpServer(
                            it.loop,
                            it.router,
                            HttpLimits.DEFAULT.withMaxConnections(limit),
                            tls,
                            connectionCount,
                            streamSlots))
                .toList();
    api =
        new Listener(
            createServers.apply(maxConnections), new AcceptPacer(API_SATURATION, MIN_API_RATE));
    streams =
        new Listener(
            createServers.apply(maxStreams), new AcceptPacer(STREAM_SATURATION, MIN_STREAM_RATE));
    NettyHttpServer.shareIdleConnections(listServers());
    listServers().forEach(server -> server.setProxySources(proxySources));
    windowStartTime = firstLoop.nanoTime();
    firstLoop.execute(() -> firstLoop.scheduleRepeating(LoopBalancer.WINDOW, this::endWindow));
  }

  /**
   * Returns the bound address. Must be called from outside the loops.
   *
   * @param hasAlternative whether a client that waits would also try another gateway
   */
  public InetSocketAddress listenForVisits(InetSocketAddress address, boolean hasAlternative) {
    this.hasAlternative = hasAlternative;
    return api.listen(address);
  }

  /** Returns the bound address. Must be called from outside the loops. */
  public InetSocketAddress listenForStreams(InetSocketAddress address) {
    return streams.listen(address);
  }

  /** Returns true while work that can wait should be refused. Thread-safe. */
  public boolean isBusy() {
    return balancer.getSaturation() >= BUSY_SATURATION;
  }

  /** Returns true while a listener admits many connections. Thread-safe. */
  public boolean hasLoad() {
    return api.pacer.getAcceptRate() >= MIN_API_RATE
        || streams.pacer.getAcceptRate() >= MIN_API_RATE;
  }

  /** Stops listening, ends the streams, and completes once every other request is answered. */
  public CompletableFuture<Void> drain() {
    return CompletableFuture.allOf(api.drain(), streams.drain());
  }

  /** Must be called on the first loop. */
  public void registerMetrics(Metrics metrics) {
    NettyHttpServer.registerMetrics(metrics, listServers());
    metrics.registerCounter(
        "nereid_gateway_shed_connections_total",
        "New connections reset before their handshake, because too many waited, or too long.",
        () -> api.queue.countResets() + streams.queue.countResets());
    metrics.registerGauge(
        "nereid_gateway_waiting_connections",
        "New connections that wait for their handshake.",
        () -> api.queue.countWaiting() + streams.queue.countWaiting());
    metrics.registerGauge(
        "nereid_gateway_saturation_percent",
        "The share of the loops' time in which they do not wait for events.",
        () -> Math.round(100 * balancer.getSaturation()));
  }

  private List<NettyHttpServer> listServers() {
    return Stream.concat(api.servers.stream(), streams.servers.stream()).toList();
  }

  private void endWindow() {
    long windowNanos = firstLoop.nanoTime() - windowStartTime;
    windowStartTime += windowNanos;
    balancer.endWindow(windowNanos);
    for (Listener listener : List.of(api, streams)) {
      listener.pacer.endWindow(windowNanos, balancer.getSaturation());
      listener.queue.setBatching(balancer.getUtilization(0) >= MIN_BATCHING_UTILIZATION);
    }
    api.queue.setShedding(hasAlternative && api.pacer.isLimiting());
  }

  private final class Listener implements AdmissionQueue.Server {
    final List<NettyHttpServer> servers;
    final AcceptPacer pacer;
    final AdmissionQueue queue = new AdmissionQueue(firstLoop, this);
    volatile @Nullable Channel socket;

    Listener(List<NettyHttpServer> servers, AcceptPacer pacer) {
      this.servers = servers;
      this.pacer = pacer;
    }

    InetSocketAddress listen(InetSocketAddress address) {
      Channel bound = queue.listen(servers.getFirst().checkAddress(address), BACKLOG);
      socket = bound;
      return (InetSocketAddress) bound.localAddress();
    }

    /** Takes a backlogged loop only if all are. */
    @Override
    public void admit(Channel channel) {
      pacer.recordAccept(firstLoop.nanoTime());
      int index = balancer.selectLoop();
      for (int count = 0; count < servers.size() && servers.get(index).isBacklogged(); count++) {
        index = (index + 1) % servers.size();
      }
      Sockets.register(loops.get(index).loop, channel, servers.get(index)::acceptUnlessFull);
    }

    @Override
    public int countFreeConnections() {
      Listener other = equals(api) ? streams : api;
      return servers.getFirst().countFreeConnections() - other.queue.countWaiting();
    }

    @Override
    public boolean isBacklogged() {
      if (pacer.isAboveRate(firstLoop.nanoTime())) {
        return true;
      }
      for (NettyHttpServer server : servers) {
        if (!server.isBacklogged()) {
          return false;
        }
      }
      return true;
    }

    CompletableFuture<Void> drain() {
      Channel bound = socket;
      if (bound != null) {
        bound.close();
      }
      CompletableFuture<?>[] drains = new CompletableFuture<?>[servers.size()];
      for (int index = 0; index < drains.length; index++) {
        CompletableFuture<Boolean> drained = new CompletableFuture<>();
        NettyHttpServer server = servers.get(index);
        loops.get(index).loop.execute(() -> server.drain(() -> drained.complete(true)));
        drains[index] = drained;
      }
      return CompletableFuture.allOf(drains);
    }
  }
}
