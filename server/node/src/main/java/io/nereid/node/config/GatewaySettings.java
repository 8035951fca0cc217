package io.nereid.node.config;

import static java.util.Objects.requireNonNullElse;

import io.nereid.gateway.AddressRanges;
import io.nereid.gateway.GatewayOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link GatewayOptions} that a gateway's {@code node.json} replaces. */
public record GatewaySettings(
    @Nullable Integer clientRequestsPerSecond,
    @Nullable Integer channelReadsPerSecond,
    @Nullable List<String> trustedProxies,
    @Nullable List<String> proxyProtocolSources,
    @Nullable List<String> metricsClients) {
  GatewayOptions toOptions() {
    return new GatewayOptions(
        requireNonNullElse(
            clientRequestsPerSecond, GatewayOptions.DEFAULT.clientRequestsPerSecond()),
        requireNonNullElse(channelReadsPerSecond, GatewayOptions.DEFAULT.channelReadsPerSecond()),
        AddressRanges.parse("trusted_proxies", requireNonNullElse(trustedProxies, List.of())),
        AddressRanges.parse(
            "proxy_protocol_sources", requireNonNullElse(proxyProtocolSources, List.of())),
        metricsClients == null ? null : AddressRanges.parse("metrics_clients", metricsClients));
  }
}
