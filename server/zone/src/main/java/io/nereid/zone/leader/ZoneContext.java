package io.nereid.zone.leader;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.core.Genesis;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.Map;
import java.util.function.Supplier;

/**
 * What every part of a zone's replica shares for the life of its process.
 *
 * @param peerLeaders by a group's first zone, the replica that last sent a link update. Followers
 *     keep it too
 */
public record ZoneContext(
    Environment env,
    Genesis genesis,
    Topology topology,
    ZoneOptions options,
    LedgerClient ledger,
    RegistryStore registryStore,
    WatchtowerClient watchtowers,
    ZoneMetrics metrics,
    Map<Integer, NodeId> peerLeaders,
    Clients clients,
    Supplier<Permissions> permissions,
    RouteMonitor routes) {
  public int getZone() {
    return env.network().getLocalNode().zone();
  }

  /** See {@link io.nereid.runtime.net.Network#getTopology}. */
  public Topology getNewestTopology() {
    return env.network().getTopology(topology);
  }

  public int getZoneCount() {
    return topology.getZoneCount();
  }
}
