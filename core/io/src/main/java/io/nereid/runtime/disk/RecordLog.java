package io.nereid.runtime.disk;

import io.nereid.runtime.EventLoop;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A checksummed, segmented, append-only log with group commit.
 *
 * <p>A record's position is its byte offset in the log; the first is 0. Changes take effect in
 * memory at once, and reach the disk in order through {@link #flush} or {@link #sync}. After a
 * crash the log holds everything that was synced, then a prefix of the later changes; an unsynced
 * truncation may have removed only its last records.
 *
 * <p>{@link #flush} and {@link #deleteBefore} belong to the event loop; the other methods are
 * thread-safe. Only opening, reading, {@link #sync} and {@link #close} block on the disk.
 */
public final class RecordLog implements AutoCloseable {
  public static final int DEFAULT_SEGMENT_BYTES = 64 << 20;
  public static final int MAX_RECORD_BYTES = 256 << 20;

  private static final int MAX_SEGMENT_BYTES = 1 << 30;
  private static final long NO_TRUNCATION = Long.MAX_VALUE;

  /** Receives the records of a {@link #replay}. */
  public interface Visitor {
    void visit(long position, byte[] record);
  }

  private record Waiter(long changeCount, Runnable callback) {}

  private final EventLoop loop;
  private final LogSegments segments;

  // Owned by the event loop.
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private boolean flushing;

  // Guarded by writerLock, which is acquired before this object's monitor.
  private final Object writerLock = new Object();
  private @Nullable RuntimeException writeFailure;

  // Guarded by this object's monitor, which is never held during I/O. A read of a durable record
  // takes no lock, since a preempted reader would hold back the appends.
  private final NavigableMap<Long, byte[]> unsyncedRecords = new TreeMap<>();
  private volatile long endPosition;
  private volatile long durablePosition;
  private long retainedPosition;
  private long pendingTruncation = NO_TRUNCATION;
  private volatile long truncationCount;
  private long changeCount;
  private long durableChangeCount;

  private RecordLog(
      EventLoop loop, Disk directory, FileIdentity identity, int segmentBytes, LogMode mode) {
    checkRange("segmentBytes", segmentBytes, 1, MAX_SEGMENT_BYTES);
    this.loop = loop;
    this.segments =
        new LogSegments(directory, identity, segmentBytes, mode, loop.getRandom().nextLong());
    this.retainedPosition = segments.getStartPosition();
    this.endPosition = segments.getEndPosition();
    this.durablePosition = endPosition;
  }

  /**
   * Opens or creates the only log in {@code directory}, and drops a torn tail. Every record of the
   * result is durable. It reads only the segment headers and the tail; other records are verified
   * when they are read.
   *
   * @param segmentBytes a new segment starts once the last one holds this much
   * @throws CorruptDataException if a header is invalid or of another log, or synced data is
   *     missing
   * @throws ForeignDataException if a segment belongs to another network
   */
  public static RecordLog open(
      EventLoop loop, Disk directory, FileIdentity identity, int segmentBytes) {
    return new RecordLog(loop, directory, identity, segmentBytes, LogMode.STANDALONE);
  }

  /**
   * Like {@link #open}, for an owner that recovers its newest records from its peers after every
   * start. Under load, damage to the last 256 KiB may be taken for a torn tail and dropped.
   */
  public static RecordLog openReplicated(
      EventLoop loop, Disk directory, FileIdentity identity, int segmentBytes) {
    return new RecordLog(loop, directory, identity, segmentBytes, LogMode.REPLICATED);
  }

  /**
   * Like {@link #open}, for the only copy of records that others rely on. Each flush syncs the
   * watermark too, so no damage is taken for a torn tail. A damaged record is repaired from the
   * file {@code NAME.backup} beside its segment, a damaged header is rebuilt if the records prove
   * it, and a segment that is replaced while it is open is written back.
   */
  public static RecordLog openIrreplaceable(EventLoop loop, Disk directory, FileIdentity identity) {
    return new RecordLog(loop, directory, identity, DEFAULT_SEGMENT_BYTES, LogMode.IRREPLACEABLE);
  }

  /** Returns the name of the file from which the segment at {@code startPosition} is repaired. */
  public static String formatBackupName(long startPosition) {
    return LogSegment.formatBackupName(startPosition);
  }

  public static RecordLog open(EventLoop loop, Disk directory, FileIdentity identity) {
    return open(loop, directory, identity, DEFAULT_SEGMENT_BYTES);
  }

  public static RecordLog open(EventLoop loop, Disk directory, int segmentBytes) {
    return open(loop, directory, FileIdentity.NONE, segmentBytes);
  }

  public static RecordLog open(EventLoop loop, Disk directory) {
    return open(loop, directory, FileIdentity.NONE);
  }

  /**
   * Opens a replicated log that is never truncated, and whose owner can fetch lost records again.
   * Damaged and missing segments are left as they are, and only reads of their lost records fail.
   *
   * @throws ForeignDataException if a segment belongs to another network
   */
  public static RecordLog openTolerant(
      EventLoop loop, Disk directory, FileIdentity identity, int segmentBytes) {
    return new RecordLog(loop, directory, identity, segmentBytes, LogMode.TOLERANT);
  }

  /** Returns the random id that tells this log from an earlier or later one in its directory. */
  public long getId() {
    return segments.getLogId();
  }

  /**
   * Returns where a scan resumes after the unreadable durable record at {@code position}: at a
   * later record, or at the end of its segment.
   */
  public long findNextRecord(long position) {
    return segments.findNextRecord(position);
  }

  /**
   * Returns the start positions of the segments that were invalid or too short when the log opened.
   */
  public List<Long> listDamagedSegments() {
    return segments.listDamagedSegments();
  }

  public List<Long> listSegmentStarts() {
    return segments.listSegmentStarts();
  }

  /** Returns the first position of the segment that holds, or precedes, {@code position}. */
  public long getSegmentStart(long position) {
    return segments.getSegmentStart(position);
  }

  /** Returns whether the record at {@code position} is durable, and in the next one's segment. */
  public boolean isInAppendedSegment(long position) {
    return position < durablePosition && segments.isInOneSegment(position, endPosition);
  }

  /**
   * Declares the records between the end and {@code position} lost, so that no append reuses their
   * positions. Only for a log from {@link #openTolerant}, before its first append. Blocks.
   */
  public void skipTo(long position) {
    checkRange("position", position, getEndPosition() + 1, Long.MAX_VALUE);
    segments.skipTo(position);
    synchronized (this) {
      endPosition = position;
      durablePosition = position;
    }
  }

  /** Returns whether the segment {@code name} states the current format version. Blocks. */
  public static boolean isCurrentSegment(Disk directory, String name) {
    try (DiskFile file = directory.openForReading(name)) {
      return Envelope.peekVersion(file) == Envelope.VERSION;
    } catch (CorruptDataException e) {
      return false;
    }
  }

  /** Returns the position that follows {@code record}, which is at {@code position}. */
  public static long getNextPosition(long position, byte[] record) {
    return position + LogSegment.FRAME_HEADER_BYTES + record.length;
  }

  /**
   * Buffers {@code record}, which nobody may modify afterwards, and returns its position. The owner
   * bounds the buffer with {@link #getUnsyncedBytes}.
   */
  public synchronized long append(byte[] record) {
    checkRange("record length", record.length, 0, MAX_RECORD_BYTES);
    long position = endPosition;
    unsyncedRecords.put(position, record);
    endPosition = getNextPosition(position, record);
    changeCount++;
    return position;
  }

  /**
   * Returns the record at {@code position}, whether or not it is synced.
   *
   * @throws IllegalArgumentException if {@code position} is outside the log
   * @throws CorruptDataException if there is no record with a valid checksum at {@code position}
   */
  public byte[] read(long position) {
    return readWith(position, byte[]::clone, segment -> segments.readRecord(segment, position));
  }

  /**
   * Returns up to {@code maxLength} bytes from {@code offset} of the record at {@code position}. It
   * returns fewer only at the record's end or later. No checksum is verified, so the caller needs
   * one of its own.
   */
  public byte[] readRange(long position, int offset, int maxLength) {
    return readWith(
        position,
        record ->
            Arrays.copyOfRange(
                record,
                Math.min(offset, record.length),
                Math.min(offset + maxLength, record.length)),
        segment -> segment.readRange(position, offset, maxLength));
  }

  private byte[] readWith(
      long position,
      UnaryOperator<byte[]> unsyncedReader,
      Function<LogSegment, byte[]> segmentReader) {
    while (true) {
      long initialTruncationCount = truncationCount;
      if (position >= durablePosition || position < getStartPosition()) {
        synchronized (this) {
          checkRange("position", position, getStartPosition(), endPosition - 1);
          if (position >= durablePosition) {
            return unsyncedReader.apply(getUnsyncedRecord(position));
          }
          initialTruncationCount = truncationCount;
        }
      }
      try {
        return segmentReader.apply(segments.getSegment(position));
      } catch (UncheckedIOException e) {
        synchronized (this) {
          // A read that raced with the removal of its segment is not a disk failure.
          if (truncationCount == initialTruncationCount && position >= getStartPosition()) {
            throw e;
          }
        }
      }
    }
  }

  /** Visits the records from {@code fromPosition} to the current end, in order. */
  public void replay(long fromPosition, Visitor visitor) {
    long toPosition = getEndPosition();
    checkRange("fromPosition", fromPosition, getStartPosition(), toPosition);
    for (long position = fromPosition; position < toPosition; ) {
      byte[] record = read(position);
      visitor.visit(position, record);
      position = getNextPosition(position, record);
    }
  }

  /** Removes the record at {@code position} and all later ones. Appends reuse their positions. */
  public synchronized void truncateFrom(long position) {
    checkRange("position", position, retainedPosition, endPosition);
    if (position == endPosition) {
      return;
    }
    if (position >= durablePosition) {
      getUnsyncedRecord(position);
    }
    unsyncedRecords.tailMap(position, true).clear();
    endPosition = position;
    durablePosition = Math.min(durablePosition, position);
    pendingTruncation = Math.min(pendingTruncation, position);
    // After durablePosition: a lock-free read that sees the new count must see the new position.
    truncationCount++;
    changeCount++;
  }

  /**
   * Flushes, then deletes in the background the segments that end at or before {@code position}.
   * The last segment always stays.
   */
  public void deleteBefore(long position) {
    deleteBefore(position, () -> {});
  }

  /** Like {@link #deleteBefore(long)}, and then runs {@code callback} on the event loop. */
  public void deleteBefore(long position, Runnable callback) {
    synchronized (this) {
      checkRange("position", position, 0, endPosition);
      retainedPosition = Math.max(retainedPosition, position);
    }
    flush(() -> loop.runBlocking(() -> segments.deleteBefore(position), callback));
  }

  /**
   * Runs {@code callback} on the event loop once every earlier change is durable. Callbacks run in
   * the order of the calls, and calls made during one sync share the next.
   */
  public void flush(Runnable callback) {
    synchronized (this) {
      waiters.add(new Waiter(changeCount, callback));
    }
    startFlush();
  }

  private void startFlush() {
    if (flushing || waiters.isEmpty()) {
      return;
    }
    flushing = true;
    if (isDurable()) {
      loop.execute(this::finishFlush);
    } else {
      loop.runBlocking(this::sync, this::finishFlush);
    }
  }

  private void finishFlush() {
    List<Runnable> callbacks = new ArrayList<>();
    synchronized (this) {
      while (!waiters.isEmpty() && waiters.getFirst().changeCount() <= durableChangeCount) {
        callbacks.add(waiters.removeFirst().callback());
      }
    }
    flushing = false;
    startFlush(); // The disk works on the next batch while the callbacks run.
    callbacks.forEach(Runnable::run);
  }

  /** Blocks until every earlier change is durable. After one failure, every call fails. */
  public void sync() {
    synchronized (writerLock) {
      if (writeFailure != null) {
        throw writeFailure;
      }
      try {
        writeChanges();
      } catch (RuntimeException e) {
        writeFailure = e;
        throw e;
      }
    }
  }

  private void writeChanges() {
    long truncation;
    long batchChangeCount;
    List<byte[]> records;
    synchronized (this) {
      truncation = pendingTruncation;
      pendingTruncation = NO_TRUNCATION;
      batchChangeCount = changeCount;
      records = new ArrayList<>(unsyncedRecords.values());
    }
    segments.truncateFrom(truncation);
    segments.append(records);
    synchronized (this) {
      // A truncation during the write has replaced the records from its position on.
      durablePosition = Math.min(segments.getEndPosition(), pendingTruncation);
      unsyncedRecords.headMap(durablePosition).clear();
      durableChangeCount = batchChangeCount;
    }
  }

  /** Returns whether every append and truncation so far is durable. */
  public synchronized boolean isDurable() {
    return durableChangeCount == changeCount;
  }

  /** Returns the position of the oldest record that has not been deleted. */
  public long getStartPosition() {
    return segments.getStartPosition();
  }

  /** Returns the position that the next {@link #append} returns. */
  public long getEndPosition() {
    return endPosition;
  }

  /** Returns the position below which every record is durable. */
  public long getDurablePosition() {
    return durablePosition;
  }

  public synchronized long getUnsyncedBytes() {
    return endPosition - durablePosition;
  }

  /** Closes the files without syncing. No flush may be in flight. */
  @Override
  public void close() {
    synchronized (writerLock) {
      segments.close();
    }
  }

  private byte[] getUnsyncedRecord(long position) {
    byte[] record = unsyncedRecords.get(position);
    if (record == null) {
      throw new IllegalArgumentException("no record starts at position " + position);
    }
    return record;
  }

  private static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          name + " is " + value + ", expected " + minimum + " to " + maximum);
    }
  }
}
