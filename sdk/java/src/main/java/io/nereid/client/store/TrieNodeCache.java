package io.nereid.client.store;

import org.jspecify.annotations.Nullable;

/**
 * A set-associative cache of trie nodes by log position, which evicts the least recently used node
 * of a set. A lookup in the trie is a chain of CPU cache misses, and a {@code LinkedHashMap} has
 * many more of them (journal/user-calls.md).
 */
final class TrieNodeCache {
  private static final int WAY_COUNT = 8;
  private static final int INITIAL_CAPACITY = 1 << 8;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final int maxCapacity;
  private long[] positions = new long[INITIAL_CAPACITY];
  private @Nullable TrieNode[] nodes = new TrieNode[INITIAL_CAPACITY];
  private long addedCount;

  /** {@code maxCapacity} is a power of two. */
  TrieNodeCache(int maxCapacity) {
    this.maxCapacity = maxCapacity;
  }

  @Nullable TrieNode findNode(long position) {
    int first = getFirstSlot(position);
    for (int slot = first; slot < first + WAY_COUNT; slot++) {
      if (positions[slot] == position && nodes[slot] != null) {
        TrieNode node = nodes[slot];
        if (slot > first) {
          moveToFront(first, slot, position, node);
        }
        return node;
      }
    }
    return null;
  }

  /** Adds a node that the cache does not hold. */
  void addNode(long position, TrieNode node) {
    if (++addedCount > positions.length / 2 && positions.length < maxCapacity) {
      growTable();
    }
    insertNode(position, node);
  }

  private void growTable() {
    long[] oldPositions = positions;
    @Nullable TrieNode[] oldNodes = nodes;
    positions = new long[2 * oldPositions.length];
    nodes = new TrieNode[positions.length];
    for (int slot = oldNodes.length - 1; slot >= 0; slot--) {
      TrieNode node = oldNodes[slot];
      if (node != null) {
        insertNode(oldPositions[slot], node);
      }
    }
  }

  private void insertNode(long position, TrieNode node) {
    int first = getFirstSlot(position);
    moveToFront(first, first + WAY_COUNT - 1, position, node);
  }

  private void moveToFront(int first, int slot, long position, TrieNode node) {
    System.arraycopy(positions, first, positions, first + 1, slot - first);
    System.arraycopy(nodes, first, nodes, first + 1, slot - first);
    positions[first] = position;
    nodes[first] = node;
  }

  private int getFirstSlot(long position) {
    return (int) ((position * HASH_MULTIPLIER) >>> Integer.SIZE) & (positions.length - WAY_COUNT);
  }
}
