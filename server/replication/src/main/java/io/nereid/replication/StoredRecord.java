package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.runtime.membership.ProcessNumbers;
import io.nereid.runtime.net.NodeId;
import org.jspecify.annotations.Nullable;

/** A record of the write-ahead log, which is never rewritten. */
sealed interface StoredRecord {
  Codec<StoredRecord> CODEC = Codec.of(StoredRecord.class).withVersion(1);

  /**
   * Replaces every earlier entry from {@code index} on. The entries up to {@code commitIndex} were
   * known to be committed, so a restart can apply them without a leader.
   */
  @Variant(1)
  record Entry(long index, int term, long commitIndex, Bytes command) implements StoredRecord {}

  @Variant(2)
  record Term(int term, @Nullable NodeId votedFor) implements StoredRecord {}

  /** The frozen layout of a {@link Checkpoint} of the first release, which has no digests. */
  @Variant(3)
  record CheckpointV1(String name, LogPosition last, long byteCount, boolean replacesLog)
      implements StoredRecord {
    Checkpoint toCheckpoint() {
      return new Checkpoint(new SnapshotFile(name, last, byteCount, null), replacesLog);
    }
  }

  /** Makes a durable snapshot the current one. One from the leader replaces the whole log. */
  @Variant(4)
  record Checkpoint(SnapshotFile snapshot, boolean replacesLog) implements StoredRecord {}

  /** Marks all the replica's files as unusable, so that the next start sets them aside. */
  @Variant(5)
  record Discard(String reason) implements StoredRecord {}

  @Variant(6)
  record Numbers(ProcessNumbers numbers) implements StoredRecord {}
}
