package io.nereid.client.store;

import io.nereid.client.store.KeyValueLog.Branch;
import io.nereid.client.store.KeyValueLog.Node;
import io.nereid.protocol.core.Hash;

/** A {@link Node} in memory, with each branch in one word: the position, then the bit index. */
final class TrieNode {
  static final int KEY_BITS = Hash.BYTES * Byte.SIZE;
  static final long NO_POSITION = -1;

  private final long word0;
  private final long word1;
  private final long word2;
  private final long word3;
  private final long[] branches;

  TrieNode(Node node) {
    word0 = node.keyBits().word0();
    word1 = node.keyBits().word1();
    word2 = node.keyBits().word2();
    word3 = node.keyBits().word3();
    branches = new long[node.branches().size()];
    for (int i = 0; i < branches.length; i++) {
      Branch branch = node.branches().get(i);
      branches[i] = branch.position() << Byte.SIZE | branch.bitIndex();
    }
  }

  int getBranchCount() {
    return branches.length;
  }

  int getBitIndex(int branch) {
    return (int) (branches[branch] & (KEY_BITS - 1));
  }

  long getPosition(int branch) {
    return branches[branch] >>> Byte.SIZE;
  }

  /** Returns the position that the branch at {@code bitIndex} names, or {@link #NO_POSITION}. */
  long findBranch(int bitIndex) {
    for (int i = 0; i < branches.length; i++) {
      if (getBitIndex(i) == bitIndex) {
        return getPosition(i);
      }
    }
    return NO_POSITION;
  }

  /** Returns the index of the first bit that differs, or {@link #KEY_BITS} if none does. */
  int findFirstDifference(Hash keyBits) {
    long[] differences = {
      word0 ^ keyBits.word0(),
      word1 ^ keyBits.word1(),
      word2 ^ keyBits.word2(),
      word3 ^ keyBits.word3()
    };
    for (int i = 0; i < differences.length; i++) {
      if (differences[i] != 0) {
        return i * Long.SIZE + Long.numberOfLeadingZeros(differences[i]);
      }
    }
    return KEY_BITS;
  }
}
