package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.watchtower.archive.Varints;

/** Sorted index records, each as its differences from the previous one. */
final class RecordDeltas {
  private static final IndexKey LOWEST_KEY = new IndexKey(Long.MIN_VALUE, Integer.MIN_VALUE);

  private long keyHigh;
  private int keyLow;
  private long sequence;
  private long location;

  /** Starts a new series, which is decoded without the earlier records. */
  void reset() {
    keyHigh = 0;
    keyLow = 0;
    sequence = 0;
    location = 0;
  }

  void writeRecord(Encoder out, RecordArray records, int index) {
    boolean isNewKey = records.getKeyHigh(index) != keyHigh || records.getKeyLow(index) != keyLow;
    Varints.writeVarint(out, isNewKey ? ~records.getOffset(index) : records.getOffset(index));
    if (isNewKey) {
      Varints.writeVarint(out, records.getKeyHigh(index) - keyHigh);
      keyHigh = records.getKeyHigh(index);
      keyLow = records.getKeyLow(index);
      sequence = 0;
      out.writeInt(keyLow);
    }
    Varints.writeVarint(out, records.getSequence(index) - sequence);
    Varints.writeVarint(out, records.getLocation(index) - location);
    sequence = records.getSequence(index);
    location = records.getLocation(index);
  }

  /** Adds the series that fills {@code in} to {@code records}. */
  static void decode(Decoder in, RecordArray records) {
    decodeAround(in, records, LOWEST_KEY, Long.MIN_VALUE, Integer.MAX_VALUE);
  }

  /**
   * Adds the last record of the series that is not above the given one, if any, and up to {@code
   * aboveCount} after it.
   */
  static void decodeAround(
      Decoder in, RecordArray records, IndexKey key, long floorSequence, int aboveCount) {
    int initialSize = records.size();
    long keyHigh = 0;
    int keyLow = 0;
    long sequence = 0;
    long location = 0;
    for (int remaining = aboveCount; remaining > 0 && in.remaining() > 0; ) {
      int offset = (int) Varints.readVarint(in);
      if (offset < 0) {
        offset = ~offset;
        keyHigh += Varints.readVarint(in);
        keyLow = in.readInt();
        sequence = 0;
      }
      sequence += Varints.readVarint(in);
      location += Varints.readVarint(in);
      int order = IndexKey.compareKeys(keyHigh, keyLow, key.high(), key.low());
      if (order > 0 || (order == 0 && sequence > floorSequence)) {
        remaining--;
      } else {
        records.truncate(initialSize);
      }
      records.add(keyHigh, keyLow, sequence, location, offset);
    }
  }

  /** Compares the first record of a series with the given one. */
  static int compareFirst(Decoder in, IndexKey key, long sequence) {
    boolean hasKey = Varints.readVarint(in) < 0;
    long high = hasKey ? Varints.readVarint(in) : 0;
    int order = IndexKey.compareKeys(high, hasKey ? in.readInt() : 0, key.high(), key.low());
    return order != 0 ? order : Long.compare(Varints.readVarint(in), sequence);
  }
}
