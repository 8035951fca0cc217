package io.nereid.client.rpc;

import io.nereid.runtime.config.Topology;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Chooses among gateways, each of which serves the whole API, and then among the nodes that can
 * replace them. Owned by the event loop.
 */
final class GatewaySelector extends ServerSelector {
  /** A gateway holds requests during an election, so a failure means an outage or an overload. */
  private static final Backoff BACKOFF = new Backoff(50, 2_000);

  private final TopologyFollower topology;
  private boolean isRefused;

  GatewaySelector(String name, TopologyFollower topology, Supplier<List<String>> fallbackUrls) {
    super(
        name,
        topology.bind(
            () ->
                Stream.concat(
                        topology.getGateways().stream().map(Topology.Endpoint::url),
                        fallbackUrls.get().stream())
                    .toList()),
        0);
    this.topology = topology;
  }

  @Override
  public String getStreamUrl() {
    String url = getUrl();
    return topology.getGateways().stream()
        .filter(gateway -> gateway.url().equals(url))
        .map(Topology.Endpoint::streamUrl)
        .findFirst()
        .orElse(url);
  }

  /** A keep-alive is due after 35 s. With its random delay, a stream is open again within 45 s. */
  @Override
  public Duration getStreamTimeout() {
    return Duration.ofSeconds(42);
  }

  /** An exit must reach the fallback nodes soon, past any number of failed gateways. */
  @Override
  Backoff getBackoff() {
    return getUrls().size() > topology.getGateways().size() ? Backoff.DEFAULT : BACKOFF;
  }

  /** A slow answer is the node's or the link's, so only a failure selects another server. */
  @Override
  public void reportSlow(String url) {}

  /** Only if the next server is another gateway. */
  @Override
  boolean allowsHedging() {
    int index = getUrls().indexOf(getUrl());
    return index + 1 < topology.getGateways().size()
        || (index > 0 && getUrls().size() == topology.getGateways().size());
  }

  @Override
  void setRefused(boolean isRefused) {
    this.isRefused = isRefused;
  }

  /** A gateway reports a silent zone as unavailable. */
  @Override
  boolean isSilenceSignificant() {
    return isRefused;
  }

  /** Otherwise calls with short timeouts would never leave a silent gateway. */
  @Override
  void reportTimeout(String url) {
    reportFailure(url);
  }
}
