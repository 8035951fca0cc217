package io.nereid.client.rpc;

import io.nereid.runtime.config.Topology;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Chooses among gateways, each of which serves the whole API, and then among the nodes that can
 * replace them. Owned by the event loop.
 */
final class GatewaySelector extends ServerSelector {
  private final List<Topology.Endpoint> gateways;

  GatewaySelector(String name, List<Topology.Endpoint> gateways, List<String> fallbackUrls) {
    super(
        name,
        Stream.concat(gateways.stream().map(Topology.Endpoint::url), fallbackUrls.stream())
            .toList(),
        0);
    this.gateways = gateways;
  }

  @Override
  public String getStreamUrl() {
    int index = getIndex();
    return index < gateways.size() ? gateways.get(index).streamUrl() : getUrl();
  }

  @Override
  public Duration getKeepAliveInterval() {
    return Duration.ofSeconds(20);
  }

  /** A slow answer is the node's or the link's, so only a failure selects another server. */
  @Override
  public void reportSlow(String url) {}

  /** Otherwise calls with short timeouts would never leave a silent gateway. */
  @Override
  void reportTimeout(String url) {
    reportFailure(url);
  }
}
