package io.nereid.watchtower.index;

import io.nereid.protocol.core.Hash;

/**
 * A salted 94-bit hash that names one sequence of index entries, and 2 bits of {@link Retention}.
 */
public record IndexKey(long high, int low) {
  private static final int RETENTION_SHIFT = Integer.SIZE - 2;

  /** What remains of a key's entries once their run is archived. */
  public enum Retention {
    /** They are only in the archive. */
    ARCHIVED(0),
    /** They are in the archive, and the last one also stays local. */
    LAST_IS_LOCAL(1),
    /** They are dropped. */
    NONE(2);

    private final int tag;

    Retention(int tag) {
      this.tag = tag;
    }
  }

  public static IndexKey of(Hash hash, Retention retention) {
    return new IndexKey(hash.word0(), (int) hash.word1() >>> 2 | retention.tag << RETENTION_SHIFT);
  }

  boolean hasRetention(Retention retention) {
    return low >>> RETENTION_SHIFT == retention.tag;
  }

  /** Orders keys that are given as their two words. */
  static int compareKeys(long firstHigh, int firstLow, long secondHigh, int secondLow) {
    return firstHigh != secondHigh
        ? Long.compare(firstHigh, secondHigh)
        : Integer.compare(firstLow, secondLow);
  }
}
