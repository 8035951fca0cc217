package io.nereid.gateway;

import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.EdgeControl;
import io.nereid.runtime.http.EdgeLoad;
import io.nereid.runtime.net.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * Compares this gateway's load with the others'. Gateways have no connections to each other, so
 * they report to the leader of the first zone that has one. Owned by the core loop.
 */
final class LoadReporter {

  private final Backends backends;
  private final EdgeControl edge;
  private @Nullable NodeId collector;

  private LoadReporter(Backends backends, EdgeControl edge) {
    this.backends = backends;
    this.edge = edge;
  }

  static void start(EventLoop loop, Backends backends, EdgeControl edge) {
    LoadReporter reporter = new LoadReporter(backends, edge);
    backends.getCalls().setPeerLoadListener(reporter::receivePeerLoad);
    loop.scheduleRepeating(GatewayLimits.LOAD_REPORT_PERIOD, reporter::sendReport);
  }

  /** Sends nothing while this gateway has little load. */
  private void sendReport() {
    EdgeLoad load = edge.getLoad();
    if (load == null) {
      return;
    }
    for (Backends.Zone zone : backends.listZones()) {
      NodeId leader = zone.replicas().getLeader();
      if (leader != null) {
        collector = leader;
        backends.getCalls().getOutbox().add(leader, new GatewayTopics.LoadReport(load), 0, false);
        return;
      }
    }
  }

  private void receivePeerLoad(NodeId sender, GatewayTopics.PeerLoad peers) {
    if (sender.equals(collector)) {
      edge.setPeerLoad(peers.median());
    }
  }
}
