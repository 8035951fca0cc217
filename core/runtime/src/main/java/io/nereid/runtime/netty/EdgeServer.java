package io.nereid.runtime.netty;

import io.nereid.runtime.http.EdgeControl;
import io.nereid.runtime.http.EdgeLoad;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.Metrics;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's two listeners, on any number of loops. A loop takes a few connections in each of its
 * iterations, after the input of the established ones. A loop with more work has longer iterations
 * and so admits fewer, but it never refuses work while it has idle time. The others wait before
 * their handshake. The first loop accepts for all.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class EdgeServer implements EdgeControl {

  /** When the main listener refuses connections that it could still hold. */
  public enum Shedding {
    NEVER,
    WHEN_FULL,
    WHEN_FULL_OR_SLOW
  }

  /** One loop, and the routes of its clients. */
  public record Loop(NettyEventLoop loop, Router router) {}

  private final List<Loop> loops;
  private final NettyEventLoop firstLoop;
  private final LoopBalancer balancer;

  private final Listener api;
  private final Listener streams;

  private final LoadShedder shedder = new LoadShedder();
  private final AtomicInteger pageCredits = new AtomicInteger();
  private final LongAdder admittedCount = new LongAdder();
  private long windowStartTime;

  /** The peers in {@code proxySources} may start a connection with a PROXY protocol header. */
  public EdgeServer(
      List<Loop> loops, @Nullable ServerTls tls, Predicate<InetAddress> proxySources) {
    this.loops = loops;
    this.firstLoop = loops.getFirst().loop;

    this.balancer =
        new LoopBalancer(loops.stream().<LongSupplier>map(it -> it.loop::getBusyNanos).toList());
    int maxConnections =
        Math.min(EdgeLimits.MAX_CONNECTIONS, Descriptors.ofProcess().getMaxHttpConnections());
    int maxStreams = (int) (maxConnections * EdgeLimits.MAX_STREAM_SHARE);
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
    api = new Listener(createServers.apply(maxConnections));
    streams = new Listener(createServers.apply(maxStreams));
    NettyHttpServer.shareIdleConnections(listServers());
    listServers().forEach(server -> server.setProxySources(proxySources));
    windowStartTime = firstLoop.nanoTime();
    firstLoop.execute(() -> firstLoop.scheduleRepeating(EdgeLimits.LOAD_WINDOW, this::endWindow));
  }

  /** Returns the bound address. Must be called from outside the loops. */
  public InetSocketAddress listenForVisits(InetSocketAddress address, Shedding shedding) {
    if (shedding != Shedding.NEVER) {
      shedder.setDeflectingWhenSlow(shedding == Shedding.WHEN_FULL_OR_SLOW);
      api.queue.setShedder(shedder);
    }
    return api.listen(address);
  }

  /** Returns the bound address. Must be called from outside the loops. */
  public InetSocketAddress listenForStreams(InetSocketAddress address) {
    return streams.listen(address);
  }

  /** A visit's page belongs to admitted work, and its retries would cost more than serving it. */
  @Override
  public boolean tryAdmitPage() {
    return balancer.getSaturation() < EdgeLimits.BUSY_SATURATION
        || pageCredits.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
  }

  @Override
  public @Nullable EdgeLoad getLoad() {
    return shedder.getLoad();
  }

  @Override
  public void setPeerLoad(EdgeLoad median) {
    shedder.setPeerLoad(median, firstLoop.nanoTime());
  }

  /** Returns how many connections both listeners have admitted. Thread-safe. */
  public long countAdmitted() {
    return admittedCount.sum();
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
    metrics.registerCounter(
        "nereid_gateway_deflected_connections_total",
        "New connections closed before their handshake, for a faster gateway to serve.",
        api.queue::countDeflected);
    metrics.registerGauge(
        "nereid_gateway_delay_microseconds",
        "How long the first loop keeps a task waiting, or 0 while few clients connect.",
        () -> Optional.ofNullable(getLoad()).map(EdgeLoad::delayMicros).orElse(0));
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
      listener.queue.setBatching(balancer.getUtilization(0) >= EdgeLimits.MIN_BATCHING_UTILIZATION);
    }
    shedder.endWindow(windowNanos, windowStartTime);
  }

  private final class Listener implements AdmissionQueue.Server {
    final List<NettyHttpServer> servers;

    /** For each loop, the connections that it was given and has yet to register. */
    final AtomicIntegerArray pendingCounts = new AtomicIntegerArray(loops.size());

    final AdmissionQueue queue =
        new AdmissionQueue(firstLoop, firstLoop::executeAfterIteration, this);
    volatile @Nullable Channel socket;

    Listener(List<NettyHttpServer> servers) {
      this.servers = servers;
    }

    InetSocketAddress listen(InetSocketAddress address) {
      Channel bound =
          queue.listen(
              firstLoop,
              servers.getFirst().checkAddress(address),
              EdgeLimits.LISTEN_BACKLOG,
              new AcceptLimit(EdgeLimits.MAX_ACCEPTS_PER_ITERATION));
      socket = bound;
      return (InetSocketAddress) bound.localAddress();
    }

    @Override
    public void admit(Channel channel) {
      admittedCount.increment();
      pageCredits.updateAndGet(count -> Math.min(EdgeLimits.MAX_PAGE_CREDITS, count + 1));
      int index = balancer.selectLoop(candidate -> countAdmissible(candidate) > 0);
      NettyEventLoop loop = loops.get(index).loop;
      pendingCounts.incrementAndGet(index);
      Sockets.register(loop, channel, servers.get(index)::acceptUnlessFull);
      loop.execute(() -> pendingCounts.decrementAndGet(index));
    }

    @Override
    public int countFreeConnections() {
      Listener other = equals(api) ? streams : api;
      return servers.getFirst().countFreeConnections() - other.queue.countWaiting();
    }

    @Override
    public int countAdmissible() {
      return IntStream.range(0, servers.size()).map(this::countAdmissible).sum();
    }

    private int countAdmissible(int index) {
      boolean isYielding = equals(streams) && api.queue.hasBacklog();
      int limit =
          isYielding
              ? EdgeLimits.YIELDING_ADMISSIONS_PER_ITERATION
              : EdgeLimits.ADMISSIONS_PER_ITERATION;
      return servers.get(index).isBacklogged() ? 0 : Math.max(0, limit - pendingCounts.get(index));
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
