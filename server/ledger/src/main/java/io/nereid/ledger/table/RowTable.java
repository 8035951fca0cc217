package io.nereid.ledger.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A hash table of fixed-width rows of {@code long}s, for the records that number in the tens of
 * millions. A row is its key, then its value. Rows are never removed, and pages are copied on
 * write, so a snapshot copies no row. One thread owns it.
 */
public final class RowTable {
  public static final int PAGE_ROWS = 1_024;

  /** The index grows one shard at a time, so that no insertion rehashes every row. */
  private static final int SHARD_BITS = 8;

  private static final int MIN_SHARD_SLOTS = 4;

  /** The rows in insertion order, {@link #PAGE_ROWS} in each page. Nobody modifies the pages. */
  public record Snapshot(int rowCount, List<long[]> pages) {
    static final Snapshot EMPTY = new Snapshot(0, List.of());
  }

  private final int keyWords;
  private final int rowWords;
  private final List<long[]> pages;
  private final BitSet sharedPages = new BitSet();

  /** Open addressing. A slot holds a row number plus 1, or 0 if it is free. */
  private final int[][] shards = new int[1 << SHARD_BITS][];

  private final int[] shardSizes = new int[shards.length];

  /** Keeps users from choosing keys that collide. It affects no result and no snapshot. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  private int rowCount;

  RowTable(int keyWords, int valueWords, Snapshot snapshot) {
    this.keyWords = keyWords;
    this.rowWords = keyWords + valueWords;
    this.pages = new ArrayList<>(snapshot.pages);
    sharedPages.set(0, pages.size());
    int slotCount = (snapshot.rowCount >> SHARD_BITS) * 3 / 2;
    Arrays.setAll(shards, _ -> new int[Math.max(MIN_SHARD_SLOTS, slotCount)]);
    while (rowCount < snapshot.rowCount) {
      indexRow(rowCount++);
    }
  }

  Snapshot takeSnapshot() {
    sharedPages.set(0, pages.size());
    return new Snapshot(rowCount, List.copyOf(pages));
  }

  public int size() {
    return rowCount;
  }

  /** Returns the number of the row whose key starts {@code words}, or -1. */
  public int findRow(long... words) {
    long hash = hashKey(words, 0);
    int[] slots = shards[getShard(hash)];
    for (int slot = getFirstSlot(slots, hash); slots[slot] != 0; slot = getNextSlot(slots, slot)) {
      int row = slots[slot] - 1;
      int offset = getOffset(row);
      if (Arrays.equals(getPage(row), offset, offset + keyWords, words, 0, keyWords)) {
        return row;
      }
    }
    return -1;
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getKeyWord(int row, int wordIndex) {
    return getPage(row)[getOffset(row) + wordIndex];
  }

  public long getValue(int row, int valueIndex) {
    return getPage(row)[getOffset(row) + keyWords + valueIndex];
  }

  /** Inserts the row {@code words}, or replaces the row that has its key. Returns its number. */
  public int putRow(long... words) {
    int existing = findRow(words);
    int row = existing >= 0 ? existing : rowCount++;
    int pageIndex = row / PAGE_ROWS;
    if (pageIndex == pages.size()) {
      pages.add(new long[PAGE_ROWS * rowWords]);
    } else if (sharedPages.get(pageIndex)) {
      pages.set(pageIndex, pages.get(pageIndex).clone());
      sharedPages.clear(pageIndex);
    }
    System.arraycopy(words, 0, getPage(row), getOffset(row), rowWords);
    if (existing < 0) {
      indexRow(row);
    }
    return row;
  }

  private void indexRow(int row) {
    long hash = hashRow(row);
    int shard = getShard(hash);
    if (++shardSizes[shard] > shards[shard].length / 4 * 3) {
      int[] larger = new int[shards[shard].length / 3 * 4 + MIN_SHARD_SLOTS];
      for (int entry : shards[shard]) {
        if (entry != 0) {
          fillSlot(larger, hashRow(entry - 1), entry);
        }
      }
      shards[shard] = larger;
    }
    fillSlot(shards[shard], hash, row + 1);
  }

  private static void fillSlot(int[] slots, long hash, int entry) {
    int slot = getFirstSlot(slots, hash);
    while (slots[slot] != 0) {
      slot = getNextSlot(slots, slot);
    }
    slots[slot] = entry;
  }

  private static int getFirstSlot(int[] slots, long hash) {
    return (int) (((hash & 0xffffffffL) * slots.length) >>> Integer.SIZE);
  }

  private static int getNextSlot(int[] slots, int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }

  private long hashRow(int row) {
    return hashKey(getPage(row), getOffset(row));
  }

  private long hashKey(long[] words, int offset) {
    long hash = seed;
    for (int index = 0; index < keyWords; index++) {
      long mixed = hash ^ words[offset + index];
      hash = (mixed * 0x9e3779b97f4a7c15L) ^ Math.unsignedMultiplyHigh(mixed, 0x9e3779b97f4a7c15L);
    }
    return hash;
  }

  private static int getShard(long hash) {
    return (int) (hash >>> (Long.SIZE - SHARD_BITS));
  }

  private long[] getPage(int row) {
    return pages.get(row / PAGE_ROWS);
  }

  private int getOffset(int row) {
    return row % PAGE_ROWS * rowWords;
  }
}
