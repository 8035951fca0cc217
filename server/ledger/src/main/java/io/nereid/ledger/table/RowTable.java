package io.nereid.ledger.table;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A hash table of fixed-width rows of {@code long}s, for the records that number in the tens of
 * millions. A row is its key, then its value. Rows are never removed, and a snapshot copies none.
 * One thread owns it.
 */
public final class RowTable {
  /** The unit of the snapshot's file. */
  public static final int PAGE_ROWS = 1_024;

  /** So a load sorts the index's entries in an array of a sixteenth of the cache's size. */
  private static final int CACHE_BYTES_PER_SORTED_ROW = 16 * Long.BYTES;

  /** The rows in insertion order. Any thread may read it until its release. */
  public static final class Snapshot {
    private final int rowCount;
    private final int pageWords;
    private final PagedBuffer rows;

    private Snapshot(int rowCount, int pageWords, PagedBuffer rows) {
      this.rowCount = rowCount;
      this.pageWords = pageWords;
      this.rows = rows;
    }

    /** Takes the results of {@link #readPages} from {@code pageReader}. */
    public static Snapshot loadPages(
        PageStore store, int rowCount, int pageWords, Supplier<byte[]> pageReader) {
      PagedBuffer rows = new PagedBuffer(store);
      for (long index = 0; index < Math.ceilDiv(rowCount, PAGE_ROWS); index++) {
        rows.writeBytes(index * pageWords * Long.BYTES, pageReader.get());
      }
      return new Snapshot(rowCount, pageWords, rows);
    }

    static Snapshot createEmpty(PageStore store) {
      return new Snapshot(0, 0, new PagedBuffer(store));
    }

    public int getRowCount() {
      return rowCount;
    }

    /** Returns the words of {@link #PAGE_ROWS} rows, or 0 for an empty table. */
    public int getPageWords() {
      return pageWords;
    }

    /** Returns {@link #PAGE_ROWS} rows at a time, big-endian, with zeros after the last row. */
    public Stream<byte[]> readPages() {
      int pageBytes = pageWords * Long.BYTES;
      return IntStream.range(0, Math.ceilDiv(rowCount, PAGE_ROWS))
          .mapToObj(index -> rows.readUncachedBytes((long) index * pageBytes, pageBytes));
    }

    void releasePages() {
      rows.releasePages();
    }
  }

  private final int keyWords;
  private final int rowWords;
  private final PagedBuffer rows;
  private final RowIndex index;

  /** Keeps users from choosing keys that collide. It affects no result and no snapshot. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  private int rowCount;

  RowTable(PageStore store, int keyWords, int valueWords, Snapshot snapshot) {
    this.keyWords = keyWords;
    this.rowWords = keyWords + valueWords;
    this.rows = snapshot.rows.copyBuffer();
    this.rowCount = snapshot.rowCount;
    this.index = new RowIndex(store, rowCount);
    indexRows(store.getCapacityBytes() / CACHE_BYTES_PER_SORTED_ROW);
  }

  Snapshot takeSnapshot() {
    return new Snapshot(rowCount, rowCount == 0 ? 0 : PAGE_ROWS * rowWords, rows.copyBuffer());
  }

  public int size() {
    return rowCount;
  }

  /** Returns the number of the row whose key starts {@code words}, or -1. */
  public int findRow(long... words) {
    return index.findRow(hashKey(words), row -> hasKey(row, words));
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getKeyWord(int row, int wordIndex) {
    return rows.getLong(getOffset(row, wordIndex));
  }

  public long getValue(int row, int valueIndex) {
    return rows.getLong(getOffset(row, keyWords + valueIndex));
  }

  /** Inserts the row {@code words}, or replaces the row that has its key. Returns its number. */
  public int putRow(long... words) {
    int row = findRow(words);
    if (row < 0) {
      row = rowCount;
      rowCount = Math.incrementExact(rowCount);
      index.addEntry(RowIndex.createEntry(hashKey(words), row));
    }
    for (int wordIndex = 0; wordIndex < rowWords; wordIndex++) {
      rows.putLong(getOffset(row, wordIndex), words[wordIndex]);
    }
    return row;
  }

  private void indexRows(long maxBatchRows) {
    long[] key = new long[keyWords];
    for (int row = 0; row < rowCount; ) {
      long[] entries = new long[(int) Math.min(rowCount - row, maxBatchRows)];
      for (int entryIndex = 0; entryIndex < entries.length; entryIndex++, row++) {
        for (int wordIndex = 0; wordIndex < keyWords; wordIndex++) {
          key[wordIndex] = getKeyWord(row, wordIndex);
        }
        entries[entryIndex] = RowIndex.createEntry(hashKey(key), row);
      }
      index.addEntries(entries);
    }
  }

  private boolean hasKey(int row, long[] words) {
    for (int wordIndex = 0; wordIndex < keyWords; wordIndex++) {
      if (getKeyWord(row, wordIndex) != words[wordIndex]) {
        return false;
      }
    }
    return true;
  }

  private int hashKey(long[] words) {
    long hash = seed;
    for (int wordIndex = 0; wordIndex < keyWords; wordIndex++) {
      long mixed = hash ^ words[wordIndex];
      hash = (mixed * 0x9e3779b97f4a7c15L) ^ Math.unsignedMultiplyHigh(mixed, 0x9e3779b97f4a7c15L);
    }
    return Long.hashCode(hash);
  }

  private long getOffset(int row, int wordIndex) {
    return ((long) row * rowWords + wordIndex) * Long.BYTES;
  }
}
