package io.nereid.node.config;

import static java.util.Objects.requireNonNullElse;

import io.nereid.gateway.GatewayOptions;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@link GatewayOptions} that a gateway's {@code node.json} replaces. */
public record GatewaySettings(
    @Nullable Integer clientRequestsPerSecond,
    @Nullable Integer channelReadsPerSecond,
    @Nullable List<String> trustedProxies) {
  GatewayOptions toOptions() {
    return new GatewayOptions(
        requireNonNullElse(
            clientRequestsPerSecond, GatewayOptions.DEFAULT.clientRequestsPerSecond()),
        requireNonNullElse(channelReadsPerSecond, GatewayOptions.DEFAULT.channelReadsPerSecond()),
        requireNonNullElse(trustedProxies, List.<String>of()).stream()
            .map(InetAddress::ofLiteral)
            .collect(Collectors.toUnmodifiableSet()));
  }
}
