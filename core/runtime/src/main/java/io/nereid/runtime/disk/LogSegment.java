package io.nereid.runtime.disk;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link RecordLog}. One thread at a time writes; any thread reads.
 *
 * <pre>
 * file   = header, frames, zero padding
 * header = magic, version, start position, watermark, CRC32C
 * frame  = frame length, CRC32C of (position, record), record
 * </pre>
 *
 * <p>The watermark is a position below which every frame was synced. It is written after each sync
 * and is never ahead of the durable data, so an invalid frame below it is corruption, and one above
 * it is a torn tail. The header lies within one sector, which a disk writes atomically.
 */
final class LogSegment {
  static final int FRAME_HEADER_BYTES = 2 * Integer.BYTES;

  private static final Envelope HEADER = new Envelope(0x4e524c47, 1); // "NRLG"
  private static final int HEADER_BYTES = Envelope.OVERHEAD_BYTES + 2 * Long.BYTES;
  private static final int MIN_PADDING_BYTES = 4 << 10;
  private static final int MAX_PADDING_BYTES = 256 << 10;
  private static final int MAX_PADDED_WRITE_BYTES = 64 << 10;

  private static final byte[] ZEROS = new byte[MAX_PADDING_BYTES];

  private final Disk directory;
  private final DiskFile file;
  private final long startPosition;
  private volatile long endPosition;
  private long fileSize;

  /** Opens an existing segment, with its end at the watermark. */
  LogSegment(Disk directory, long startPosition) {
    this.directory = directory;
    this.startPosition = startPosition;
    this.file = directory.open(formatName(startPosition));
    try {
      ByteBuffer header = ByteBuffer.wrap(HEADER.read(file, HEADER_BYTES, toString()));
      long storedStart = header.getLong();
      if (storedStart != startPosition) {
        throw new CorruptDataException(this + " has the header of segment " + storedStart);
      }
      fileSize = file.size();
      setSyncedEnd(header.getLong());
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  static LogSegment create(Disk directory, long startPosition) {
    AtomicFile.replaceFile(
        directory, formatName(startPosition), encodeHeader(startPosition, startPosition));
    return new LogSegment(directory, startPosition);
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
    if (toOffset(position) > fileSize || position < endPosition) {
      throw new CorruptDataException(
          this + " has " + fileSize + " bytes, but its synced data ends at " + toOffset(position));
    }
    endPosition = position;
  }

  /** Keeps the valid frames that follow the watermark, removes the rest and syncs the result. */
  void recoverTail() {
    long limit = startPosition + fileSize - HEADER_BYTES;
    for (byte[] record; (record = tryRead(endPosition, limit)) != null; ) {
      // After a failed sync, Linux keeps pages that it will not write again unless they are
      // dirtied.
      ByteBuffer frame = ByteBuffer.allocate(FRAME_HEADER_BYTES + record.length);
      encodeFrame(frame, endPosition, record);
      file.write(toOffset(endPosition), frame.flip());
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

  byte[] readRange(long position, int offset, int length) {
    long start = position + FRAME_HEADER_BYTES + offset;
    if (start + length > endPosition) {
      throw new CorruptDataException(this + " ends before position " + (start + length));
    }
    byte[] bytes = new byte[length];
    file.read(toOffset(start), ByteBuffer.wrap(bytes));
    return bytes;
  }

  private byte @Nullable [] tryRead(long position, long limit) {
    if (limit - position < FRAME_HEADER_BYTES) {
      return null;
    }
    ByteBuffer header = ByteBuffer.allocate(FRAME_HEADER_BYTES);
    file.read(toOffset(position), header);
    int frameLength = header.getInt(0);
    if (frameLength < FRAME_HEADER_BYTES || frameLength > limit - position) {
      return null;
    }
    byte[] record = new byte[frameLength - FRAME_HEADER_BYTES];
    file.read(toOffset(position) + FRAME_HEADER_BYTES, ByteBuffer.wrap(record));
    return header.getInt(Integer.BYTES) == computeChecksum(position, record) ? record : null;
  }

  /** Appends {@code records} with one write and one sync. */
  void appendAndSync(List<byte[]> records, WriteBuffer writeBuffer) {
    int byteCount = 0;
    for (byte[] record : records) {
      byteCount += FRAME_HEADER_BYTES + record.length;
    }
    long position = endPosition;
    long offset = toOffset(position);
    int paddingBytes = computePadding(offset, byteCount);
    ByteBuffer buffer = writeBuffer.borrowBuffer(byteCount + paddingBytes);
    for (byte[] record : records) {
      encodeFrame(buffer, position + buffer.position(), record);
    }
    file.write(offset, buffer.put(ZEROS, 0, paddingBytes).flip());
    fileSize = Math.max(fileSize, offset + byteCount + paddingBytes);
    file.sync();
    endPosition = position + byteCount;
    writeWatermark();
  }

  /**
   * Returns how many zeros follow a small write that grows the file, so that later syncs need no
   * file system journal commit. The padding grows with the file, which keeps an idle log small.
   */
  private int computePadding(long offset, int byteCount) {
    if (offset + byteCount <= fileSize || byteCount > MAX_PADDED_WRITE_BYTES) {
      return 0;
    }
    return Math.clamp(offset, MIN_PADDING_BYTES, MAX_PADDING_BYTES);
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
    file.write(0, ByteBuffer.wrap(encodeHeader(startPosition, endPosition)));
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
    return HEADER_BYTES + position - startPosition;
  }

  private static String formatName(long startPosition) {
    return HexFormat.of().toHexDigits(startPosition) + ".log";
  }

  private static byte[] encodeHeader(long startPosition, long watermark) {
    return HEADER.wrap(
        ByteBuffer.allocate(2 * Long.BYTES).putLong(startPosition).putLong(watermark).array());
  }

  private static void encodeFrame(ByteBuffer buffer, long position, byte[] record) {
    buffer.putInt(FRAME_HEADER_BYTES + record.length);
    buffer.putInt(computeChecksum(position, record)).put(record);
  }

  /** Covers the position, so that a misdirected write is detected. */
  private static int computeChecksum(long position, byte[] record) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(position).array());
    checksum.update(record);
    return (int) checksum.getValue();
  }
}
