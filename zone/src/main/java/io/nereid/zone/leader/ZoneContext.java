package io.nereid.zone.leader;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.protocol.core.Genesis;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;

/** What every part of a replica shares for the life of its process. */
public record ZoneContext(
    Environment env,
    Genesis genesis,
    Topology topology,
    ZoneOptions options,
    LedgerClient ledger,
    WatchtowerClient watchtowers,
    ZoneMetrics metrics) {
  public int getZone() {
    return env.network().getLocalNode().zone();
  }

  public int getZoneCount() {
    return genesis.zones().size();
  }
}
