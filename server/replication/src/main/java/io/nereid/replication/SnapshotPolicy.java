package io.nereid.replication;

/**
 * When a replica takes a snapshot: after about {@code logEntryCount} entries, or after {@link
 * #LOG_BYTES_PER_SNAPSHOT_BYTE} times as many log bytes as its last snapshot has, but at least
 * {@code minLogBytes}.
 */
public record SnapshotPolicy(int logEntryCount, int minLogBytes) {
  public static final SnapshotPolicy DEFAULT = new SnapshotPolicy(100_000, 32 << 20);

  /** Snapshots add at most a quarter to the bytes written. A higher ratio lengthens a restart. */
  static final int LOG_BYTES_PER_SNAPSHOT_BYTE = 4;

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
