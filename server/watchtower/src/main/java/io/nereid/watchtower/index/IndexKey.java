package io.nereid.watchtower.index;

import io.nereid.protocol.core.Hash;

/** A 96-bit salted hash that names one sequence of index entries. */
public record IndexKey(long high, int low) {
  public static IndexKey of(Hash hash) {
    return new IndexKey(hash.word0(), (int) hash.word1());
  }
}
