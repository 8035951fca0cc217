package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's durable state: its term and vote, its entries and its snapshot. A change takes effect
 * in memory at once; changes become durable in order, through {@link #flush}.
 */
final class LogStore {
  private final EventLoop loop;
  private final Disk disk;
  private final RecordLog records;
  private final EntryIndex entries;
  private final LongConsumer syncTimer;
  private final List<SnapshotFile> obsoleteSnapshots = new ArrayList<>();
  private final List<Runnable> tasksAfterReads = new ArrayList<>();
  private StoredRecord.Term term;
  private @Nullable SnapshotFile snapshot;
  private long commitIndex;
  private long durableIndex;
  private long truncationCount;
  private int activeReadCount;
  private boolean closed;

  LogStore(EventLoop loop, Disk disk, int segmentBytes, LongConsumer syncTimer) {
    RecoveredState state = RecoveredState.load(loop, disk, segmentBytes);
    this.loop = loop;
    this.disk = disk;
    this.syncTimer = syncTimer;
    this.records = state.records;
    this.entries = state.entries;
    this.term = state.term;
    this.snapshot = state.snapshot;
    this.commitIndex = state.commitIndex;
    this.durableIndex = entries.getLastIndex();
  }

  int getTerm() {
    return term.term();
  }

  @Nullable NodeId getVotedFor() {
    return term.votedFor();
  }

  void setTerm(int newTerm, @Nullable NodeId votedFor) {
    term = new StoredRecord.Term(newTerm, votedFor);
    appendRecord(term);
  }

  long getCommitIndex() {
    return commitIndex;
  }

  void setCommitIndex(long index) {
    commitIndex = index;
  }

  /** Returns the index up to which the disk holds the same entries as memory. */
  long getDurableIndex() {
    return durableIndex;
  }

  /** Returns the index that precedes the first retained entry. */
  long getBaseIndex() {
    return entries.getBaseIndex();
  }

  long getLastIndex() {
    return entries.getLastIndex();
  }

  LogPosition getPosition(long index) {
    return entries.getLogPosition(index);
  }

  LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  @Nullable SnapshotFile getSnapshot() {
    return snapshot;
  }

  long getUnsyncedBytes() {
    return records.getUnsyncedBytes();
  }

  /** Returns the disk space of the entries after {@code fromIndex} up to {@code toIndex}. */
  long countBytes(long fromIndex, long toIndex) {
    return getPositionAfter(toIndex) - getPositionAfter(fromIndex);
  }

  private long getPositionAfter(long index) {
    return index == getLastIndex() ? records.getEndPosition() : entries.getDiskPosition(index + 1);
  }

  /** Stores an entry, which replaces those at and after {@code index}. */
  void putEntry(long index, int entryTerm, Bytes command) {
    if (index <= commitIndex) {
      throw new IllegalStateException(
          "entry " + index + " would replace a committed one: commitIndex is " + commitIndex);
    }
    invalidateFrom(index);
    long position = appendRecord(new StoredRecord.Entry(index, entryTerm, commitIndex, command));
    entries.put(index, entryTerm, position);
    entries.cacheLastCommand(command, commitIndex);
  }

  private void invalidateFrom(long index) {
    if (index <= getLastIndex()) {
      truncationCount++;
      durableIndex = Math.min(durableIndex, index - 1);
    }
  }

  /** Returns a command. Blocks on the disk unless it is recent, as it is in steady state. */
  Bytes readCommand(long index) {
    Bytes cached = entries.getCachedCommand(index);
    return cached != null ? cached : readEntry(entries.getDiskPosition(index)).command();
  }

  /** Reads a range of entries without blocking. If it is cached, {@code callback} runs at once. */
  void readEntries(long firstIndex, long lastIndex, Consumer<List<Message.Entry>> callback) {
    var indexes = LongStream.rangeClosed(firstIndex, lastIndex);
    if (entries.getCachedCommand(firstIndex) != null) {
      callback.accept(
          indexes.mapToObj(i -> new Message.Entry(getPosition(i).term(), readCommand(i))).toList());
    } else {
      long[] positions = indexes.map(entries::getDiskPosition).toArray();
      runRead(() -> Arrays.stream(positions).mapToObj(this::readEntry).toList(), callback);
    }
  }

  private Message.Entry readEntry(long position) {
    var entry = (StoredRecord.Entry) StoredRecord.CODEC.decode(records.read(position));
    return new Message.Entry(entry.term(), entry.command());
  }

  void readChunks(SnapshotFile file, long offset, int byteLimit, Consumer<List<Bytes>> callback) {
    runRead(() -> file.readChunks(disk, offset, byteLimit), callback);
  }

  /** Gives {@code machine} the current snapshot. Blocks on the disk. */
  void restoreSnapshot(ReplicatedLog.StateMachine machine) {
    Objects.requireNonNull(snapshot).readAll(disk, machine::restoreSnapshot);
  }

  /** Appends to {@code file} in the background, and passes on the longer, durable file. */
  void writeChunks(
      SnapshotFile file, ReplicatedLog.Snapshot source, Consumer<SnapshotFile> callback) {
    runBlocking(() -> file.append(disk, source), () -> {}, callback);
  }

  /** Makes this replica's own {@code file} current, and drops the entries up to an index. */
  void compact(SnapshotFile file, long newBaseIndex, List<SnapshotFile> snapshotsInUse) {
    entries.removeUpTo(getPosition(newBaseIndex));
    appendCheckpoint(new StoredRecord.Checkpoint(file, false), snapshotsInUse);
  }

  /** Replaces the whole log with the leader's snapshot. */
  void installSnapshot(SnapshotFile file) {
    invalidateFrom(commitIndex + 1);
    entries.reset(file.last());
    commitIndex = file.last().index();
    appendCheckpoint(new StoredRecord.Checkpoint(file, true), List.of());
  }

  private void appendCheckpoint(StoredRecord.Checkpoint checkpoint, List<SnapshotFile> inUse) {
    long retainedPosition = getPositionAfter(getBaseIndex());
    appendRecord(term); // Its earlier record may be in a segment that is deleted below.
    appendRecord(checkpoint);
    if (snapshot != null) {
      obsoleteSnapshots.add(snapshot);
    }
    snapshot = checkpoint.snapshot();
    List<SnapshotFile> unused = obsoleteSnapshots.stream().filter(f -> !inUse.contains(f)).toList();
    obsoleteSnapshots.removeAll(unused);
    flush(
        () ->
            runAfterReads(
                () -> {
                  records.deleteBefore(retainedPosition);
                  unused.forEach(this::deleteSnapshot);
                }));
  }

  void deleteSnapshot(SnapshotFile file) {
    loop.runBlocking(() -> disk.delete(file.name()), () -> {});
  }

  /** Runs {@code callback} once every earlier change is durable, unless the store is closed. */
  void flush(Runnable callback) {
    long lastIndex = getLastIndex();
    long initialTruncationCount = truncationCount;
    long startNanos = loop.nanoTime();
    records.flush(
        () -> {
          if (truncationCount == initialTruncationCount && lastIndex > durableIndex) {
            durableIndex = lastIndex;
            syncTimer.accept(loop.nanoTime() - startNanos);
          }
          if (!closed) {
            callback.run();
          }
        });
  }

  /** Cancels all callbacks, and closes the files once the work in flight has finished. */
  void close() {
    closed = true;
    runAfterReads(() -> records.flush(records::close));
  }

  private long appendRecord(StoredRecord record) {
    return records.append(StoredRecord.CODEC.encode(record));
  }

  private <T> void runRead(Supplier<T> read, Consumer<T> callback) {
    activeReadCount++;
    runBlocking(read, this::finishRead, callback);
  }

  private void finishRead() {
    if (--activeReadCount == 0) {
      tasksAfterReads.forEach(Runnable::run);
      tasksAfterReads.clear();
    }
  }

  /** Runs {@code cleanup} after {@code work}, and then {@code callback} unless closed. */
  private <T> void runBlocking(Supplier<T> work, Runnable cleanup, Consumer<T> callback) {
    List<T> result = new ArrayList<>(1);
    loop.runBlocking(
        () -> result.add(work.get()),
        () -> {
          cleanup.run();
          if (!closed) {
            callback.accept(result.getFirst());
          }
        });
  }

  /** Defers a deletion, so that no background read loses its file. */
  private void runAfterReads(Runnable task) {
    if (activeReadCount == 0) {
      task.run();
    } else {
      tasksAfterReads.add(task);
    }
  }
}
