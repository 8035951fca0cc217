package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of an {@link ArchivedRun}'s pages and tables. Each ends with a CRC32C that covers
 * the run's id and its own number.
 */
final class ArchivedPages {
  private ArchivedPages() {}

  static byte[] encodePage(RecordArray records) {
    Encoder out = new Encoder();
    RecordDeltas deltas = new RecordDeltas();
    for (int index = 0; index < records.size(); index++) {
      deltas.writeRecord(out, records, index);
    }
    return out.toByteArray();
  }

  static RecordArray decodePage(ByteBuffer bytes) {
    Decoder in = new Decoder(bytes.array(), bytes.arrayOffset(), bytes.limit());
    RecordArray records = new RecordArray(ArchivedRun.PAGE_RECORDS);
    RecordDeltas.decode(in, records);
    return records;
  }

  static byte[] appendChecksum(long runId, long number, byte[] content) {
    return ByteBuffer.allocate(content.length + Integer.BYTES)
        .put(content)
        .putInt(LocalRun.computeChecksum(runId, number, ByteBuffer.wrap(content)))
        .array();
  }

  /** Returns the content of {@code stored}, or null if it fails its checksum. */
  static @Nullable ByteBuffer removeChecksum(long runId, long number, byte[] stored) {
    int length = stored.length - Integer.BYTES;
    return ByteBuffer.wrap(stored).getInt(length)
            == LocalRun.computeChecksum(runId, number, ByteBuffer.wrap(stored, 0, length))
        ? ByteBuffer.wrap(stored, 0, length)
        : null;
  }
}
