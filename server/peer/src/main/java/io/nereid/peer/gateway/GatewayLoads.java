package io.nereid.peer.gateway;

import io.nereid.runtime.http.EdgeLoad;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The loads that gateways have lately reported to this node. Owned by the event loop. */
final class GatewayLoads {
  private static final Duration REPORT_LIFETIME = Duration.ofSeconds(1);

  private record Report(EdgeLoad load, long time) {}

  private final Map<NodeId, Report> reports = new HashMap<>();

  /** Returns the median of the other gateways, which a minority of them cannot distort. */
  EdgeLoad exchangeLoad(NodeId gateway, EdgeLoad load, long now) {
    reports.remove(gateway);
    reports.values().removeIf(report -> now - report.time > REPORT_LIFETIME.toNanos());
    List<EdgeLoad> others = reports.values().stream().map(Report::load).toList();
    reports.put(gateway, new Report(load, now));
    if (others.isEmpty()) {
      return EdgeLoad.UNLOADED;
    }
    int[] delays = others.stream().mapToInt(EdgeLoad::delayMicros).sorted().toArray();
    long fullCount = others.stream().filter(EdgeLoad::isFull).count();
    return new EdgeLoad(delays[delays.length / 2], 2 * fullCount > others.size());
  }
}
