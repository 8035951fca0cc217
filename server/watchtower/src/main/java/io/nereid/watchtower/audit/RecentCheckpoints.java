package io.nereid.watchtower.audit;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.evidence.CheckpointEvidence;
import io.nereid.protocol.evidence.ProvenBlock;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A zone's last checkpoints, so that a current audit never waits for the history's storage. */
final class RecentCheckpoints {
  private static final int CAPACITY = 32;

  /** Consecutive ones, by the first epoch that each leaves open. */
  private final NavigableMap<Long, CheckpointEvidence> byNextEpoch = new TreeMap<>();

  void addBlock(ProvenBlock block) {
    if (block.getHeader().entryCount() == 1
        && block.getEntry(0) instanceof Entry.Checkpoint checkpoint) {
      byNextEpoch.put(
          checkpoint.nextEpoch(),
          new CheckpointEvidence(block.getBlock().signedHeader(), checkpoint));
      if (byNextEpoch.size() > CAPACITY) {
        byNextEpoch.pollFirstEntry();
      }
    }
  }

  /** Returns whether {@link #findCheckpoint} knows if the zone has closed {@code epoch}. */
  boolean covers(long epoch) {
    return !byNextEpoch.isEmpty() && epoch >= byNextEpoch.firstKey();
  }

  /** Returns false if the last checkpoint fails an audit, which the zone's outage must not hide. */
  boolean isLastConsistent() {
    if (byNextEpoch.isEmpty()) {
      return true;
    }
    Entry.Checkpoint last = byNextEpoch.lastEntry().getValue().checkpoint();
    return last.titlesRoot().sum().equals(last.books().titlesTotal());
  }

  @Nullable CheckpointEvidence findCheckpoint(long epoch) {
    Map.Entry<Long, CheckpointEvidence> entry = byNextEpoch.higherEntry(epoch);
    return entry == null ? null : entry.getValue();
  }
}
