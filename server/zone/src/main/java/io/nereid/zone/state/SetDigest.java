package io.nereid.zone.state;

import io.nereid.protocol.core.Hash;

/**
 * A digest of a set that costs one hash for each change: the sum of the elements' hashes, word by
 * word. It detects faults, and is not collision-resistant (journal/state-digest.md).
 */
final class SetDigest {
  private long word0;
  private long word1;
  private long word2;
  private long word3;

  void add(Hash element) {
    addMultiple(element, 1);
  }

  void remove(Hash element) {
    addMultiple(element, -1);
  }

  Hash toHash() {
    return new Hash(word0, word1, word2, word3);
  }

  private void addMultiple(Hash element, int factor) {
    word0 += factor * element.word0();
    word1 += factor * element.word1();
    word2 += factor * element.word2();
    word3 += factor * element.word3();
  }
}
