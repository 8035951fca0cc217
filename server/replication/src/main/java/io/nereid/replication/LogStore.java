package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.membership.ProcessNumbers;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's durable state: its term and vote, process numbers, entries and its snapshot. A change
 * takes effect in memory at once; changes become durable in order, through {@link #flush}.
 */
final class LogStore {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final Disk disk;
  private final RecordLog records;
  private final EntryIndex entries;
  private final LongConsumer syncTimer;
  private final Consumer<String> onDamage;
  private final Consumer<String> onEntryLost;
  private final Deque<Long> flushStartNanos = new ArrayDeque<>();
  private final List<SnapshotFile> obsoleteSnapshots = new ArrayList<>();
  private final List<Runnable> tasksAfterReads = new ArrayList<>();
  private StoredRecord.Term term;
  private ProcessNumbers numbers;
  private @Nullable SnapshotFile snapshot;
  private long commitIndex;
  private long durableIndex;
  private long truncationCount;
  private int activeReadCount;
  private boolean closed;

  /**
   * {@code onDamage} receives the cause of each background read that fails. {@code onEntryLost}
   * does instead for an uncommitted entry that is not cached, which no snapshot can replace.
   */
  LogStore(
      EventLoop loop,
      Disk disk,
      LogId logId,
      int segmentBytes,
      LongConsumer syncTimer,
      Consumer<String> onDamage,
      Consumer<String> onEntryLost) {
    RecoveredState state = RecoveredState.load(loop, disk, logId, segmentBytes);
    this.onDamage = onDamage;
    this.onEntryLost = onEntryLost;
    this.loop = loop;
    this.disk = disk;
    this.syncTimer = syncTimer;
    this.records = state.records;
    this.entries = state.entries;
    this.term = state.term;
    this.numbers = state.numbers;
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

  ProcessNumbers getNumbers() {
    return numbers;
  }

  void setNumbers(ProcessNumbers newNumbers) {
    numbers = newNumbers;
    appendRecord(new StoredRecord.Numbers(numbers));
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

  /** Returns whether a sync has not returned for much longer than a slow disk takes. */
  boolean isSyncStalled() {
    return !flushStartNanos.isEmpty()
        && loop.nanoTime() - flushStartNanos.getFirst() >= SYNC_TIMEOUT.toNanos();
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

  /**
   * Stores a leader's entries and its commit index. Returns the index up to which the log now
   * matches the leader's, durable or not; or -1 if it lacks the previous entry.
   */
  long mergeEntries(Message.Append append) {
    long index = append.previous().index();
    if (!containsEntry(index, append.previous().term())) {
      return -1;
    }
    for (Message.Entry entry : append.entries()) {
      if (!containsEntry(++index, entry.term())) {
        putEntry(index, entry.term(), entry.command());
      }
    }
    commitIndex = Math.max(commitIndex, Math.min(append.commitIndex(), index));
    return index;
  }

  /** The entries before the base are committed, so every current leader has the same ones. */
  private boolean containsEntry(long index, int entryTerm) {
    return index < getBaseIndex()
        || (index <= getLastIndex() && getPosition(index).term() == entryTerm);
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

  /**
   * Reads a range of entries without blocking, or yields null if one is damaged. If the range is
   * cached, {@code callback} runs at once.
   */
  void readEntries(
      long firstIndex, long lastIndex, Consumer<@Nullable List<Message.Entry>> callback) {
    if (entries.getCachedCommand(firstIndex) != null) {
      callback.accept(
          LongStream.rangeClosed(firstIndex, lastIndex)
              .mapToObj(i -> new Message.Entry(getPosition(i).term(), readCommand(i)))
              .toList());
    } else {
      readStoredEntries(firstIndex, lastIndex, callback);
    }
  }

  /** Like {@link #readEntries}, but bypasses the cache. */
  void readStoredEntries(
      long firstIndex, long lastIndex, Consumer<@Nullable List<Message.Entry>> callback) {
    long[] positions =
        LongStream.rangeClosed(firstIndex, lastIndex).map(entries::getDiskPosition).toArray();
    List<Message.Entry> intact = new ArrayList<>();
    runRead(
        () -> {
          Arrays.stream(positions).forEach(position -> intact.add(readEntry(position)));
          return intact;
        },
        cause ->
            (isIrreplaceable(firstIndex + intact.size()) ? onEntryLost : onDamage).accept(cause),
        callback);
  }

  private boolean isIrreplaceable(long index) {
    return index > commitIndex
        && index <= getLastIndex()
        && entries.getCachedCommand(index) == null;
  }

  private Message.Entry readEntry(long position) {
    var entry = (StoredRecord.Entry) StoredRecord.CODEC.decode(records.read(position));
    return new Message.Entry(entry.term(), entry.command());
  }

  /** Yields null if the file is damaged. A read from offset 0 first verifies all of it. */
  void readChunks(
      SnapshotFile file, long offset, int byteLimit, Consumer<@Nullable List<Bytes>> callback) {
    runRead(
        () -> {
          if (offset == 0) {
            file.verify(disk);
          }
          return file.readChunks(disk, offset, byteLimit);
        },
        onDamage,
        callback);
  }

  /**
   * Gives {@code machine} the current snapshot. Blocks on the disk.
   *
   * @throws CorruptDataException if the file is damaged, or the restored state has another digest
   */
  void restoreSnapshot(ReplicatedLog.StateMachine machine) {
    SnapshotFile file = Objects.requireNonNull(snapshot);
    file.readAll(disk, machine::restoreSnapshot);
    Hash expected = file.getStateDigest();
    if (expected != null && !expected.equals(machine.computeDigest())) {
      throw new CorruptDataException(
          "the state in "
              + file.name()
              + " has the digest "
              + machine.computeDigest()
              + ", expected "
              + expected);
    }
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
    // The earlier records of both may be in a segment that is deleted below.
    appendRecord(term);
    appendRecord(new StoredRecord.Numbers(numbers));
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
    flushStartNanos.add(startNanos);
    records.flush(
        () -> {
          flushStartNanos.remove();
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
  void close(Runnable onClosed) {
    closed = true;
    runAfterReads(
        () ->
            records.flush(
                () -> {
                  records.close();
                  onClosed.run();
                }));
  }

  /** Makes the next start set every file aside. */
  void markDiscarded(String reason) {
    appendRecord(new StoredRecord.Discard(reason));
  }

  private long appendRecord(StoredRecord record) {
    return records.append(StoredRecord.CODEC.encode(record));
  }

  private <T> void runRead(
      Supplier<T> read, Consumer<String> onFailure, Consumer<@Nullable T> callback) {
    activeReadCount++;
    Supplier<Runnable> work =
        () -> {
          try {
            T result = read.get();
            return () -> callback.accept(result);
          } catch (CorruptDataException e) {
            return () -> {
              onFailure.accept(String.valueOf(e.getMessage()));
              callback.accept(null);
            };
          }
        };
    runBlocking(work, this::finishRead, Runnable::run);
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
