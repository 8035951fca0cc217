package io.nereid.watchtower.store;

import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.util.List;

/** What the zones of one watchtower share. */
record StoreContext(
    Environment environment,
    Topology topology,
    BlockStore store,
    BlockVerifier verifier,
    ReadPool reads,
    Incarnations incarnations,
    LedgerLease lease) {
  Network getNetwork() {
    return environment.network();
  }

  List<NodeId> listPeers(int zone) {
    NodeId localNode = getNetwork().getLocalNode();
    return topology.getWatchtowers(zone).stream().filter(node -> !node.equals(localNode)).toList();
  }
}
