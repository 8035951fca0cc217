package io.nereid.gateway;

import io.nereid.protocol.core.Ranges;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's settings.
 *
 * @param clientRequestsPerSecond the limit of one client address. Many phones can share one.
 * @param channelReadsPerSecond the limit of one channel's authorized reads, from all clients
 * @param trustedProxies the addresses besides loopback whose {@code X-Forwarded-For} names the
 *     client
 * @param proxyProtocolSources the addresses whose PROXY protocol header names the client
 * @param metricsClients the addresses besides loopback that may read {@code /metrics}, or null for
 *     the default of {@link ClientGuard}
 */
public record GatewayOptions(
    int clientRequestsPerSecond,
    int channelReadsPerSecond,
    AddressRanges trustedProxies,
    AddressRanges proxyProtocolSources,
    @Nullable AddressRanges metricsClients) {
  public static final GatewayOptions DEFAULT =
      new GatewayOptions(
          GatewayLimits.DEFAULT_CLIENT_REQUESTS_PER_SECOND,
          GatewayLimits.DEFAULT_CHANNEL_READS_PER_SECOND,
          AddressRanges.NONE,
          AddressRanges.NONE,
          null);

  public GatewayOptions {
    Ranges.require("client_requests_per_second", clientRequestsPerSecond, 1, 100_000_000);
    Ranges.require("channel_reads_per_second", channelReadsPerSecond, 1, 100_000_000);
  }
}
