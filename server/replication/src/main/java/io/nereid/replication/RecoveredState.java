package io.nereid.replication;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.membership.ProcessNumbers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a replica's disk holds at a start, with every checksum verified. */
final class RecoveredState {
  static final String CORRUPT_PREFIX = "corrupt-";

  private static final Logger LOG = LoggerFactory.getLogger(RecoveredState.class);

  final RecordLog records;
  final EntryIndex entries = new EntryIndex();
  StoredRecord.Term term = new StoredRecord.Term(0, null);
  ProcessNumbers numbers = ProcessNumbers.NONE;
  @Nullable SnapshotFile snapshot;
  long commitIndex;

  private RecoveredState(RecordLog records) {
    this.records = records;
  }

  /** Reads {@code disk}. Corrupt data is set aside, and the result is that of an empty disk. */
  static RecoveredState load(EventLoop loop, Disk disk, LogId logId, int segmentBytes) {
    try {
      return read(loop, disk, logId, segmentBytes);
    } catch (CorruptDataException e) {
      LOG.warn(
          "Renaming the files in {} to {}* and recovering from the other replicas: {}",
          disk,
          CORRUPT_PREFIX,
          e.getMessage());
      setFilesAside(disk);
      return read(loop, disk, logId, segmentBytes);
    }
  }

  private static RecoveredState read(EventLoop loop, Disk disk, LogId logId, int segmentBytes) {
    FileIdentity identity = new FileIdentity(logId.networkId(), logId.name());
    RecoveredState state =
        new RecoveredState(RecordLog.openReplicated(loop, disk, identity, segmentBytes));
    try {
      state.records.replay(state.records.getStartPosition(), state::replayRecord);
      state.attachSnapshot(disk);
    } catch (RuntimeException e) {
      state.records.close();
      throw e;
    }
    for (String name : disk.listFiles()) {
      if (name.startsWith(SnapshotFile.NAME_PREFIX)
          && (state.snapshot == null || !name.equals(state.snapshot.name()))) {
        disk.delete(name);
      }
    }
    return state;
  }

  private void replayRecord(long position, byte[] bytes) {
    switch (StoredRecord.CODEC.decode(bytes)) {
      case StoredRecord.Term stored -> term = stored;
      case StoredRecord.Numbers stored -> numbers = stored.numbers();
      case StoredRecord.Entry entry -> {
        if (entry.index() <= entries.getBaseIndex() || entry.index() > entries.getLastIndex() + 1) {
          // Its predecessor was in a deleted segment. The snapshot will supply the base's term.
          entries.reset(new LogPosition(0, entry.index() - 1));
        }
        entries.put(entry.index(), entry.term(), position);
        commitIndex = Math.max(commitIndex, entry.commitIndex());
      }
      case StoredRecord.CheckpointV1 checkpoint -> replayCheckpoint(checkpoint.toCheckpoint());
      case StoredRecord.Checkpoint checkpoint -> replayCheckpoint(checkpoint);
      case StoredRecord.Discard(String reason) -> throw new CorruptDataException(reason);
    }
  }

  private void replayCheckpoint(StoredRecord.Checkpoint checkpoint) {
    snapshot = checkpoint.snapshot();
    if (checkpoint.replacesLog()) {
      entries.reset(snapshot.last());
    }
  }

  private void attachSnapshot(Disk disk) {
    LogPosition last = snapshot == null ? LogPosition.START : snapshot.last();
    if (entries.getBaseIndex() > last.index()) {
      throw new CorruptDataException(
          "the log starts after index "
              + entries.getBaseIndex()
              + ", but the snapshot ends at index "
              + last.index());
    }
    entries.removeUpTo(last);
    commitIndex = Math.max(commitIndex, last.index());
    if (snapshot != null) {
      // The state machine must not see the first chunks of a snapshot that turns out corrupt.
      snapshot.verify(disk);
    }
  }

  /** Keeps only the latest corrupt files. Renames the newest first, so that a prefix remains. */
  private static void setFilesAside(Disk disk) {
    disk.listFiles().stream().filter(name -> name.startsWith(CORRUPT_PREFIX)).forEach(disk::delete);
    for (String name : disk.listFiles().reversed()) {
      disk.rename(name, CORRUPT_PREFIX + name);
      disk.syncDirectory();
    }
  }
}
