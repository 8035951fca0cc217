package io.nereid.watchtower.index;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest index records: an append-only array, and a hash table from each key to a linked list
 * of its records. It allocates no object per record, so the collector has nothing to trace.
 */
final class MemoryTable implements EntrySource {
  static final int MAX_RECORDS = 1 << 24;

  private static final int INITIAL_CAPACITY = 256;
  private static final int SORTED_BATCH_RECORDS = 256;
  private static final int NONE = -1;
  private static final int PREVIOUS = 0;
  private static final int NEXT = 1;

  /** An earlier record of the list, at a skew-binary distance, so that a search is logarithmic. */
  private static final int SKIP = 2;

  private static final int DEPTH = 3;
  private static final int LINK_COUNT = 4;

  private final RecordArray records;
  private int[] links;

  /**
   * Open addressing. A slot holds one more than the index of its key's last record, and above that
   * a tag of the key, which saves the cache miss for most other keys' records.
   */
  private int[] slots;

  /** Keeps the compiler from removing the loads of {@link #prefetchRecords}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  private int keyCount;

  MemoryTable(int expectedRecords) {
    int capacity = Math.max(expectedRecords + expectedRecords / 8, INITIAL_CAPACITY);
    records = new RecordArray(capacity);
    links = new int[capacity * LINK_COUNT];
    slots = new int[2 * Integer.highestOneBit(capacity + capacity / 4)];
  }

  synchronized int size() {
    return records.size();
  }

  /** Adds {@code batch} atomically. The sequences of each key must ascend. */
  synchronized void addAll(RecordArray batch) {
    prefetchRecords(batch);
    for (int i = 0; i < batch.size(); i++) {
      if (keyCount * 3L > slots.length * 2L) {
        growSlots();
      }
      int index = records.size();
      if (index * LINK_COUNT == links.length) {
        links = Arrays.copyOf(links, 2 * links.length);
      }
      records.addFrom(batch, i);
      int slot = findSlot(batch.getKeyHigh(i), batch.getKeyLow(i));
      linkRecord(index, getIndex(slots[slot]));
      slots[slot] = getTag(batch.getKeyHigh(i)) | (index + 1);
    }
  }

  /** Independent loads overlap their cache misses, which the insertions would take one by one. */
  private void prefetchRecords(RecordArray batch) {
    long sum = 0;
    for (int i = 0; i < batch.size(); i++) {
      int index = Math.max(0, getIndex(slots[batch.getKeyLow(i) & (slots.length - 1)]));
      sum += records.getKeyHigh(index) + getLink(index, SKIP);
    }
    prefetchedSum = sum;
  }

  private static int getIndex(int slotValue) {
    return (slotValue & (MAX_RECORDS - 1)) - 1;
  }

  private static int getTag(long keyHigh) {
    return (int) keyHigh & -MAX_RECORDS;
  }

  private void linkRecord(int index, int previous) {
    int start = index * LINK_COUNT;
    links[start + PREVIOUS] = previous;
    links[start + NEXT] = NONE;
    if (previous == NONE) {
      links[start + SKIP] = NONE;
      keyCount++;
    } else {
      links[start + SKIP] = selectSkip(previous);
      links[start + DEPTH] = getLink(previous, DEPTH) + 1;
      links[previous * LINK_COUNT + NEXT] = index;
    }
  }

  /** Two consecutive skips of one length merge into the skip of the record after them. */
  private int selectSkip(int previous) {
    int first = getLink(previous, SKIP);
    int second = first == NONE ? NONE : getLink(first, SKIP);
    return second != NONE
            && getLink(previous, DEPTH) + getLink(second, DEPTH) == 2 * getLink(first, DEPTH)
        ? second
        : previous;
  }

  @Override
  public synchronized @Nullable IndexEntry findFloor(IndexKey key, long sequence) {
    int last = findLast(key);
    int above = findFirstAbove(last, sequence);
    int floor = above == NONE ? last : getLink(above, PREVIOUS);
    return floor == NONE ? null : records.getEntry(floor);
  }

  @Override
  public synchronized void collectEntries(
      IndexKey key, long fromSequence, int limit, List<IndexEntry> entries) {
    int index = findFirstAbove(findLast(key), fromSequence - 1);
    for (; index != NONE && entries.size() < limit; index = getLink(index, NEXT)) {
      entries.add(records.getEntry(index));
    }
  }

  /**
   * Writes the records in order. The table must no longer change, so readers are not locked out.
   */
  void writeSorted(RecordSink writer) {
    // A primitive sort of key prefixes with record indices keeps each key's records in order.
    long[] order = new long[records.size()];
    Arrays.setAll(order, index -> (records.getKeyHigh(index) & -MAX_RECORDS) | index);
    Arrays.sort(order);
    for (int i = 1; i < order.length; i++) {
      // Only two keys with one 40-bit prefix can be out of order.
      for (int j = i; j > 0 && isInverted(order[j - 1], order[j]); j--) {
        long moved = order[j];
        order[j] = order[j - 1];
        order[j - 1] = moved;
      }
    }
    // The loads of a batch overlap their cache misses, which the writer would take one by one.
    RecordArray batch = new RecordArray(SORTED_BATCH_RECORDS);
    for (int start = 0; start < order.length; start += SORTED_BATCH_RECORDS) {
      batch.clear();
      for (int i = start; i < Math.min(order.length, start + SORTED_BATCH_RECORDS); i++) {
        batch.addFrom(records, toIndex(order[i]));
      }
      for (int i = 0; i < batch.size(); i++) {
        writer.addRecord(batch, i);
      }
    }
  }

  private boolean isInverted(long first, long second) {
    return (first & -MAX_RECORDS) == (second & -MAX_RECORDS)
        && records.compareRecord(toIndex(first), records, toIndex(second)) > 0;
  }

  private static int toIndex(long orderElement) {
    return (int) orderElement & (MAX_RECORDS - 1);
  }

  private int findFirstAbove(int last, long sequence) {
    int first = NONE;
    int index = last;
    while (index != NONE && records.getSequence(index) > sequence) {
      first = index;
      int skip = getLink(index, SKIP);
      index =
          skip != NONE && records.getSequence(skip) > sequence ? skip : getLink(index, PREVIOUS);
    }
    return first;
  }

  private int findLast(IndexKey key) {
    return getIndex(slots[findSlot(key.high(), key.low())]);
  }

  private int findSlot(long keyHigh, int keyLow) {
    int slot = keyLow & (slots.length - 1);
    while (slots[slot] != 0
        && ((slots[slot] & -MAX_RECORDS) != getTag(keyHigh)
            || records.getKeyHigh(getIndex(slots[slot])) != keyHigh
            || records.getKeyLow(getIndex(slots[slot])) != keyLow)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void growSlots() {
    int[] oldSlots = slots;
    slots = new int[2 * oldSlots.length];
    for (int value : oldSlots) {
      if (value != 0) {
        slots[findSlot(records.getKeyHigh(getIndex(value)), records.getKeyLow(getIndex(value)))] =
            value;
      }
    }
  }

  private int getLink(int index, int link) {
    return links[index * LINK_COUNT + link];
  }
}
