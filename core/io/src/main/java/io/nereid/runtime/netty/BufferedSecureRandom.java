package io.nereid.runtime.netty;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/** Amortizes the lock and the system call of {@link SecureRandom}. Owned by the event loop. */
final class BufferedSecureRandom implements RandomGenerator {
  private final SecureRandom source = new SecureRandom();
  private final ByteBuffer buffer = ByteBuffer.allocate(1024).position(1024);

  @Override
  public long nextLong() {
    if (!buffer.hasRemaining()) {
      source.nextBytes(buffer.array());
      buffer.clear();
    }
    long value = buffer.getLong();
    // The value may become a private key, which must not outlive its use in this buffer.
    buffer.putLong(buffer.position() - Long.BYTES, 0);
    return value;
  }
}
