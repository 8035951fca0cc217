package io.nereid.replication;

/**
 * When a replica takes a snapshot: after about {@code logEntryCount} entries, or after as many log
 * bytes as its last snapshot has, but at least {@code minLogBytes}. So snapshots at most double the
 * bytes written, and a restart replays no more than it loads.
 */
public record SnapshotPolicy(int logEntryCount, int minLogBytes) {
  public static final SnapshotPolicy DEFAULT = new SnapshotPolicy(100_000, 32 << 20);

  public SnapshotPolicy {
    if (logEntryCount < 1 || minLogBytes < 1) {
      throw new IllegalArgumentException(
          "logEntryCount is "
              + logEntryCount
              + " and minLogBytes is "
              + minLogBytes
              + ", expected positive values");
    }
  }

  /** The log is deleted in segments of this size. */
  int getSegmentBytes() {
    return Math.ceilDiv(minLogBytes, 2);
  }
}
