package io.nereid.peer.api;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * The records that one stream has been given and has not written yet. Any of them may be dropped,
 * since the stream then reads it in a page. Owned by the event loop.
 */
final class PushedRecords {
  /** Covers a stall of over a second at 20,000 credits a second, since pages cost far more. */
  private static final int MAX_RECORDS = 24_576;

  /** Bounds one write. */
  private static final int MAX_TAKEN_RECORDS = 1_024;

  /** Bounds what all streams of an event loop hold or encode. The longest holder loses first. */
  static final class Pool {
    static final int MAX_TOTAL_RECORDS = 32_768;

    private final SequencedSet<PushedRecords> holders = new LinkedHashSet<>();
    private int recordCount;
  }

  private final Pool pool;
  private final NavigableMap<Long, Object> records = new TreeMap<>();

  PushedRecords(Pool pool) {
    this.pool = pool;
  }

  void add(long sequence, Object record) {
    if (records.put(sequence, record) == null) {
      pool.recordCount++;
      pool.holders.add(this);
    }
    if (records.size() > MAX_RECORDS) {
      removeBelow(records.firstKey() + 1);
    }
    if (pool.recordCount > Pool.MAX_TOTAL_RECORDS) {
      pool.holders.getFirst().clear();
    }
  }

  /** Removes the consecutive records from {@code sequence}. They count until {@link #release}. */
  List<Object> takeFrom(long sequence) {
    List<Object> taken = new ArrayList<>();
    while (taken.size() < MAX_TAKEN_RECORDS && records.containsKey(sequence + taken.size())) {
      taken.add(records.get(sequence + taken.size()));
    }
    removeBelow(sequence + taken.size());
    pool.recordCount += taken.size();
    return taken;
  }

  void release(int takenCount) {
    pool.recordCount -= takenCount;
  }

  long getFirstSequence(long defaultSequence) {
    return records.isEmpty() ? defaultSequence : records.firstKey();
  }

  void clear() {
    removeBelow(Long.MAX_VALUE);
  }

  private void removeBelow(long sequence) {
    int priorCount = records.size();
    records.headMap(sequence).clear();
    pool.recordCount -= priorCount - records.size();
    if (records.isEmpty()) {
      pool.holders.remove(this);
    }
  }
}
