package io.nereid.runtime.disk;

import io.nereid.protocol.core.Backports;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of a {@link RecordLog}. One thread at a time writes; any thread reads.
 *
 * <pre>
 * file   = header, frames, zero padding
 * frame  = frame length, CRC32C of (log id, position, record), record
 * </pre>
 *
 * <p>The watermark is a position below which every frame was synced. It is written after a sync and
 * is never ahead of the durable data, so an invalid frame below it is corruption, and one above it
 * is a torn tail. See {@link SegmentHeader} and {@link WritePolicy}.
 */
final class LogSegment {
  static final int FRAME_HEADER_BYTES = 2 * Integer.BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(LogSegment.class);
  private static final String BACKUP_SUFFIX = ".backup";
  private static final int SEARCH_WINDOW_BYTES = 4 << 10;

  /** Bounds the checksum work at each offset of a damaged range. */
  private static final int MAX_SEARCHED_FRAME_BYTES = 1 << 20;

  private static final byte[] ZEROS = new byte[WritePolicy.PAGE_BYTES];

  private final Disk directory;
  private volatile DiskFile file;
  private final Envelope envelope;
  private final long startPosition;
  private SegmentHeader header;
  private volatile long endPosition;
  private long fileSize;
  private long storedWatermark;

  /** Why the stored header is not this segment's, or null if it is. */
  private @Nullable CorruptDataException headerFailure;

  /** The stored header is intact, but that of another segment. */
  private boolean misplaced;

