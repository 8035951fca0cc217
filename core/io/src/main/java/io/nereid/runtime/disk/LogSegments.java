package io.nereid.runtime.disk;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The contiguous segment files of a {@link RecordLog}. Every change is durable when it returns. One
 * thread at a time changes the tail, while others read or delete from the head.
 */
final class LogSegments {
  private static final Logger LOG = LoggerFactory.getLogger(LogSegments.class);

  private final NavigableMap<Long, LogSegment> segments = new ConcurrentSkipListMap<>();
  private final WriteBuffer writeBuffer = new WriteBuffer();
  private final List<Long> damagedSegments = new ArrayList<>();

  /** The segments that an operator may replace, since one of their records was unreadable. */
  private final Set<LogSegment> suspectSegments = ConcurrentHashMap.newKeySet();

  private final Disk directory;
  private final Envelope envelope;
  private final int segmentBytes;
  private final boolean toleratesDamage;
  private final boolean isIrreplaceable;
  private final WritePolicy writePolicy;
  private final long logId;

  /** {@code newLogId} is used unless a segment has an id. */
  LogSegments(
      Disk directory, FileIdentity identity, int segmentBytes, LogMode mode, long newLogId) {
    this.directory = directory;
    this.envelope = SegmentHeader.createEnvelope(identity);
    this.segmentBytes = segmentBytes;
    this.toleratesDamage = mode == LogMode.TOLERANT;
    this.isIrreplaceable = mode == LogMode.IRREPLACEABLE;
    this.writePolicy = new WritePolicy(mode);
    try {
      // An earlier process may have been killed before it synced a creation or a deletion.
      directory.syncDirectory();
      for (long startPosition : LogSegment.listStartPositions(directory)) {
        segments.put(startPosition, new LogSegment(directory, envelope, startPosition));
      }
      if (isIrreplaceable) {
        Optional<Long> intactId = findCommonestLogId();
        segments.values().forEach(segment -> segment.rebuildHeaderIfDamaged(intactId));
      }
      this.logId = findCommonestLogId().orElse(newLogId);
      recoverSegments();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private Optional<Long> findCommonestLogId() {
    Map<Long, Integer> counts = new LinkedHashMap<>();
    segments
        .values()
        .forEach(it -> it.findLogId().ifPresent(id -> counts.merge(id, 1, Integer::sum)));
    return counts.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }

  private void recoverSegments() {
    if (segments.isEmpty()) {
      addSegment(0);
      return;
    }
    for (LogSegment segment : List.copyOf(segments.values())) {
      segment.joinLog(logId);
      recoverSegment(segment, segments.higherKey(segment.getStartPosition()));
    }
    if (segments.firstKey() > getStartPosition()) {
      damagedSegments.add(0L);
    }
    if (getTail().findLogId().isEmpty()) {
      addSegment(getEndPosition()); // Stores the id of a log of format version 1.
    }
  }

  private void recoverSegment(LogSegment segment, @Nullable Long nextStartPosition) {
    try {
      if (nextStartPosition == null) {
        segment.recoverTail();
      } else {
        segment.verifyHeader();
        segment.setSyncedEnd(nextStartPosition);
      }
    } catch (CorruptDataException e) {
      if (!toleratesDamage) {
        throw e;
      }
      LOG.warn("Opened a damaged segment: {}", e.getMessage());
      damagedSegments.add(segment.getStartPosition());
      segment.forceEnd(nextStartPosition == null ? segment.getUpperBound() : nextStartPosition);
      if (nextStartPosition == null) {
        addSegment(segment.getEndPosition());
      }
    }
  }

  long getLogId() {
    return logId;
  }

  long getStartPosition() {
    return toleratesDamage ? 0 : segments.firstKey();
  }

  long getSegmentStart(long position) {
    return Objects.requireNonNullElse(segments.floorKey(position), 0L);
  }

  /**
   * Returns whether a record at {@code later} joins the segment of the written {@code position}.
   */
  boolean isInOneSegment(long position, long later) {
    long start = segments.lastKey();
    return position >= start && later - start < segmentBytes;
  }

  long findNextRecord(long position) {
    Map.Entry<Long, LogSegment> entry = segments.floorEntry(position);
    return entry == null ? segments.firstKey() : entry.getValue().findNextFrame(position);
  }

  void skipTo(long position) {
    LogSegment tail = getTail();
    addSegment(position);
    tail.forceEnd(position);
    damagedSegments.add(tail.getStartPosition());
  }

  List<Long> listSegmentStarts() {
    return List.copyOf(segments.keySet());
  }

  List<Long> listDamagedSegments() {
    return List.copyOf(damagedSegments);
  }

  long getEndPosition() {
    return getTail().getEndPosition();
  }

  LogSegment getSegment(long position) {
    Map.Entry<Long, LogSegment> entry = segments.floorEntry(position);
    if (entry == null && toleratesDamage) {
      throw new CorruptDataException(directory + " has no segment for position " + position);
    } else if (entry == null) {
      throw new IllegalArgumentException(
          "position is " + position + ", but the log starts at " + getStartPosition());
    }
    return entry.getValue();
  }

  byte[] readRecord(LogSegment segment, long position) {
    try {
      return segment.read(position);
    } catch (CorruptDataException e) {
      if (!isIrreplaceable) {
        throw e;
      }
      suspectSegments.add(segment);
      return segment.repairRecord(position, e);
    }
  }

  void append(List<byte[]> records) {
    if (!isIrreplaceable) {
      appendRecords(records);
      return;
    }
    getTail().requireNotOverwritten();
    appendRecords(records);
    getTail().sync();
    try {
      getTail().restoreIfReplaced();
      suspectSegments.forEach(LogSegment::restoreIfReplaced);
    } catch (UncheckedIOException e) {
      // A halt would close the only copy of a replaced file. The next append tries again.
      LOG.error("Cannot check the files of {}: {}", directory, e.getMessage());
    }
  }

  private void appendRecords(List<byte[]> records) {
    for (int from = 0, to = 0; from < records.size(); from = to) {
      long usedBytes = getEndPosition() - getTail().getStartPosition();
      if (usedBytes >= segmentBytes) {
        // Without padding, the file size shows at recovery whether the next segment is missing.
        getTail().removeBytesAfterEnd();
        addSegment(getEndPosition());
        usedBytes = 0;
      }
      while (to < records.size() && usedBytes < segmentBytes) {
        usedBytes = RecordLog.getNextPosition(usedBytes, records.get(to++));
      }
      getTail().appendAndSync(records.subList(from, to), writeBuffer, writePolicy);
    }
  }

  void truncateFrom(long position) {
    if (position >= getEndPosition()) {
      return;
    }
    while (segments.lastKey() > position) {
      segments.pollLastEntry().getValue().delete();
    }
    getTail().truncateFrom(position);
  }

  synchronized void deleteBefore(long position) {
    while (segments.headMap(position, true).size() > 1) {
      segments.pollFirstEntry().getValue().delete();
    }
  }

  synchronized void close() {
    segments.values().forEach(LogSegment::close);
  }

  private LogSegment getTail() {
    return segments.lastEntry().getValue();
  }

  private void addSegment(long startPosition) {
    LogSegment replaced =
        segments.put(startPosition, LogSegment.create(directory, envelope, startPosition, logId));
    if (replaced != null) {
      replaced.close();
    }
  }
}
