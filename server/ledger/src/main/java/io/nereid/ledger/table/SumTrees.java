package io.nereid.ledger.table;

import io.nereid.protocol.core.Int128;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ordered maps from a key to an amount, packed as B+ trees whose inner entries hold their subtrees'
 * sums. Every operation is logarithmic, whatever the order of insertion. The index of its root's
 * blob names a tree, and never changes. One thread owns it.
 */
public final class SumTrees {
  private static final int MAX_NODE_ENTRIES = 32;

  /** In an inner node: the highest key and the sum of the subtree {@code child}. */
  private record Entry(Int128 key, Int128 amount, int child) {}

  /** A leaf has level 0. The entries ascend by key. */
  private record Node(int level, List<Entry> entries) {
    /** Returns the index of the first entry at or above {@code key}, or the entry count. */
    int findCeiling(Int128 key) {
      int index = 0;
      while (index < entries.size() && key.isGreaterThan(entries.get(index).key)) {
        index++;
      }
      return index;
    }

    Int128 sumFrom(int firstIndex) {
      Int128 sum = Int128.ZERO;
      for (int index = firstIndex; index < entries.size(); index++) {
        sum = sum.add(entries.get(index).amount);
      }
      return sum;
    }
  }

  private final BlobList blobs;

  public SumTrees(BlobList blobs) {
    this.blobs = blobs;
  }

  /** Returns the root of a new, empty tree. */
  public int createTree() {
    int root = blobs.size();
    clearTree(root);
    return root;
  }

  /** Replaces the blob {@code root} with an empty tree. */
  public void clearTree(int root) {
    writeNode(root, new Node(0, List.of()));
  }

  /** Returns whether the blob {@code index} is a node, which starts with two zeros. */
  public boolean isNode(int index) {
    VarintReader in = blobs.readBlob(index);
    long first = in.readLong();
    return first == 0 && in.readLong() == 0;
  }

  public @Nullable Int128 findAmount(int root, Int128 key) {
    Node node = readNode(root);
    int index = node.findCeiling(key);
    if (index == node.entries.size()) {
      return null;
    }
    Entry entry = node.entries.get(index);
    if (node.level > 0) {
      return findAmount(entry.child, key);
    }
    return entry.key.equals(key) ? entry.amount : null;
  }

  /** Returns the highest key, or 0 for an empty tree. */
  public Int128 findLastKey(int root) {
    List<Entry> entries = readNode(root).entries;
    return entries.isEmpty() ? Int128.ZERO : entries.getLast().key;
  }

  /** Returns the sum of the amounts whose keys are greater than {@code key}. */
  public Int128 sumAbove(int root, Int128 key) {
    Node node = readNode(root);
    int index = node.findCeiling(key.add(1));
    return node.level == 0 || index == node.entries.size()
        ? node.sumFrom(index)
        : node.sumFrom(index + 1).add(sumAbove(node.entries.get(index).child, key));
  }

  /** Adds {@code amount} to that of {@code key}, which starts at 0. */
  public void addAmount(int root, Int128 key, Int128 amount) {
    Node node = readNode(root);
    insertAmount(node, key, amount);
    if (node.entries.size() > MAX_NODE_ENTRIES) {
      node = new Node(node.level + 1, storeNode(blobs.size(), node));
    }
    writeNode(root, node);
  }

  /** Changes the entries of {@code node} and stores its descendants. The caller stores it. */
  private void insertAmount(Node node, Int128 key, Int128 amount) {
    List<Entry> entries = node.entries;
    int index = node.findCeiling(key);
    if (node.level > 0) {
      index = Math.min(index, entries.size() - 1);
      int childIndex = entries.remove(index).child;
      Node child = readNode(childIndex);
      insertAmount(child, key, amount);
      entries.addAll(index, storeNode(childIndex, child));
    } else if (index < entries.size() && entries.get(index).key.equals(key)) {
      entries.set(index, new Entry(key, entries.get(index).amount.add(amount), 0));
    } else {
      entries.add(index, new Entry(key, amount, 0));
    }
  }

  /** Writes {@code node}, in two halves if it is too large, and returns its parent's entries. */
  private List<Entry> storeNode(int blobIndex, Node node) {
    int size = node.entries.size();
    if (size <= MAX_NODE_ENTRIES) {
      writeNode(blobIndex, node);
      return List.of(new Entry(node.entries.getLast().key, node.sumFrom(0), blobIndex));
    }
    List<Entry> halves =
        new ArrayList<>(
            storeNode(blobIndex, new Node(node.level, node.entries.subList(0, size / 2))));
    halves.addAll(
        storeNode(blobs.size(), new Node(node.level, node.entries.subList(size / 2, size))));
    return halves;
  }

  private Node readNode(int blobIndex) {
    VarintReader in = blobs.readBlob(blobIndex);
    in.skipBytes(2);
    int level = in.readInt();
    List<Entry> entries = new ArrayList<>(MAX_NODE_ENTRIES + 1);
    Int128 key = Int128.ZERO;
    while (in.hasRemaining()) {
      key = key.add(in.readInt128());
      entries.add(new Entry(key, in.readInt128(), level == 0 ? 0 : in.readInt()));
    }
    return new Node(level, entries);
  }

  private void writeNode(int blobIndex, Node node) {
    VarintWriter out = new VarintWriter().writeLong(0).writeLong(0).writeLong(node.level);
    Int128 priorKey = Int128.ZERO;
    for (Entry entry : node.entries) {
      out.writeInt128(entry.key.subtract(priorKey)).writeInt128(entry.amount);
      if (node.level > 0) {
        out.writeLong(entry.child);
      }
      priorKey = entry.key;
    }
    blobs.putBlob(blobIndex, out);
  }
}
