package io.nereid.watchtower.index;

import java.nio.ByteBuffer;

/**
 * A page of a {@link Run}, searched without copying. Records have the layout of {@link
 * RecordArray}.
 */
record IndexPage(ByteBuffer bytes, int recordCount) {
  /** Returns the number of records that are not above {@code key} and {@code sequence}. */
  int countUpTo(IndexKey key, long sequence) {
    int low = 0;
    int high = recordCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = compareKey(middle, key);
      if (order < 0 || (order == 0 && getWord(middle, 2) <= sequence)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns false if {@code index} is outside the page. */
  boolean hasKey(int index, IndexKey key) {
    return index >= 0 && index < recordCount && compareKey(index, key) == 0;
  }

  IndexEntry getEntry(int index) {
    return new IndexEntry(getWord(index, 2), getWord(index, 3), (int) getWord(index, 1));
  }

  private int compareKey(int index, IndexKey key) {
    return IndexKey.compareKeys(
        getWord(index, 0), (int) (getWord(index, 1) >> Integer.SIZE), key.high(), key.low());
  }

  private long getWord(int index, int wordIndex) {
    return bytes.getLong(index * RecordArray.RECORD_BYTES + wordIndex * Long.BYTES);
  }
}
