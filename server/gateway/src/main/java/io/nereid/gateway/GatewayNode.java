package io.nereid.gateway;

import io.nereid.peer.watchtower.RoutePings;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.EdgeControl;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.net.NodeId;
import java.net.InetAddress;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A gateway: the whole HTTP API for every zone, with no signing key and no stored state. The core
 * loop owns its peer connections, and serves its clients with any number of other loops.
 */
public final class GatewayNode {
  /** The body of {@code GET /v1/status}. */
  public record Status(
      NodeId node,
      boolean caughtUp,
      int zonesWithLeader,
      List<Integer> zonesWithoutLeader,
      boolean ledgerSilent,
      int streams) {}

  private final Environment env;
  private final Hash networkId;

  private final Backends backends;
  private final LedgerProbe ledgerProbe;

  private final ClientGuard guard;
  private final ReadGuard readGuard;
  private final BooleanSupplier isWarm;

  private GatewayNode(
      Environment env,
      Genesis genesis,
      Topology topology,
      GatewayOptions options,
      BooleanSupplier isWarm,
      EdgeControl edge) {
    this.env = env;
    this.networkId = genesis.computeNetworkId();

    this.backends = new Backends(env, topology);
    this.ledgerProbe = new LedgerProbe(backends.getLedgerHead());

    this.guard = new ClientGuard(env.loop(), options, !topology.listPublicHosts().isEmpty());
    this.readGuard = new ReadGuard(env.loop(), options.channelReadsPerSecond(), edge::tryAdmitPage);
    this.isWarm = isWarm;
  }

  /** Starts the core on the event loop's thread. It is ready once {@code isWarm} is true. */
  public static GatewayNode start(
      Environment env,
      Genesis genesis,
      Topology topology,
      GatewayOptions options,
      BooleanSupplier isWarm,
      EdgeControl edge) {
    GatewayNode node = new GatewayNode(env, genesis, topology, options, isWarm, edge);
    LoadReporter.start(env.loop(), node.backends, edge);
    env.router()
        .addRoute(
            "GET",
            "/v1/status",
            (exchange, _) ->
                node.ledgerProbe.probeLedger(() -> Responses.sendJson(exchange, node.getStatus())));
    env.router().addRoute("GET", "/v1/ready", (exchange, _) -> node.sendReadiness(exchange));
    RoutePings.start(env, topology);
    Metrics metrics = env.metrics();
    metrics.registerHealthCheck(
        HealthCheck.DISCONNECTED, new IsolationCheck(env.loop(), node.backends)::findFailure);
    metrics.registerGauge(
        "nereid_gateway_streams", "Open streams.", () -> node.getStatus().streams);
    metrics.registerGauge(
        "nereid_gateway_zones_with_leader",
        "Zones whose leader this gateway hears.",
        () -> node.getStatus().zonesWithLeader);
    metrics.registerCounter(
        "nereid_gateway_rate_limited_total",
        "Requests refused because their client or channel was above its rate.",
        () -> node.guard.countRefusals() + node.readGuard.countRateRefusals());
    metrics.registerCounter(
        "nereid_gateway_shed_pages_total",
        "History reads refused because this gateway was busy.",
        node.readGuard::countShedPages);
    return node;
  }

  /** Serves the API for the clients of {@code loop}, on the paths that {@code router} lacks. */
  public void addFront(EventLoop loop, Router router) {
    Front front = new Front(loop, env.loop(), env.router());
    Router api = new GatewayApi(front, backends, readGuard, networkId).createRouter();
    router.setFallback(
        (exchange, _) -> {
          InetAddress peer = exchange.getPeerAddress();
          if (peer != null) {
            guard.admit(peer, exchange.getRequest());
          }
          api.dispatch(exchange);
        });
  }

  private Status getStatus() {
    List<Backends.Zone> zones = backends.listZones();
    List<Integer> zonesWithoutLeader =
        IntStream.range(0, zones.size())
            .filter(zone -> !zones.get(zone).replicas().hasLeader())
            .boxed()
            .toList();
    return new Status(
        env.network().getLocalNode(),
        isWarm.getAsBoolean(),
        zones.size() - zonesWithoutLeader.size(),
        zonesWithoutLeader,
        ledgerProbe.isLedgerSilent(),
        backends.countSubscribers());
  }

  /** A gateway stays ready without a zone, since exits and the other zones still need it. */
  private void sendReadiness(HttpExchange exchange) {
    if (!isWarm.getAsBoolean()) {
      throw new ApiException(
          ApiError.ofRetryable(
              ErrorCode.UNAVAILABLE,
              "this gateway is warming up",
              GatewayLimits.RETRY_AFTER_MILLIS));
    }
    Responses.sendJson(exchange, getStatus());
  }
}
