package io.nereid.watchtower.acceptor;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.block.BlockVerifier;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * What the zones of one acceptor share. {@code syncTimer} takes the nanoseconds from a block's
 * arrival to its sync.
 */
record AcceptorContext(
    EventLoop loop,
    Network network,
    Topology topology,
    BlockLog log,
    BlockVerifier verifier,
    Incarnations incarnations,
    HistoryFeed feed,
    CatchUpBudget catchUp,
    LongConsumer syncTimer) {
  List<NodeId> listPeers(int zone) {
    return topology.getWatchtowers(zone).stream()
        .filter(node -> !node.equals(network.getLocalNode()))
        .toList();
  }
}
