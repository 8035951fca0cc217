package io.nereid.zone.state;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.merkle.SumNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A Merkle sum tree in flat arrays, which keeps its last committed version readable while the next
 * is hashed. One thread at a time uses it.
 */
final class SumTree {
  /** The hash and the sum. */
  private static final int NODE_WORDS = 6;

  /** A node, then the version that saved its committed value, and that value's index. */
  private static final int SLOT_WORDS = NODE_WORDS + 1;

  /** From the leaves up. A node that was never written is all zeros: {@link SumNode#EMPTY}. */
  private final List<long[]> levels = new ArrayList<>();

  /** By level, the nodes that are out of date. Their parents are marked when they are hashed. */
  private final List<BitSet> staleNodes =
      Stream.generate(BitSet::new).limit(Integer.SIZE + 1).toList();

  /** The committed values of the nodes that have been overwritten since. */
  private long[] savedWords = new long[0];

  private int savedCount;
  private int version = 1;
  private int leafCount;
  private int committedLeafCount;

  /** Keeps the compiler from removing the loads of {@link #prefetchLevel}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  /** Sets the number of leaves, which never falls. */
  void setLeafCount(int count) {
    leafCount = count;
  }

  void setLeaf(int index, SumNode leaf) {
    setNode(0, index, leaf);
  }

  /** Hashes the stale nodes of the levels that have at least {@code minWidth} nodes. */
  void hashLevels(int minWidth, BinaryOperator<SumNode> parentOf) {
    int depth = computeDepth(leafCount);
    for (int level = 1; level <= depth && 1 << (depth - level) >= minWidth; level++) {
      BitSet stale = staleNodes.get(level);
      prefetchLevel(level, stale);
      for (int index = stale.nextSetBit(0); index >= 0; index = stale.nextSetBit(index + 1)) {
        setNode(
            level,
            index,
            parentOf.apply(getNode(level - 1, 2 * index), getNode(level - 1, 2 * index + 1)));
      }
      stale.clear();
    }
  }

  /** These cache misses overlap, while those between hashes would be paid one by one. */
  private void prefetchLevel(int level, BitSet stale) {
    if (level >= levels.size()) {
      return;
    }
    long[] children = levels.get(level - 1);
    long[] parents = levels.get(level);
    int endIndex = Math.min(parents.length, children.length / 2) / SLOT_WORDS;
    long sum = 0;
    for (int index = stale.nextSetBit(0);
        index >= 0 && index < endIndex;
        index = stale.nextSetBit(index + 1)) {
      int offset = index * SLOT_WORDS;
      sum +=
          parents[offset]
              + parents[offset + NODE_WORDS]
              + children[2 * offset]
              + children[2 * offset + SLOT_WORDS]
              + children[2 * offset + SLOT_WORDS + NODE_WORDS];
    }
    prefetchedSum = sum;
  }

  /** Commits the tree, whose levels must all be hashed, and returns its root. */
  SumNode commit() {
    committedLeafCount = leafCount;
    version++;
    // A ledger outage may have made it as large as the tree.
    if (savedCount * NODE_WORDS < savedWords.length / 8) {
      savedWords = new long[0];
    }
    savedCount = 0;
    return getNode(computeDepth(leafCount), 0);
  }

  int getCommittedLeafCount() {
    return committedLeafCount;
  }

  SumNode getCommittedLeaf(int index) {
    return getCommittedNode(0, index);
  }

  List<Hash> getCommittedPath(int leaf) {
    return IntStream.range(0, computeDepth(committedLeafCount))
        .mapToObj(level -> getCommittedNode(level, (leaf >> level) ^ 1).hash())
        .toList();
  }

  private static int computeDepth(int count) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, count - 1));
  }

  private SumNode getCommittedNode(int level, int index) {
    long tag = hasSlot(level, index) ? levels.get(level)[index * SLOT_WORDS + NODE_WORDS] : 0;
    return isSaved(tag) ? readNode(savedWords, (int) tag * NODE_WORDS) : getNode(level, index);
  }

  private boolean isSaved(long tag) {
    return (int) (tag >>> Integer.SIZE) == version;
  }

  private SumNode getNode(int level, int index) {
    return hasSlot(level, index) ? readNode(levels.get(level), index * SLOT_WORDS) : SumNode.EMPTY;
  }

  private boolean hasSlot(int level, int index) {
    return level < levels.size() && index * SLOT_WORDS < levels.get(level).length;
  }

  private static SumNode readNode(long[] words, int offset) {
    return new SumNode(
        new Hash(words[offset], words[offset + 1], words[offset + 2], words[offset + 3]),
        new Int128(words[offset + 4], words[offset + 5]));
  }

  private void setNode(int level, int index, SumNode node) {
    if (level == levels.size()) {
      levels.add(new long[0]);
    }
    if (!hasSlot(level, index)) {
      int width = (leafCount >> level) + 1;
      levels.set(level, Arrays.copyOf(levels.get(level), (width + width / 8) * SLOT_WORDS));
    }
    long[] words = levels.get(level);
    int offset = index * SLOT_WORDS;
    if (committedLeafCount > 0 && !isSaved(words[offset + NODE_WORDS])) {
      saveNode(words, offset);
    }
    words[offset] = node.hash().word0();
    words[offset + 1] = node.hash().word1();
    words[offset + 2] = node.hash().word2();
    words[offset + 3] = node.hash().word3();
    words[offset + 4] = node.sum().high();
    words[offset + 5] = node.sum().low();
    staleNodes.get(level + 1).set(index / 2);
  }

  private void saveNode(long[] words, int offset) {
    if (savedCount * NODE_WORDS == savedWords.length) {
      savedWords = Arrays.copyOf(savedWords, Math.max(16, savedCount * 3 / 2) * NODE_WORDS);
    }
    System.arraycopy(words, offset, savedWords, savedCount * NODE_WORDS, NODE_WORDS);
    words[offset + NODE_WORDS] = (long) version << Integer.SIZE | savedCount++;
  }
}