  /** Opens an existing segment. {@link #joinLog} must follow. */
  LogSegment(Disk directory, Envelope envelope, long startPosition) {
    this.directory = directory;
    this.envelope = envelope;
    this.startPosition = startPosition;
    this.endPosition = startPosition;
    this.storedWatermark = startPosition;
    this.header = SegmentHeader.createEmpty(startPosition, 0);
    this.file = directory.open(formatName(startPosition));
    try {
      fileSize = file.size();
      header = SegmentHeader.read(envelope, file, toString());
    } catch (CorruptDataException e) {
      headerFailure = e;
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  static LogSegment create(Disk directory, Envelope envelope, long startPosition, long logId) {
    byte[] header = SegmentHeader.createEmpty(startPosition, logId).encode(envelope, startPosition);
    AtomicFile.replaceFile(directory, formatName(startPosition), header);
    LogSegment segment = new LogSegment(directory, envelope, startPosition);
    segment.verifyHeader();
    return segment;
  }

  OptionalLong findLogId() {
    return headerFailure == null && header.hasLogId()
        ? OptionalLong.of(header.logId())
        : OptionalLong.empty();
  }

  /** Makes frames valid only under {@code logId} and this file's name, whatever its header says. */
  void joinLog(long logId) {
    if (header.startPosition() != startPosition || findLogId().orElse(logId) != logId) {
      misplaced = true;
      headerFailure =
          new CorruptDataException(
              "%s has the header of segment %d of log %x, expected log %x"
                  .formatted(this, header.startPosition(), header.logId(), logId));
    }
    if (headerFailure != null) {
      header = SegmentHeader.createEmpty(startPosition, logId);
    }
  }

  /**
   * Rewrites a damaged header if the frames prove its content. They are checked under {@code
   * logId}, and then under the header of the backup, which can repair those below its watermark.
   */
  void rebuildHeaderIfDamaged(Optional<Long> logId) {
    CorruptDataException failure = headerFailure;
    if (failure == null) {
      return;
    }
    if (Stream.of(logId.map(id -> SegmentHeader.createEmpty(startPosition, id)), readBackupHeader())
        .flatMap(Optional::stream)
        .anyMatch(this::tryAdoptHeader)) {
      writeWatermark();
      file.sync();
      headerFailure = null;
      LOG.warn("Rebuilt a damaged header: {}", failure.getMessage());
    } else {
      header = SegmentHeader.createEmpty(startPosition, 0);
      headerFailure = suggestBackup(failure, "a backup");
    }
  }

  private Optional<SegmentHeader> readBackupHeader() {
    try (DiskFile backup = directory.openForReading(formatBackupName(startPosition))) {
      return Optional.of(SegmentHeader.read(envelope, backup, this + BACKUP_SUFFIX))
          .filter(candidate -> candidate.startPosition() == startPosition);
    } catch (CorruptDataException e) {
      return Optional.empty();
    }
  }

  /**
   * Without the true watermark, a torn tail cannot be told from a damaged frame. So valid frames
   * must lead from the watermark of {@code candidate} to the padding.
   */
  private boolean tryAdoptHeader(SegmentHeader candidate) {
    header = candidate;
    long limit = getFileEnd();
    long position = candidate.watermark();
    while (isValidFrame(position, limit)) {
      position += peekFrameLength(position, limit);
    }
    if (position == candidate.watermark() || !isPadding(position, limit)) {
      return false;
    }
    header = new SegmentHeader(candidate.version(), startPosition, position, candidate.logId());
    endPosition = position;
    return true;
  }

  private boolean isPadding(long position, long limit) {
    int byteCount = Math.toIntExact(limit - position);
    return Arrays.equals(peekBytes(position, byteCount, limit).array(), new byte[byteCount]);
  }

  private CorruptDataException suggestBackup(CorruptDataException failure, String backup) {
    return new CorruptDataException(
        "%s; keep that file, and put %s beside it as %s"
            .formatted(failure.getMessage(), backup, formatBackupName(startPosition)));
  }

  void verifyHeader() {
    if (headerFailure != null) {
      throw headerFailure;
    }
  }

  /** Returns the start positions of the segments in {@code directory}, in ascending order. */
  static List<Long> listStartPositions(Disk directory) {
    return directory.listFiles().stream()
        .filter(name -> name.matches("[0-7][0-9a-f]{15}\\.log"))
        .map(name -> Long.parseLong(name, 0, 16, 16))
        .toList();
  }

  long getStartPosition() {
    return startPosition;
  }

  long getEndPosition() {
    return endPosition;
  }

  /** Declares that every frame below {@code position} was synced. */
  void setSyncedEnd(long position) {
    if (toOffset(position) > fileSize || position < header.watermark()) {
      throw new CorruptDataException(
          this + " has " + fileSize + " bytes, but its synced data ends at " + toOffset(position));
    }
    endPosition = position;
  }

  /** Ends the segment at {@code position}, whether or not the file holds that much. */
  void forceEnd(long position) {
    endPosition = position;
  }

  /** Returns a position above the start and above every frame that the file may have held. */
  long getUpperBound() {
    return Math.max(Math.max(header.watermark(), startPosition + 1), getFileEnd());
  }

  private long getFileEnd() {
    return startPosition + fileSize - header.getSize();
  }

  /** Keeps the valid frames that follow the watermark, removes the rest and syncs the result. */
  void recoverTail() {
    verifyHeader();
    setSyncedEnd(header.watermark());
    long limit = getFileEnd();
    for (byte[] record; (record = tryRead(endPosition, limit)) != null; ) {
      // After a failed sync, Linux keeps pages that it will not write again unless they are
      // dirtied.
      writeFrame(endPosition, record);
      endPosition = RecordLog.getNextPosition(endPosition, record);
    }
    removeBytesAfterEnd();
  }

  byte[] read(long position) {
    byte[] record = tryRead(position, endPosition);
    if (record == null) {
      throw new CorruptDataException(this + " has no valid record at position " + position);
    }
    return record;
  }

  /**
   * Copies the record at {@code position} from the backup beside this file, and returns it. Its
   * checksum shows that it is this log's, and every other byte stays as it is.
   */
  synchronized byte[] repairRecord(long position, CorruptDataException failure) {
    String backupName = formatBackupName(startPosition);
    byte[] record;
    try (DiskFile backup = directory.openForReading(backupName)) {
      record = tryRead(backup, position, endPosition);
    } catch (CorruptDataException e) {
      record = null;
    }
    if (record == null) {
      throw suggestBackup(failure, "a backup that holds the record");
    }
    writeFrame(position, record);
    file.sync();
    LOG.info("Repaired the record at position {} of {} from {}", position, this, backupName);
    return record;
  }

  /** Throws if another process has written an older copy into the open file. */
  void requireNotOverwritten() {
    long watermark = storedWatermark;
    try {
      watermark = SegmentHeader.read(envelope, file, toString()).watermark();
    } catch (CorruptDataException e) {
      LOG.warn("The next append rewrites a damaged header: {}", e.getMessage());
    }
    if (watermark != storedWatermark || file.size() < toOffset(endPosition)) {
      throw new CorruptDataException(this + " was overwritten while it was open");
    }
  }

  /**
   * Writes the open file back under its name, if an older copy has that name now. The open file is
   * then the only copy of the later records. The older copy becomes the backup.
   */
  synchronized void restoreIfReplaced() {
    String name = formatName(startPosition);
    try (DiskFile named = directory.open(name)) {
      if (Arrays.equals(readHeaderBytes(named), readHeaderBytes(file))) {
        return;
      }
      AtomicFile.replaceFile(directory, name + BACKUP_SUFFIX, readContent(named));
    }
    AtomicFile.replaceFile(directory, name, readContent(file));
    DiskFile unlinked = file;
    file = directory.open(name);
    unlinked.close();
    LOG.warn("Restored {}, which was replaced or deleted while it was open", this);
  }

  private byte[] readHeaderBytes(DiskFile source) {
    ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(header.getSize(), source.size()));
    source.read(0, bytes);
    return bytes.array();
  }

  /** An unreadable page becomes zeros, which the frames' checksums then report. */
  private static byte[] readContent(DiskFile source) {
    byte[] content = new byte[Math.toIntExact(source.size())];
    for (int offset = 0; offset < content.length; offset += ZEROS.length) {
      try {
        source.read(
            offset,
            ByteBuffer.wrap(content, offset, Math.min(ZEROS.length, content.length - offset)));
      } catch (CorruptDataException e) {
        LOG.warn("Skipped a page: {}", e.getMessage());
      }
    }
    return content;
  }

  private void writeFrame(long position, byte[] record) {
    ByteBuffer frame = ByteBuffer.allocate(FRAME_HEADER_BYTES + record.length);
    encodeFrame(frame, position, record);
    file.write(toOffset(position), frame.flip());
  }

  void sync() {
    file.sync();
  }

  byte[] readRange(long position, int offset, int maxLength) {
    long start = position + FRAME_HEADER_BYTES + offset;
    byte[] bytes = new byte[(int) Math.max(0, Math.min(maxLength, endPosition - start))];
    file.read(toOffset(start), ByteBuffer.wrap(bytes));
    return bytes;
  }

  /**
   * Returns the position of a valid frame after the invalid one at {@code position}, or the end.
   */
  long findNextFrame(long position) {
    long limit = misplaced ? startPosition : Math.min(endPosition, getFileEnd());
    long next = position + Math.max(0, peekFrameLength(position, limit));
    if (next == endPosition || isValidFrame(next, limit)) {
      return next;
    }
    for (long start = position + 1; start < limit; start += SEARCH_WINDOW_BYTES) {
      ByteBuffer window = peekBytes(start, SEARCH_WINDOW_BYTES + Integer.BYTES - 1, limit);
      for (int offset = 0; offset + Integer.BYTES <= window.capacity(); offset++) {
        int length = window.getInt(offset);
        if (length >= FRAME_HEADER_BYTES
            && length <= MAX_SEARCHED_FRAME_BYTES
            && (start + offset + length == endPosition
                || peekFrameLength(start + offset + length, limit) > 0)
            && isValidFrame(start + offset, limit)) {
          return start + offset;
        }
      }
    }
    return endPosition;
  }

  /**
   * Returns the length stated at {@code position}, or 0 unless such a frame ends by {@code limit}.
   */
  private int peekFrameLength(long position, long limit) {
    ByteBuffer bytes = peekBytes(position, Integer.BYTES, limit);
    int length = bytes.capacity() < Integer.BYTES ? 0 : bytes.getInt(0);
    return length >= FRAME_HEADER_BYTES && length <= limit - position ? length : 0;
  }

  /** Returns up to {@code byteCount} bytes below {@code limit}, or none if they are unreadable. */
  private ByteBuffer peekBytes(long position, int byteCount, long limit) {
    ByteBuffer bytes = ByteBuffer.allocate(Backports.clamp(limit - position, 0, byteCount));
    try {
      file.read(toOffset(position), bytes);
      return bytes;
    } catch (CorruptDataException e) {
      return ByteBuffer.allocate(0);
    }
  }

  private boolean isValidFrame(long position, long limit) {
    try {
      return tryRead(position, limit) != null;
    } catch (CorruptDataException e) {
      return false;
    }
  }

  private byte @Nullable [] tryRead(long position, long limit) {
    return tryRead(file, position, limit);
  }

  private byte @Nullable [] tryRead(DiskFile source, long position, long limit) {
    if (limit - position < FRAME_HEADER_BYTES) {
      return null;
    }
    ByteBuffer prefix = ByteBuffer.allocate(FRAME_HEADER_BYTES);
    source.read(toOffset(position), prefix);
    int frameLength = prefix.getInt(0);
    if (frameLength < FRAME_HEADER_BYTES
        || frameLength
            > Math.min(limit - position, FRAME_HEADER_BYTES + RecordLog.MAX_RECORD_BYTES)) {
      return null;
    }
    byte[] record = new byte[frameLength - FRAME_HEADER_BYTES];
    source.read(toOffset(position) + FRAME_HEADER_BYTES, ByteBuffer.wrap(record));
    return prefix.getInt(Integer.BYTES) == computeChecksum(position, record) ? record : null;
  }

  /** Appends {@code records} with one sync. */
  void appendAndSync(List<byte[]> records, WriteBuffer writeBuffer, WritePolicy policy) {
    int byteCount = 0;
    for (byte[] record : records) {
      byteCount += FRAME_HEADER_BYTES + record.length;
    }
    policy.recordWrite(byteCount);
    long position = endPosition;
    ByteBuffer buffer = writeBuffer.borrowBuffer(byteCount);
    for (byte[] record : records) {
      encodeFrame(buffer, position + buffer.position(), record);
    }
    file.write(toOffset(position), buffer.flip());
    if (toOffset(position + byteCount) > fileSize) {
      fileSize = toOffset(position + byteCount);
      writePadding(policy.computePadding(toOffset(position)));
    }
    file.sync();
    endPosition = position + byteCount;
    if (policy.isWatermarkDue(endPosition - storedWatermark)) {
      writeWatermark();
    }
  }

  /**
   * Writes one page at a time. Linux would cache a single write in one large folio, all of which
   * each later append would mark as dirty.
   */
  private void writePadding(int byteCount) {
    for (long end = fileSize + byteCount; fileSize < end; ) {
      int length = (int) Math.min(end - fileSize, ZEROS.length - fileSize % ZEROS.length);
      file.write(fileSize, ByteBuffer.wrap(ZEROS, 0, length));
      fileSize += length;
    }
  }

  void truncateFrom(long position) {
    if (position < endPosition) {
      read(position); // Verifies that position is a frame boundary.
      endPosition = position;
      // The watermark must be durably lowered before the frames that it covers disappear.
      writeWatermark();
      file.sync();
    }
    removeBytesAfterEnd();
  }

  /** Syncs the removal, so that no stale frame can reappear after a later append. */
  void removeBytesAfterEnd() {
    fileSize = toOffset(endPosition);
    file.truncate(fileSize);
    file.sync();
    writeWatermark();
  }

  private void writeWatermark() {
    file.write(0, ByteBuffer.wrap(header.encode(envelope, endPosition)));
    storedWatermark = endPosition;
  }

  /** Deletes the file durably, so that a power loss cannot leave a gap between segments. */
  void delete() {
    close();
    directory.delete(formatName(startPosition));
    directory.syncDirectory();
  }

  void close() {
    file.close();
  }

  @Override
  public String toString() {
    return directory + "/" + formatName(startPosition);
  }

  private long toOffset(long position) {
    return header.getSize() + position - startPosition;
  }

  static String formatBackupName(long startPosition) {
    return formatName(startPosition) + BACKUP_SUFFIX;
  }

  private static String formatName(long startPosition) {
    return HexFormat.of().toHexDigits(startPosition) + ".log";
  }

  private void encodeFrame(ByteBuffer buffer, long position, byte[] record) {
    buffer.putInt(FRAME_HEADER_BYTES + record.length);
    buffer.putInt(computeChecksum(position, record)).put(record);
  }

  /** Covers the log and the position, so that a misdirected write or a stale extent is detected. */
  private int computeChecksum(long position, byte[] record) {
    CRC32C checksum = new CRC32C();
    ByteBuffer identity = ByteBuffer.allocate(2 * Long.BYTES);
    if (header.hasLogId()) {
      identity.putLong(header.logId());
    }
    checksum.update(identity.putLong(position).flip());
    checksum.update(record);
    return (int) checksum.getValue();
  }
}
