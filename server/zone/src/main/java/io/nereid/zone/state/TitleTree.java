package io.nereid.zone.state;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.merkle.SumNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The Merkle tree of a zone's titles as of its last checkpoint. Leaf {@code i} is row {@code i}.
 */
final class TitleTree {
  private static final int WORDS_PER_NODE = 6;

  /** Above this level, most nodes would be stale again by the checkpoint. */
  private static final int PREPARED_LEVELS = 8;

  /** From the leaves up. A node that was never written is all zeros: {@link SumNode#EMPTY}. */
  private final List<long[]> levels = new ArrayList<>();

  /** By level, the nodes that are out of date. Their ancestors are marked when they are hashed. */
  private final List<BitSet> staleNodes =
      Stream.generate(BitSet::new).limit(Integer.SIZE + 1).toList();

  /** The last checkpoint's nodes that {@link #prepare} has overwritten. Proofs still need them. */
  private Map<Long, SumNode> savedNodes = new HashMap<>();

  private int checkpointLeafCount;
  private boolean hashesSums;
  private int leafCount;
  private int nextPreparedLeaf;

  void markChanged(int fromLeaf, int toLeafExclusive) {
    staleNodes.getFirst().set(fromLeaf, toLeafExclusive);
  }

  /** Selects the node hash of {@code rules}. A change makes every inner node stale. */
  void setRules(ExecutionRules rules) {
    if (hashesSums == rules.isAtLeast(ExecutionRules.V2)) {
      hashesSums = !hashesSums;
      markChanged(0, leafCount);
    }
  }

  int countChangedLeaves() {
    return staleNodes.getFirst().cardinality();
  }

  /** Does part of the work of {@link #update}, and changes no title or path. */
  void prepare(int newLeafCount, IntFunction<SumNode> leafOfRow, int maxLeaves) {
    leafCount = newLeafCount;
    nextPreparedLeaf = Math.max(0, hashLevel(0, nextPreparedLeaf, maxLeaves, leafOfRow, true));
    for (int level = 1; level <= Math.min(PREPARED_LEVELS, getDepth()); level++) {
      hashLevel(level, 0, Integer.MAX_VALUE, leafOfRow, true);
    }
  }

  /** Recomputes the changed leaves and their ancestors, and returns the root. */
  SumNode update(int newLeafCount, IntFunction<SumNode> leafOfRow) {
    leafCount = newLeafCount;
    for (int level = 0; level <= getDepth(); level++) {
      hashLevel(level, 0, Integer.MAX_VALUE, leafOfRow, false);
    }
    checkpointLeafCount = leafCount;
    savedNodes = new HashMap<>();
    return getNode(getDepth(), 0);
  }

  /** Hashes up to {@code maxNodes} stale nodes, and returns the next stale index, or -1. */
  private int hashLevel(
      int level, int fromIndex, int maxNodes, IntFunction<SumNode> leafOfRow, boolean savesNodes) {
    BitSet stale = staleNodes.get(level);
    int index = stale.nextSetBit(fromIndex);
    for (int count = 0; index >= 0 && count < maxNodes; count++) {
      if (savesNodes) {
        savedNodes.putIfAbsent(toNodeKey(level, index), getNode(level, index));
      }
      setNode(
          level,
          index,
          level == 0
              ? leafOfRow.apply(index)
              : hashChildren(getNode(level - 1, 2 * index), getNode(level - 1, 2 * index + 1)));
      staleNodes.get(level + 1).set(index / 2);
      index = stale.nextSetBit(index + 1);
    }
    stale.clear(fromIndex, index >= 0 ? index : Math.max(fromIndex, stale.length()));
    return index;
  }

  private SumNode hashChildren(SumNode left, SumNode right) {
    return hashesSums ? SumNode.ofChildrenV1(left, right) : SumNode.ofChildren(left, right);
  }

  int getLeafCount() {
    return checkpointLeafCount;
  }

  Int128 getTitle(int leaf) {
    return getCheckpointNode(0, leaf).sum();
  }

  List<Hash> getPath(int leaf) {
    return IntStream.range(0, computeDepth(checkpointLeafCount))
        .mapToObj(level -> getCheckpointNode(level, (leaf >> level) ^ 1).hash())
        .toList();
  }

  private int getDepth() {
    return computeDepth(leafCount);
  }

  private static int computeDepth(int count) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, count - 1));
  }

  private SumNode getCheckpointNode(int level, int index) {
    SumNode saved = savedNodes.get(toNodeKey(level, index));
    return saved != null ? saved : getNode(level, index);
  }

  private static long toNodeKey(int level, int index) {
    return (long) index * Integer.SIZE + level;
  }

  private SumNode getNode(int level, int index) {
    int offset = index * WORDS_PER_NODE;
    if (level >= levels.size() || offset >= levels.get(level).length) {
      return SumNode.EMPTY;
    }
    long[] words = levels.get(level);
    return new SumNode(
        new Hash(words[offset], words[offset + 1], words[offset + 2], words[offset + 3]),
        new Int128(words[offset + 4], words[offset + 5]));
  }

  private void setNode(int level, int index, SumNode node) {
    if (level == levels.size()) {
      levels.add(new long[0]);
    }
    int offset = index * WORDS_PER_NODE;
    if (offset >= levels.get(level).length) {
      int width = (leafCount >> level) + 1;
      levels.set(level, Arrays.copyOf(levels.get(level), (width + width / 8) * WORDS_PER_NODE));
    }
    long[] words = levels.get(level);
    words[offset] = node.hash().word0();
    words[offset + 1] = node.hash().word1();
    words[offset + 2] = node.hash().word2();
    words[offset + 3] = node.hash().word3();
    words[offset + 4] = node.sum().high();
    words[offset + 5] = node.sum().low();
  }
}
