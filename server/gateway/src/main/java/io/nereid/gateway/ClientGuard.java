package io.nereid.gateway;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpRequest;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds a request's client behind any proxies, and applies its limits. Thread-safe. */
final class ClientGuard {
  /** A load balancer's probes share its address with the clients that it relays. */
  private static final Set<String> UNLIMITED_PATHS = Set.of("/v1/ready", "/v1/health");

  /** An IPv6 address in brackets or an IPv4 address, each with an optional port. */
  private static final Pattern WITH_PORT = Pattern.compile("\\[(.*)](?::\\d+)?|([\\d.]+):\\d+");

  private final AddressRanges trustedProxies;
  private final AddressRanges metricsClients;
  private final RateLimiter<InetAddress> limiter;

  /**
   * If {@code hasLoadBalancer}, a private address may relay the public without saying so, and only
   * the configured ones may read the metrics.
   */
  ClientGuard(EventLoop loop, GatewayOptions options, boolean hasLoadBalancer) {
    this.trustedProxies = options.trustedProxies();
    this.metricsClients =
        Objects.requireNonNullElse(
            options.metricsClients(), hasLoadBalancer ? AddressRanges.NONE : AddressRanges.PRIVATE);
    this.limiter =
        new RateLimiter<>(loop, options.clientRequestsPerSecond(), ClientGuard::computeKey);
  }

  /**
   * Throws an {@link ApiException} unless the client behind {@code peer} may send {@code request}.
   */
  void admit(InetAddress peer, HttpRequest request) {
    String forwardedFor = request.headers().get("x-forwarded-for");
    InetAddress client = forwardedFor == null ? peer : findClient(peer, forwardedFor);
    boolean isProxysOwn = forwardedFor == null && isTrustedProxy(peer);
    if (!isProxysOwn && !UNLIMITED_PATHS.contains(request.path())) {
      limiter.recordRequest(limiter.requireWithinRate(client));
    }
    if (request.path().equals("/metrics")) {
      // An unlisted proxy has relayed this request, for an unknown client.
      boolean isClientUnknown = forwardedFor != null && !isTrustedProxy(peer);
      if (isClientUnknown || !(client.isLoopbackAddress() || metricsClients.contains(client))) {
        throw new ApiException(
            ErrorCode.NOT_FOUND, "/metrics is served only to the addresses in metrics_clients");
      }
    }
  }

  long countRefusals() {
    return limiter.countRefusals();
  }

  /** Each proxy appends its own peer, and the client can write the entries before those itself. */
  private InetAddress findClient(InetAddress peer, String forwardedFor) {
    InetAddress client = peer;
    for (int end = forwardedFor.length(); end >= 0 && isTrustedProxy(client); ) {
      int comma = forwardedFor.lastIndexOf(',', end - 1);
      client = parseEntry(forwardedFor.substring(comma + 1, end).strip());
      end = comma;
    }
    return client;
  }

  private boolean isTrustedProxy(InetAddress address) {
    return address.isLoopbackAddress() || trustedProxies.contains(address);
  }

  private static InetAddress parseEntry(String entry) {
    Matcher matcher = WITH_PORT.matcher(entry);
    try {
      return InetAddress.ofLiteral(
          matcher.matches() ? matcher.group(matcher.group(1) == null ? 2 : 1) : entry);
    } catch (IllegalArgumentException e) {
      throw new MalformedException("X-Forwarded-For has '" + entry + "', expected an address");
    }
  }

  /** An IPv6 client is its /64 network. */
  private static long computeKey(InetAddress client) {
    ByteBuffer address = ByteBuffer.wrap(client.getAddress());
    return address.remaining() == Integer.BYTES ? address.getInt() : address.getLong();
  }
}
