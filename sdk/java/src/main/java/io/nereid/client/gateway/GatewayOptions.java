package io.nereid.client.gateway;

import io.nereid.protocol.core.Ranges;

/**
 * How a {@link Gateway} submits. The limits are per zone.
 *
 * @param backoff false retries and polls without any delay, which only an overload test should do
 * @param maxInFlight the transfers that are sent and unanswered
 * @param maxUnfinished above it, a submission fails with {@code OVERLOADED} without being sent
 */
public record GatewayOptions(
    WireFormat format, boolean backoff, int maxInFlight, int maxUnfinished) {
  public static final GatewayOptions DEFAULT =
      new GatewayOptions(WireFormat.BATCH, true, 32_768, 1_000_000);

  public GatewayOptions {
    Ranges.requirePositive("maxInFlight", maxInFlight);
    Ranges.requirePositive("maxUnfinished", maxUnfinished);
  }

  public GatewayOptions withFormat(WireFormat value) {
    return new GatewayOptions(value, backoff, maxInFlight, maxUnfinished);
  }

  public GatewayOptions withoutBackoff() {
    return new GatewayOptions(format, false, maxInFlight, maxUnfinished);
  }
}
