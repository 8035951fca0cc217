package io.nereid.zone.leader;

import io.nereid.protocol.core.Ranges;
import io.nereid.replication.SnapshotPolicy;

/**
 * How often a replica saves its state.
 *
 * @param snapshots when it writes a snapshot and truncates its log
 * @param entriesPerUpload a leader uploads a snapshot to its watchtowers after this many block
 *     entries, which bounds the replay of a rebuild
 */
public record ZoneOptions(SnapshotPolicy snapshots, long entriesPerUpload) {
  public static final ZoneOptions DEFAULT = new ZoneOptions(SnapshotPolicy.DEFAULT, 2_000_000);

  public ZoneOptions {
    Ranges.requirePositive("entries_per_upload", entriesPerUpload);
  }
}
