package io.nereid.ledger;

import io.nereid.peer.ledger.LedgerTopics.HoldExits;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Ignores a watchtower's request to hold the exits that a quorum of its zone has checked, so that
 * one whose storage fails delays no payout. One alone may lack blocks.
 */
final class HoldRequests {
  private record Scan(int exitZone, int watchtowerZone) {}

  private final Map<Scan, Map<NodeId, Integer>> checkedCounts = new HashMap<>();

  /** Returns the indices of the exits to hold. */
  BitSet selectExits(NodeId sender, HoldExits request) {
    Map<NodeId, Integer> counts =
        checkedCounts.computeIfAbsent(
            new Scan(request.zone(), request.watchtowerZone()), _ -> new HashMap<>());
    counts.merge(sender, Math.max(0, request.checkedCount()), Math::max);
    BitSet indices = BitSet.valueOf(request.bitmap().array());
    counts.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(Topology.WATCHTOWER_QUORUM - 1)
        .findFirst()
        .ifPresent(count -> indices.clear(0, count));
    return indices;
  }
}
