package io.nereid.gateway;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.net.NodeId;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway: the whole HTTP API for every zone, with no signing key and no stored state. The core
 * loop owns its peer connections, and any number of other loops serve its clients.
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
  private final GatewayOptions options;
  private final Backends backends;
  private final LedgerProbe ledgerProbe;

  private final RateLimiter<InetAddress> clientLimiter;
  private final RateLimiter<Address> readLimiter;
  private final BooleanSupplier isWarm;

  private GatewayNode(
      Environment env,
      Genesis genesis,
      Topology topology,
      GatewayOptions options,
      BooleanSupplier isWarm) {
    this.env = env;
    this.networkId = genesis.computeNetworkId();
    this.options = options;
    this.backends = new Backends(env, topology);
    this.ledgerProbe = new LedgerProbe(backends.getLedgerHead());

    this.clientLimiter =
        new RateLimiter<>(
            env.loop(), options.clientRequestsPerSecond(), GatewayNode::computeClientKey);
    this.readLimiter =
        new RateLimiter<>(
            env.loop(), options.channelReadsPerSecond(), GatewayNode::computeChannelKey);
    this.isWarm = isWarm;
  }

  /** Starts the core on the event loop's thread. It is ready once {@code isWarm} is true. */
  public static GatewayNode start(
      Environment env,
      Genesis genesis,
      Topology topology,
      GatewayOptions options,
      BooleanSupplier isWarm) {
    GatewayNode node = new GatewayNode(env, genesis, topology, options, isWarm);
    env.router()
        .addRoute(
            "GET",
            "/v1/status",
            (exchange, _) ->
                node.ledgerProbe.probeLedger(() -> Responses.sendJson(exchange, node.getStatus())));
    env.router().addRoute("GET", "/v1/ready", (exchange, _) -> node.sendReadiness(exchange));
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
        () -> node.clientLimiter.countRefusals() + node.readLimiter.countRefusals());
    return node;
  }

  /** Serves the API for the clients of {@code loop}, on the paths that {@code router} lacks. */
  public void addFront(EventLoop loop, Router router) {
    Front front = new Front(loop, env.loop(), env.router());
    Router api = new GatewayApi(front, backends, readLimiter, networkId).createRouter();
    router.setFallback(
        (exchange, _) -> {
          admit(exchange);
          api.dispatch(exchange);
        });
  }

  private void admit(HttpExchange exchange) {
    InetAddress client = findClient(exchange);
    if (client == null) {
      return;
    }
    clientLimiter.recordRequest(clientLimiter.requireWithinRate(client));
    if (exchange.getRequest().path().equals("/metrics") && !client.isSiteLocalAddress()) {
      throw new ApiException(ErrorCode.NOT_FOUND, "/metrics is served to private addresses only");
    }
  }

  /** An IPv6 client is its /64 network. */
  private static long computeClientKey(InetAddress client) {
    ByteBuffer address = ByteBuffer.wrap(client.getAddress());
    return address.remaining() == Integer.BYTES ? address.getInt() : address.getLong();
  }

  private static long computeChannelKey(Address channel) {
    return ByteBuffer.wrap(channel.key().toBytes()).getLong() + channel.zone();
  }

  /** Returns null for a trusted proxy's own request. */
  private @Nullable InetAddress findClient(HttpExchange exchange) {
    InetAddress peer = exchange.getPeerAddress();
    if (peer == null || !(peer.isLoopbackAddress() || options.trustedProxies().contains(peer))) {
      return peer;
    }
    String chain = exchange.getRequest().headers().get("x-forwarded-for");
    if (chain == null) {
      return null;
    }
    // The client can write the earlier entries itself.
    String last = chain.substring(chain.lastIndexOf(',') + 1).strip();
    try {
      return InetAddress.ofLiteral(last);
    } catch (IllegalArgumentException e) {
      throw new MalformedException("X-Forwarded-For ends with '" + last + "', expected an address");
    }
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
          ApiError.ofRetryable(ErrorCode.UNAVAILABLE, "this gateway is warming up", 1_000));
    }
    Responses.sendJson(exchange, getStatus());
  }
}
