package io.nereid.peer.watchtower;

import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A zone's reads start at the same watchtower, whose caches are then warm. The zones of a triple
 * take its watchtowers in turn.
 */
public final class ReadOrder {
  private ReadOrder() {}

  /** Returns the index of the first of {@link Topology#getWatchtowers} to ask. */
  public static int computeFirstIndex(Topology topology, int zone) {
    List<NodeId> watchtowers = topology.getWatchtowers(zone);
    long earlierZoneCount =
        IntStream.range(0, zone)
            .filter(earlier -> topology.getWatchtowers(earlier).equals(watchtowers))
            .count();
    return (int) (earlierZoneCount % watchtowers.size());
  }
}
