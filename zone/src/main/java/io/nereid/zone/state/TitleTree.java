package io.nereid.zone.state;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.merkle.SumNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The Merkle sum tree of a zone's titles as of its last checkpoint. Leaf {@code i} is row {@code
 * i}.
 */
final class TitleTree {
  private static final int WORDS_PER_NODE = 6;

  /** From the leaves up. A node that was never written is all zeros: {@link SumNode#EMPTY}. */
  private final List<long[]> levels = new ArrayList<>();

  private BitSet changedLeaves = new BitSet();
  private int leafCount;

  void markChanged(int fromLeaf, int toLeafExclusive) {
    changedLeaves.set(fromLeaf, toLeafExclusive);
  }

  /** Recomputes the changed leaves and their ancestors, and returns the root. */
  SumNode update(int newLeafCount, IntFunction<SumNode> leafOfRow) {
    leafCount = newLeafCount;
    BitSet changed = changedLeaves;
    changedLeaves = new BitSet();
    for (int level = 0; level <= getDepth(); level++) {
      BitSet parents = new BitSet();
      for (int index = changed.nextSetBit(0); index >= 0; index = changed.nextSetBit(index + 1)) {
        setNode(
            level,
            index,
            level == 0
                ? leafOfRow.apply(index)
                : SumNode.ofChildren(
                    getNode(level - 1, 2 * index), getNode(level - 1, 2 * index + 1)));
        parents.set(index / 2);
      }
      changed = parents;
    }
    return getNode(getDepth(), 0);
  }

  int getLeafCount() {
    return leafCount;
  }

  Int128 getTitle(int leaf) {
    return getNode(0, leaf).sum();
  }

  List<SumNode> getPath(int leaf) {
    return IntStream.range(0, getDepth())
        .mapToObj(level -> getNode(level, (leaf >> level) ^ 1))
        .toList();
  }

  private int getDepth() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, leafCount - 1));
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
