package io.nereid.watchtower.index;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A growable array of index records, four words each: the key's high word, the key's low word with
 * the offset, the sequence, and the location. Not thread-safe.
 */
public final class RecordArray {
  static final int RECORD_WORDS = 4;
  static final int RECORD_BYTES = RECORD_WORDS * Long.BYTES;

  private long[] words;
  private int size;

  public RecordArray(int initialCapacity) {
    words = new long[Math.max(1, initialCapacity) * RECORD_WORDS];
  }

  public void add(IndexKey key, long sequence, long location, int offset) {
    add(key.high(), key.low(), sequence, location, offset);
  }

  void add(long keyHigh, int keyLow, long sequence, long location, int offset) {
    int start = reserveRecord();
    words[start] = keyHigh;
    words[start + 1] = (long) keyLow << Integer.SIZE | offset;
    words[start + 2] = sequence;
    words[start + 3] = location;
  }

  void addFrom(RecordArray source, int index) {
    int start = reserveRecord();
    System.arraycopy(source.words, index * RECORD_WORDS, words, start, RECORD_WORDS);
  }

  int size() {
    return size;
  }

  long getKeyHigh(int index) {
    return words[index * RECORD_WORDS];
  }

  int getKeyLow(int index) {
    return (int) (words[index * RECORD_WORDS + 1] >> Integer.SIZE);
  }

  IndexKey getKey(int index) {
    return new IndexKey(getKeyHigh(index), getKeyLow(index));
  }

  long getSequence(int index) {
    return words[index * RECORD_WORDS + 2];
  }

  long getLocation(int index) {
    return words[index * RECORD_WORDS + 3];
  }

  int getOffset(int index) {
    return (int) words[index * RECORD_WORDS + 1];
  }

  IndexEntry getEntry(int index) {
    return new IndexEntry(getSequence(index), getLocation(index), getOffset(index));
  }

  /** Returns false if {@code index} is outside the array. */
  boolean hasKey(int index, IndexKey key) {
    return index >= 0
        && index < size
        && getKeyHigh(index) == key.high()
        && getKeyLow(index) == key.low();
  }

  /** Returns how many of the records, which must be sorted, are not above the given one. */
  int countUpTo(IndexKey key, long sequence) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareRecord(middle, key.high(), key.low(), sequence) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Orders records by key, then by sequence. */
  int compareRecord(int index, long keyHigh, int keyLow, long sequence) {
    int order = IndexKey.compareKeys(getKeyHigh(index), getKeyLow(index), keyHigh, keyLow);
    return order != 0 ? order : Long.compare(getSequence(index), sequence);
  }

  int compareRecord(int index, RecordArray other, int otherIndex) {
    return compareRecord(
        index,
        other.getKeyHigh(otherIndex),
        other.getKeyLow(otherIndex),
        other.getSequence(otherIndex));
  }

  /** Writes the records at the position of {@code buffer}, which stays unchanged. */
  void writeTo(ByteBuffer buffer) {
    buffer.asLongBuffer().put(words, 0, size * RECORD_WORDS);
  }

  static RecordArray readFrom(ByteBuffer buffer, int recordCount) {
    RecordArray records = new RecordArray(recordCount);
    buffer.asLongBuffer().get(records.words, 0, recordCount * RECORD_WORDS);
    records.size = recordCount;
    return records;
  }

  void truncate(int newSize) {
    size = newSize;
  }

  void clear() {
    size = 0;
  }

  private int reserveRecord() {
    if (size * RECORD_WORDS == words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    return RECORD_WORDS * size++;
  }
}
