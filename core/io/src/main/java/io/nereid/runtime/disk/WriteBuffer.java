package io.nereid.runtime.disk;

import java.nio.ByteBuffer;

/**
 * The buffer in which a log assembles each write. It is reused and direct, because a new heap
 * buffer would be zeroed first and copied again by the JDK. Not thread-safe.
 */
final class WriteBuffer {
  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private ByteBuffer retained = ByteBuffer.allocate(0);

  /** Returns an empty buffer of at least {@code byteCount} bytes, valid until the next call. */
  ByteBuffer borrowBuffer(int byteCount) {
    if (byteCount > MAX_RETAINED_BYTES) {
      return ByteBuffer.allocate(byteCount);
    }
    if (byteCount > retained.capacity()) {
      retained = ByteBuffer.allocateDirect(Math.min(2 * byteCount, MAX_RETAINED_BYTES));
    }
    return retained.clear();
  }
}
