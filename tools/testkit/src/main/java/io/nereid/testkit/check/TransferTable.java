package io.nereid.testkit.check;

import io.nereid.protocol.core.Hash;

/** What is known about each transfer or deposit id: an open-addressing table of 16-byte rows. */
final class TransferTable {
  /** A fact about an id. Facts are only added. */
  enum Flag {
    SUBMITTED,
    DEBITED,
    FINAL,
    /** After a seal, the payee has the amount, possibly with no countersignature. */
    DELIVERED,
    ABANDONED,
    /** A valid submission of it got an error with {@code outcome_known}. */
    REJECTED,
    /** The key is not an id, but the next state hash of an abandoned transfer. */
    ABANDONED_STATE;

    @SuppressWarnings("EnumOrdinal") // The table is never stored.
    private long getMask() {
      return 1L << ordinal();
    }
  }

  private static final long FLAG_MASK = 0xff;

  /** Each row is a fingerprint of the id, then the flags below 56 bits of its credit's hash. */
  private long[] rows = new long[64];

  private int rowCount;

  boolean hasFlag(Hash id, Flag flag) {
    return (getValue(id) & flag.getMask()) != 0;
  }

  /** Returns true if the flag is new. */
  boolean addFlag(Hash id, Flag flag) {
    int offset = insertRow(id);
    long prior = rows[offset + 1];
    rows[offset + 1] = prior | flag.getMask();
    return prior != rows[offset + 1];
  }

  /** Stores the first credit state of {@code id}, and returns whether this one is the same. */
  boolean mergeCredit(Hash id, Hash creditStateHash) {
    int offset = insertRow(id);
    long fingerprint = creditStateHash.word0() & ~FLAG_MASK;
    if ((rows[offset + 1] & ~FLAG_MASK) == 0) {
      rows[offset + 1] |= fingerprint;
    }
    return (rows[offset + 1] & ~FLAG_MASK) == fingerprint;
  }

  private long getValue(Hash id) {
    return rows[findOffset(FingerprintArray.computeFingerprint(id)) + 1];
  }

  private int insertRow(Hash id) {
    if (rowCount > rows.length / 8 * 3) {
      growTable();
    }
    long key = FingerprintArray.computeFingerprint(id);
    int offset = findOffset(key);
    if (rows[offset] == 0) {
      rows[offset] = key;
      rowCount++;
    }
    return offset;
  }

  private int findOffset(long key) {
    int mask = rows.length - 2;
    int offset = (int) key & mask;
    while (rows[offset] != 0 && rows[offset] != key) {
      offset = (offset + 2) & mask;
    }
    return offset;
  }

  private void growTable() {
    long[] oldRows = rows;
    rows = new long[oldRows.length * 2];
    for (int i = 0; i < oldRows.length; i += 2) {
      if (oldRows[i] != 0) {
        System.arraycopy(oldRows, i, rows, findOffset(oldRows[i]), 2);
      }
    }
  }
}
