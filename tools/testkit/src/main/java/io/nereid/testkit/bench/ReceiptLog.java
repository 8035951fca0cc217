package io.nereid.testkit.bench;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * When one party verified each payment, in about 4 bytes a payment. A payer and its merchant may be
 * in different shards, so their logs are joined only at the end. Thread-safe.
 */
final class ReceiptLog {
  /** Latencies are rounded up to this. */
  private static final long RESOLUTION_NANOS = 100_000;

  /** Receives the entries in the order in which they were added. */
  interface Reader {
    void onEntry(int index, long offsetNanos, long latencyNanos);
  }

  private final ByteArrayOutputStream compressed = new ByteArrayOutputStream();
  private final DataOutputStream output =
      new DataOutputStream(new BufferedOutputStream(new DeflaterOutputStream(compressed)));
  private long lastIndex;
  private long lastOffsetMillis;
  private boolean closed;

  /** Ignores an entry that comes after {@link #encode}. */
  synchronized void add(long index, long offsetNanos, long latencyNanos) {
    if (closed) {
      return;
    }
    long offsetMillis = offsetNanos / 1_000_000;
    try {
      output.writeInt(Math.toIntExact(index - lastIndex));
      output.writeInt(Math.toIntExact(offsetMillis - lastOffsetMillis));
      output.writeInt(Math.toIntExact(Math.ceilDiv(Math.max(1, latencyNanos), RESOLUTION_NANOS)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    lastIndex = index;
    lastOffsetMillis = offsetMillis;
  }

  /** Ends the log, and returns it as Base64. */
  synchronized String encode() throws IOException {
    closed = true;
    output.close();
    return Base64.getEncoder().encodeToString(compressed.toByteArray());
  }

  static void read(String encoded, Reader reader) throws IOException {
    try (InputStream input =
        new BufferedInputStream(
            new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(encoded))))) {
      int index = 0;
      long offsetMillis = 0;
      for (byte[] bytes = new byte[3 * Integer.BYTES];
          input.readNBytes(bytes, 0, bytes.length) > 0; ) {
        ByteBuffer entry = ByteBuffer.wrap(bytes);
        index += entry.getInt();
        offsetMillis += entry.getInt();
        reader.onEntry(index, offsetMillis * 1_000_000, entry.getInt() * RESOLUTION_NANOS);
      }
    }
  }
}
