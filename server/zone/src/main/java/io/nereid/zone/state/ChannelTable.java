package io.nereid.zone.state;

import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A zone's channels as fixed-size rows in flat pages, in the order in which they opened. The pages
 * hold no references for the collector to trace, and never move once they are old.
 */
final class ChannelTable {
  static final int ROWS_PER_PAGE = 1_024;
  private static final int CACHE_LINE_BYTES = 64;

  private final List<byte[]> pages = new ArrayList<>();
  private final List<PageSnapshot> openSnapshots = new ArrayList<>();
  private final Encoder rowBuffer = new Encoder(Channel.ROW_BYTES);

  /** Payers choose the keys, so the slot function has a secret. It affects no output. */
  private final long slotSeed;

  /**
   * Open addressing with linear probing. A slot holds the key's hash code above its row index plus
   * 1, or 0 if it is free. So neither a collision nor a resize reads a row.
   */
  private long[] slots;

  private int rowCount;
  private final ChannelDigest digest = new ChannelDigest(this::copyRows);

  /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  /** Adopts {@code initialPages}, which hold {@code rowCount} rows. */
  ChannelTable(long slotSeed, List<byte[]> initialPages, int rowCount) {
    this.slotSeed = slotSeed;
    this.rowCount = rowCount;
    pages.addAll(initialPages);
    slots = new long[Math.max(ROWS_PER_PAGE, Integer.highestOneBit(rowCount) * 4)];
    for (int row = 0; row < rowCount; row++) {
      digest.addRow(row, pages.get(row / ROWS_PER_PAGE));
      insertSlot(createSlot(Hash.read(openRow(row)), row));
    }
  }

  int size() {
    return rowCount;
  }

  Hash getDigest(ExecutionRules rules) {
    return digest.toHash(rules);
  }

  /** See {@link ChannelDigest#getChecksum}. */
  long getChecksum() {
    return digest.getChecksum();
  }

  /** See {@link ChannelDigest#takeWork}. */
  @Nullable Runnable takeDigestWork(int minRowCount) {
    return digest.takeWork(minRowCount);
  }

  /** Returns the bytes of {@code rows}, one after another. */
  byte[] copyRows(int[] rows) {
    byte[] copies = new byte[rows.length * Channel.ROW_BYTES];
    for (int i = 0; i < rows.length; i++) {
      System.arraycopy(
          pages.get(rows[i] / ROWS_PER_PAGE),
          getOffset(rows[i]),
          copies,
          i * Channel.ROW_BYTES,
          Channel.ROW_BYTES);
    }
    return copies;
  }

  /** Returns the row of {@code key}, or -1. */
  int findRow(PublicKey key) {
    Hash value = key.value();
    int hashCode = hashKey(value);
    int mask = slots.length - 1;
    for (int index = hashCode & mask; slots[index] != 0; index = (index + 1) & mask) {
      int row = toRow(slots[index]);
      if (toHashCode(slots[index]) == hashCode && Hash.read(openRow(row)).equals(value)) {
        return row;
      }
    }
    return -1;
  }

  /**
   * Loads the likely rows of {@code keys} into the CPU's cache. These cache misses overlap, while
   * those of lookups between hashes would be paid one by one.
   */
  void prefetchRows(List<PublicKey> keys) {
    int[] rows = new int[keys.size()];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = hashKey(keys.get(i).value()) & (slots.length - 1);
    }
    for (int i = 0; i < rows.length; i++) {
      rows[i] = toRow(slots[rows[i]]);
    }
    int sum = 0;
    for (int row : rows) {
      if (row >= 0) {
        byte[] page = pages.get(row / ROWS_PER_PAGE);
        int offset = getOffset(row);
        sum +=
            page[offset]
                + page[offset + CACHE_LINE_BYTES]
                + page[offset + 2 * CACHE_LINE_BYTES]
                + page[offset + 3 * CACHE_LINE_BYTES]
                + page[offset + Channel.ROW_BYTES - 1];
      }
    }
    prefetchedSum = sum;
  }

  Channel get(int row) {
    return Channel.readRow(openRow(row));
  }

  /** Inserts or replaces the row of {@code channel}'s key, and returns its index. */
  int put(Channel channel) {
    int row = findRow(channel.key());
    if (row < 0) {
      row = rowCount++;
      insertSlot(createSlot(channel.key().value(), row));
    } else {
      digest.removeRow(row, pages.get(row / ROWS_PER_PAGE));
    }
    channel.writeRow(rowBuffer.reset());
    byte[] page = prepareWrite(row);
    System.arraycopy(rowBuffer.getBuffer(), 0, page, getOffset(row), Channel.ROW_BYTES);
    digest.addRow(row, page);
    if (rowCount > slots.length / 2) {
      growSlots();
    }
    return row;
  }

  /** Writes cost more until the result is closed. */
  PageSnapshot openSnapshot() {
    openSnapshots.add(new PageSnapshot(pages));
    return openSnapshots.getLast();
  }

  /** Returns where {@code row} starts in its page. */
  static int getOffset(int row) {
    return row % ROWS_PER_PAGE * Channel.ROW_BYTES;
  }

  /** Returns the page of {@code row}, after the open snapshots have saved that row. */
  private byte[] prepareWrite(int row) {
    if (!openSnapshots.isEmpty()) {
      openSnapshots.removeIf(snapshot -> !snapshot.saveRow(row));
    }
    if (row / ROWS_PER_PAGE == pages.size()) {
      pages.add(new byte[ROWS_PER_PAGE * Channel.ROW_BYTES]);
    }
    return pages.get(row / ROWS_PER_PAGE);
  }

  private Decoder openRow(int row) {
    return new Decoder(pages.get(row / ROWS_PER_PAGE), getOffset(row), Channel.ROW_BYTES);
  }

  private int hashKey(Hash key) {
    return (int) key.mixWith(slotSeed);
  }

  private long createSlot(Hash key, int row) {
    return (long) hashKey(key) << Integer.SIZE | (row + 1);
  }

  private static int toHashCode(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private static int toRow(long slot) {
    return (int) slot - 1;
  }

  private void insertSlot(long slot) {
    int mask = slots.length - 1;
    int index = toHashCode(slot) & mask;
    while (slots[index] != 0) {
      index = (index + 1) & mask;
    }
    slots[index] = slot;
  }

  private void growSlots() {
    long[] priorSlots = slots;
    slots = new long[2 * priorSlots.length];
    for (long slot : priorSlots) {
      if (slot != 0) {
        insertSlot(slot);
      }
    }
  }
}
