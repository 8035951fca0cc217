package io.nereid.gateway;

import io.nereid.protocol.core.Ranges;
import java.net.InetAddress;
import java.util.Set;

/**
 * A gateway's settings.
 *
 * @param clientRequestsPerSecond the limit of one client address. Many phones can share one.
 * @param channelReadsPerSecond the limit of one channel's authorized reads, from all clients
 * @param trustedProxies the addresses besides loopback whose {@code X-Forwarded-For} names the
 *     client
 */
public record GatewayOptions(
    int clientRequestsPerSecond, int channelReadsPerSecond, Set<InetAddress> trustedProxies) {
  public static final GatewayOptions DEFAULT = new GatewayOptions(5_000, 2_000, Set.of());

  public GatewayOptions {
    Ranges.require("client_requests_per_second", clientRequestsPerSecond, 1, 100_000_000);
    Ranges.require("channel_reads_per_second", channelReadsPerSecond, 1, 100_000_000);
  }
}
