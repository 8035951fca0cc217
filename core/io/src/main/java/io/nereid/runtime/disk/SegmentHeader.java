package io.nereid.runtime.disk;

import java.nio.ByteBuffer;

/**
 * The start of a {@link LogSegment}, in an {@link Envelope}. It lies within one sector, which a
 * disk writes atomically. A later format version must keep the size and the checksum's offset, or
 * this release would take it for corruption.
 *
 * @param watermark a position below which every frame was synced
 * @param logId the random id that the segments of one log share; format version 1 has none
 */
record SegmentHeader(int version, long startPosition, long watermark, long logId) {
  private static final int MAGIC = 0x4e524c47; // "NRLG"

  static Envelope createEnvelope(FileIdentity identity) {
    return new Envelope(MAGIC, identity);
  }

  static SegmentHeader createEmpty(long startPosition, long logId) {
    return new SegmentHeader(Envelope.VERSION, startPosition, startPosition, logId);
  }

  static SegmentHeader read(Envelope envelope, DiskFile file, String path) {
    int version = Envelope.peekVersion(file);
    int byteCount = Envelope.getOverheadBytes(version) + getContentBytes(version);
    ByteBuffer content = ByteBuffer.wrap(envelope.read(file, byteCount, path));
    return new SegmentHeader(
        version,
        content.getLong(),
        content.getLong(),
        content.hasRemaining() ? content.getLong() : 0);
  }

  boolean hasLogId() {
    return version != Envelope.FIRST_VERSION;
  }

  int getSize() {
    return Envelope.getOverheadBytes(version) + getContentBytes(version);
  }

  byte[] encode(Envelope envelope, long newWatermark) {
    ByteBuffer content = ByteBuffer.allocate(getContentBytes(version));
    content.putLong(startPosition).putLong(newWatermark);
    return envelope.wrap(version, (hasLogId() ? content.putLong(logId) : content).array());
  }

  private static int getContentBytes(int version) {
    return (version == Envelope.FIRST_VERSION ? 2 : 3) * Long.BYTES;
  }
}
