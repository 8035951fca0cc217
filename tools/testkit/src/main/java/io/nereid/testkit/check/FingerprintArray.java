package io.nereid.testkit.check;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;
import java.util.Arrays;

/** A growing array of 64-bit values, indexed by sequence number or height. 0 means unknown. */
final class FingerprintArray {
  private static final long MAX_INDEX = 1 << 28;
  private static final long[] EMPTY = {};

  private long[] values = EMPTY;

  /** Two different hashes have equal fingerprints with a probability of 2^-63. */
  static long computeFingerprint(Hash hash) {
    return hash.word0() | 1;
  }

  static long computeFingerprint(Int128 total) {
    return total.low() << 1 | 1;
  }

  long get(long index) {
    return index < values.length ? values[(int) index] : 0;
  }

  void set(long index, long value) {
    if (index >= values.length) {
      Ranges.require("sequence or height", index, 0, MAX_INDEX);
      values = Arrays.copyOf(values, (int) (index + 2 + index / 4));
    }
    values[(int) index] = value;
  }

  /** Stores the first value for {@code index}, and returns whether {@code hash} agrees with it. */
  boolean merge(long index, Hash hash) {
    return merge(index, computeFingerprint(hash));
  }

  boolean merge(long index, Int128 total) {
    return merge(index, computeFingerprint(total));
  }

  private boolean merge(long index, long fingerprint) {
    if (get(index) == 0) {
      set(index, fingerprint);
    }
    return get(index) == fingerprint;
  }
}
