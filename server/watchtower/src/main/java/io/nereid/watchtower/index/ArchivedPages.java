package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.watchtower.archive.Varints;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of an {@link ArchivedRun}'s pages and tables. Each ends with a CRC32C that covers
 * the run's id and its own number.
 */
final class ArchivedPages {
  private ArchivedPages() {}

  /** Stores each record as its differences from the previous one. */
  static byte[] encodePage(RecordArray records) {
    Encoder out = new Encoder();
    IndexKey lastKey = new IndexKey(0, 0);
    IndexEntry last = new IndexEntry(0, 0, 0);
    for (int index = 0; index < records.size(); index++) {
      IndexKey key = records.getKey(index);
      IndexEntry entry = records.getEntry(index);
      boolean isNewKey = !key.equals(lastKey);
      Varints.writeVarint(out, isNewKey ? ~entry.offset() : entry.offset());
      if (isNewKey) {
        Varints.writeVarint(out, key.high() - lastKey.high());
        out.writeInt(key.low());
      }
      Varints.writeVarint(out, entry.sequence() - (isNewKey ? 0 : last.sequence()));
      Varints.writeVarint(out, entry.location() - last.location());
      lastKey = key;
      last = entry;
    }
    return out.toByteArray();
  }

  static RecordArray decodePage(ByteBuffer bytes) {
    Decoder in = new Decoder(bytes.array(), bytes.arrayOffset(), bytes.limit());
    RecordArray records = new RecordArray(ArchivedRun.PAGE_RECORDS);
    IndexKey key = new IndexKey(0, 0);
    long sequence = 0;
    long location = 0;
    while (in.remaining() > 0) {
      int offset = (int) Varints.readVarint(in);
      if (offset < 0) {
        offset = ~offset;
        key = new IndexKey(key.high() + Varints.readVarint(in), in.readInt());
        sequence = 0;
      }
      sequence += Varints.readVarint(in);
      location += Varints.readVarint(in);
      records.add(key, sequence, location, offset);
    }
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
