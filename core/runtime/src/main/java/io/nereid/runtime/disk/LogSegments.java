package io.nereid.runtime.disk;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The contiguous segment files of a {@link RecordLog}. Every change is durable when it returns. One
 * thread at a time changes the tail, while others read or delete from the head.
 */
final class LogSegments {
  private final NavigableMap<Long, LogSegment> segments = new ConcurrentSkipListMap<>();
  private final WriteBuffer writeBuffer = new WriteBuffer();
  private final Disk directory;
  private final int segmentBytes;

  LogSegments(Disk directory, int segmentBytes) {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    try {
      recoverSegments();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private void recoverSegments() {
    // An earlier process may have been killed before it synced a creation or a deletion.
    directory.syncDirectory();
    for (long startPosition : LogSegment.listStartPositions(directory)) {
      if (!segments.isEmpty()) {
        getTail().setSyncedEnd(startPosition);
      }
      segments.put(startPosition, new LogSegment(directory, startPosition));
    }
    if (segments.isEmpty()) {
      addSegment(0);
    } else {
      getTail().recoverTail();
    }
  }

  long getStartPosition() {
    return segments.firstKey();
  }

  long getEndPosition() {
    return getTail().getEndPosition();
  }

  LogSegment getSegment(long position) {
    Map.Entry<Long, LogSegment> entry = segments.floorEntry(position);
    if (entry == null) {
      throw new IllegalArgumentException(
          "position is " + position + ", but the log starts at " + getStartPosition());
    }
    return entry.getValue();
  }

  void append(List<byte[]> records) {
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
      getTail().appendAndSync(records.subList(from, to), writeBuffer);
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
    segments.put(startPosition, LogSegment.create(directory, startPosition));
  }
}
