package io.nereid.client.rpc;

import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.SignedTopology;
import io.nereid.protocol.core.Genesis;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest topology that the operator has signed, or else the configured one. Owned by the event
 * loop, except for {@link #getTopology}.
 */
public final class TopologyFollower {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_PERIOD = Duration.ofMinutes(10);

  /** Bounds the requests that an outage, or a file of wrong addresses, can cause. */
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(5);

  /** Until the refresh, a zone that has moved answers nothing. */
  private static final Duration MIN_MOVE_REFRESH_INTERVAL = Duration.ofMillis(200);

  private final EventLoop loop;
  private final Genesis genesis;
  private final ServerGroup headSources;

  /** Every node has the same answer, so the ledger is last, and a payment does not wait for it. */
  private final ServerGroup topologySources;

  private volatile Topology topology;

  /** Every group uses this order, so that they share connections. Null until its first use. */
  private @Nullable List<Topology.Endpoint> gateways;

  private @Nullable Integer firstZone;

  private long revision;
  private @Nullable Consumer<SignedTopology> listener;
  private CompletableFuture<?> refresh = CompletableFuture.completedFuture(null);
  private Deadline refreshExpiry;
  private Deadline moveRefreshExpiry;

  TopologyFollower(EventLoop loop, HttpClient http, Genesis genesis, Topology topology) {
    this.loop = loop;
    this.genesis = genesis;
    this.topology = topology;

    this.refreshExpiry = Deadline.after(loop, Duration.ZERO);
    this.moveRefreshExpiry = refreshExpiry;
    this.headSources = createSources(http, NodeId.Role.LEDGER, NodeId.Role.WATCHTOWER);
    this.topologySources = createSources(http, NodeId.Role.WATCHTOWER, NodeId.Role.LEDGER);
  }

  public Topology getTopology() {
    return topology;
  }

  /**
   * Also asks when a server is unreachable, and periodically. Passes each revision after {@code
   * knownRevision}, which is the configured topology's, to {@code onChange}.
   */
  public void startPolling(long knownRevision, Consumer<SignedTopology> onChange) {
    revision = knownRevision;
    listener = onChange;
    loop.scheduleRepeating(POLL_PERIOD, this::refreshInBackground);
  }

  /**
   * Asks for a newer topology if {@code zone} could be an added one. The zone may still be unknown
   * afterwards. Fails with {@code UNAVAILABLE} if no server answers.
   */
  public CompletableFuture<?> discoverZone(int zone, Duration timeout) {
    return zone < topology.getZoneCount() || zone >= Genesis.MAX_ZONES
        ? CompletableFuture.completedFuture(null)
        : Futures.limitWait(loop, refreshTopology(refresh.isCompletedExceptionally()), timeout);
  }

  /**
   * Returns how many zones the network's topology lists. That covers every registered zone, since
   * all nodes restart with a zone before its registration. The last ones may be unregistered.
   */
  public CompletableFuture<Integer> fetchListedZoneCount(Duration timeout) {
    return Futures.limitWait(loop, refreshTopology(true), timeout)
        .thenApply(unused -> topology.getZoneCount());
  }

  /** Returns the gateways, the ledger and the watchtowers, in the order in which to ask them. */
  ServerGroup getHeadSources() {
    return headSources;
  }

  boolean hasGateways() {
    return !topology.listGateways().isEmpty();
  }

  /** The first zone that a client uses, which is a wallet's own, selects its first gateway. */
  void recordZoneUse(int zone) {
    if (firstZone == null) {
      firstZone = zone;
    }
  }

  List<Topology.Endpoint> getGateways() {
    if (gateways == null) {
      gateways = GatewayOrder.shuffleGateways(topology, firstZone, loop.getRandom());
    }
    return gateways;
  }

  /** Returns a source that calls {@code listUrls} once for each topology. */
  UrlSource bind(Supplier<List<String>> listUrls) {
    return new UrlSource() {
      private long listedRevision = -1;
      private List<String> urls = List.of();

      @Override
      public List<String> getUrls() {
        if (listedRevision != revision) {
          listedRevision = revision;
          urls = listUrls.get();
        }
        return urls;
      }

      @Override
      public void reportUnreachable() {
        refreshInBackground();
      }

      @Override
      public void reportMoved() {
        if (moveRefreshExpiry.isExpired()) {
          moveRefreshExpiry = Deadline.after(loop, MIN_MOVE_REFRESH_INTERVAL);
          Futures.observe(loop, refreshTopology(true), unused -> {}, unused -> {});
        }
      }
    };
  }

  private void refreshInBackground() {
    if (listener != null) {
      Futures.observe(loop, refreshTopology(false), unused -> {}, unused -> {});
    }
  }

  /** Callers share a request in progress, and a recent one unless {@code isForced}. */
  private CompletableFuture<?> refreshTopology(boolean isForced) {
    if (refresh.isDone() && (isForced || refreshExpiry.isExpired())) {
      refreshExpiry = Deadline.after(loop, MIN_REFRESH_INTERVAL);
      Map<String, String> query = Map.of("after", Long.toString(revision));
      refresh =
          Futures.emptyOn(
                  ErrorCode.NOT_FOUND,
                  topologySources.getJson("/v1/topology", query, SignedTopology.class, TIMEOUT))
              .thenAccept(found -> found.ifPresent(this::adoptTopology));
    }
    return refresh;
  }

  private void adoptTopology(SignedTopology signed) {
    signed.verify(genesis);
    if (signed.terms().revision() > revision) {
      topology = Topology.fromSigned(signed);
      gateways = null;
      revision = signed.terms().revision();
      if (listener != null) {
        listener.accept(signed);
      }
    }
  }

  private ServerGroup createSources(HttpClient http, NodeId.Role... roles) {
    UrlSource urls =
        bind(
            () ->
                Stream.concat(
                        getGateways().stream().map(Topology.Endpoint::url),
                        Stream.of(roles)
                            .flatMap(role -> topology.listNames(role).stream())
                            .map(name -> topology.getNode(name).url()))
                    .toList());
    return new ServerGroup(loop, http, new ServerSelector("the network", urls, 0));
  }
}
