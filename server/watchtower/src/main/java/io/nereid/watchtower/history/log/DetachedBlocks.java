package io.nereid.watchtower.history.log;

import java.util.NavigableMap;
import java.util.TreeMap;

/** During a replay, one zone's blocks that follow a lost one, and so do not extend its chain. */
final class DetachedBlocks {
  final long firstPosition;

  /** Log positions by height, since the zone's last stored books. */
  final NavigableMap<Long, Long> positions = new TreeMap<>();

  DetachedBlocks(long firstPosition) {
    this.firstPosition = firstPosition;
  }

  void addBlock(long height, long position) {
    positions.tailMap(height, true).clear();
    positions.put(height, position);
  }
}
