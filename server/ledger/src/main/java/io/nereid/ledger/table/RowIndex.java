package io.nereid.ledger.table;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Finds rows by the hashes of their keys, with extendible hashing. A hash's high bits select a
 * bucket, and its low bits the first slot of a linear probe. A slot holds a hash and a row number
 * plus 1, or 0 if it is free, so neither a probe nor a split reads unrelated rows.
 */
final class RowIndex {
  private static final int BUCKET_SLOTS = Page.BYTES / Long.BYTES;
  private static final int MAX_BUCKET_ROWS = BUCKET_SLOTS / 8 * 7;

  /** The page of the hashes that start with the same {@code depth} bits. */
  private static final class Bucket {
    final Page page;
    final int depth;
    int rowCount;

    Bucket(Page page, int depth) {
      this.page = page;
      this.depth = depth;
    }
  }

  private final PageStore store;

  /** By a hash's first {@link #depth} bits. A bucket of a lower depth has several entries. */
  private Bucket[] directory;

  private int depth;

  /** Starts with enough buckets for {@code rowCount} rows. */
  RowIndex(PageStore store, int rowCount) {
    this.store = store;
    depth = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount / MAX_BUCKET_ROWS);
    directory = new Bucket[1 << depth];
    Arrays.setAll(directory, _ -> new Bucket(store.createPage(), depth));
  }

  static long createEntry(int hash, int row) {
    return (long) hash << Integer.SIZE | (row + 1);
  }

  /** Returns the row that has {@code hash} and passes {@code hasKey}, or -1. */
  int findRow(int hash, IntPredicate hasKey) {
    Page page = directory[getPrefix(hash, depth)].page;
    for (int slot = hash; ; slot++) {
      long entry = store.getLong(page, getSlotOffset(slot));
      int row = (int) entry - 1;
      if (entry == 0 || (getHash(entry) == hash && hasKey.test(row))) {
        return row;
      }
    }
  }

  /** Sorts {@code entries} first, so that it loads each bucket once. */
  void addEntries(long[] entries) {
    Arrays.sort(entries);
    for (long entry : entries) {
      addEntry(entry);
    }
  }

  void addEntry(long entry) {
    int slot = getHash(entry);
    Bucket bucket = directory[getPrefix(slot, depth)];
    while (store.getLong(bucket.page, getSlotOffset(slot)) != 0) {
      slot++;
    }
    store.putLong(bucket.page, getSlotOffset(slot), entry);
    if (++bucket.rowCount > MAX_BUCKET_ROWS) {
      splitBucket(bucket, getPrefix(getHash(entry), bucket.depth));
    }
  }

  private void splitBucket(Bucket bucket, int prefix) {
    long[] entries = new long[BUCKET_SLOTS];
    Arrays.setAll(entries, slot -> store.getLong(bucket.page, getSlotOffset(slot)));
    store.freePage(bucket.page);
    if (bucket.depth == depth) {
      Bucket[] prior = directory;
      directory = new Bucket[1 << ++depth];
      Arrays.setAll(directory, index -> prior[index / 2]);
    }
    int width = 1 << (depth - bucket.depth - 1);
    for (int half = 2 * prefix; half < 2 * prefix + 2; half++) {
      Bucket replacement = new Bucket(store.createPage(), bucket.depth + 1);
      Arrays.fill(directory, half * width, (half + 1) * width, replacement);
    }
    Arrays.stream(entries).filter(entry -> entry != 0).forEach(this::addEntry);
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  private static int getPrefix(int hash, int bitCount) {
    return (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - bitCount));
  }

  private static int getSlotOffset(int slot) {
    return (slot & (BUCKET_SLOTS - 1)) * Long.BYTES;
  }
}
