package io.nereid.watchtower.history.read;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.history.cache.StateCache;
import io.nereid.watchtower.history.log.HistoryStore;
import java.util.List;

/** What the zones of one watchtower's history share. */
public record StoreContext(
    Environment environment,
    Topology topology,
    HistoryStore store,
    ReadPool reads,
    StateCache states,
    LedgerClient ledger) {
  public Network getNetwork() {
    return environment.network();
  }

  public List<Integer> listAssignedZones() {
    return topology.listAssignedZones(getNetwork().getLocalNode());
  }

  public List<NodeId> listPeers(int zone) {
    NodeId localNode = getNetwork().getLocalNode();
    return topology.getWatchtowers(zone).stream().filter(node -> !node.equals(localNode)).toList();
  }
}
