package io.nereid.runtime.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The stored form of a small value: magic number, format version, content, CRC32C of all three. */
record Envelope(int magic, int version) {
  static final int OVERHEAD_BYTES = 3 * Integer.BYTES;

  byte[] wrap(byte[] content) {
    ByteBuffer buffer = ByteBuffer.allocate(OVERHEAD_BYTES + content.length);
    buffer.putInt(magic).putInt(version).put(content);
    return buffer.putInt(computeChecksum(buffer.array())).array();
  }

  /** Verifies the first {@code byteCount} bytes of {@code file} and returns their content. */
  byte[] read(DiskFile file, long byteCount, String path) {
    long size = file.size();
    if (byteCount < OVERHEAD_BYTES || byteCount > Math.min(size, Integer.MAX_VALUE - 8)) {
      throw new CorruptDataException(path + " has an invalid size of " + size + " bytes");
    }
    ByteBuffer buffer = ByteBuffer.allocate((int) byteCount);
    file.read(0, buffer);
    int checksumOffset = buffer.capacity() - Integer.BYTES;
    if (buffer.getInt(0) != magic
        || buffer.getInt(checksumOffset) != computeChecksum(buffer.array())) {
      throw new CorruptDataException(path + " has an invalid magic number or checksum");
    }
    int storedVersion = buffer.getInt(Integer.BYTES);
    if (storedVersion != version) {
      // Not corruption: an owner must not discard data that another release wrote.
      throw new IllegalStateException(
          path + " has format version " + storedVersion + ", expected " + version);
    }
    return Arrays.copyOfRange(buffer.array(), 2 * Integer.BYTES, checksumOffset);
  }

  private static int computeChecksum(byte[] envelope) {
    CRC32C checksum = new CRC32C();
    checksum.update(envelope, 0, envelope.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
