package io.nereid.zone.state;

import io.nereid.protocol.core.Hash;

/**
 * A digest of a set, at a constant cost for each change. Before {@link ExecutionRules#V3} it is the
 * sum of the elements' hashes, word by word, which is not collision-resistant. Both forms are kept
 * under all rules, so that a change of the rules does not stall to hash every element.
 */
final class SetDigest {
  private final LatticeHash latticeHash = new LatticeHash();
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

  Hash toHash(ExecutionRules rules) {
    return rules.isAtLeast(ExecutionRules.V3)
        ? latticeHash.toHash()
        : new Hash(word0, word1, word2, word3);
  }

  private void addMultiple(Hash element, int factor) {
    latticeHash.addMultiple(element, factor);
    word0 += factor * element.word0();
    word1 += factor * element.word1();
    word2 += factor * element.word2();
    word3 += factor * element.word3();
  }
}
