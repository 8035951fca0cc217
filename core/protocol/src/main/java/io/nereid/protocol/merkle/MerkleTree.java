package io.nereid.protocol.merkle;

import io.nereid.protocol.core.Backports;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * A Merkle tree of which all leaves, or the leaves of a {@link Multiproof}, are known. Each level
 * pairs adjacent nodes; an unpaired last node moves up unchanged. Immutable.
 */
public final class MerkleTree {
  /** The known nodes of a level, by ascending index. */
  @SuppressWarnings("ArrayRecordComponent") // Private, and never compared.
  private record Level(int width, int size, int[] indices, Hash[] nodes) {
    Hash getNode(int index) {
      return nodes[size == width ? index : Arrays.binarySearch(indices, 0, size, index)];
    }
  }

  /** From the leaves up, without the root. */
  private final List<Level> levels = new ArrayList<>();

  private final Hash root;

  private MerkleTree(int leafCount, int[] leafIndices, Hash[] leaves, List<Hash> siblingList) {
    Iterator<Hash> siblings = siblingList.iterator();
    int[] indices = leafIndices;
    Hash[] nodes = leaves;
    int count = leaves.length;
    for (int width = leafCount; width > 1; width = Backports.ceilDiv(width, 2)) {
      Level level = completeLevel(width, indices, nodes, count, siblings);
      levels.add(level);
      count = Backports.ceilDiv(level.size, 2);
      indices = new int[count];
      nodes = new Hash[count];
      for (int i = 0; i < level.size; i += 2) {
        indices[i / 2] = level.indices[i] / 2;
        nodes[i / 2] =
            i + 1 < level.size ? hashPair(level.nodes[i], level.nodes[i + 1]) : level.nodes[i];
      }
    }
    if (siblings.hasNext()) {
      throw new VerificationException("the Merkle proof has unused siblings");
    }
    root = count == 0 ? Hash.ZERO : nodes[0];
  }

  /** Builds the tree of all {@code leaves}. The root of no leaves is {@link Hash#ZERO}. */
  public static MerkleTree fromLeaves(Hash[] leaves) {
    int[] indices = new int[leaves.length];
    Arrays.setAll(indices, index -> index);
    return new MerkleTree(leaves.length, indices, leaves, List.of());
  }

  /** Builds the part of a tree that {@code proof} covers. The caller must check the root. */
  public static MerkleTree fromProof(int leafCount, Multiproof proof, Hash[] leaves) {
    if (leaves.length == 0 || leaves.length != proof.indices().size()) {
      throw new VerificationException(
          "the Merkle proof has "
              + proof.indices().size()
              + " indices for "
              + leaves.length
              + " leaves");
    }
    int[] indices = new int[leaves.length];
    for (int i = 0; i < indices.length; i++) {
      indices[i] = proof.indices().get(i);
      if (indices[i] >= leafCount || indices[i] <= (i == 0 ? -1 : indices[i - 1])) {
        throw new VerificationException(
            "leaf index " + indices[i] + " is out of order or not below " + leafCount);
      }
    }
    return new MerkleTree(leafCount, indices, leaves, proof.siblings());
  }

  public Hash getRoot() {
    return root;
  }

  /** Returns the known node {@code index} of the level that is {@code height} above the leaves. */
  public Hash getNode(int height, int index) {
    return height < levels.size() ? levels.get(height).getNode(index) : root;
  }

  /** Returns the siblings on the way from the known leaf {@code leafIndex} to the root. */
  public List<Hash> getPath(int leafIndex) {
    List<Hash> path = new ArrayList<>(levels.size());
    int index = leafIndex;
    for (Level level : levels) {
      if ((index ^ 1) < level.width) {
        path.add(level.getNode(index ^ 1));
      }
      index /= 2;
    }
    return path;
  }

  /** Returns the proof of the known leaves {@code leafIndices}, which must be ascending. */
  public Multiproof prove(List<Integer> leafIndices) {
    int[] indices = leafIndices.stream().mapToInt(Integer::intValue).toArray();
    int count = indices.length;
    List<Hash> siblings = new ArrayList<>();
    for (Level level : levels) {
      int parentCount = 0;
      int i = 0;
      while (i < count) {
        int index = indices[i++];
        if (i < count && indices[i] == (index ^ 1)) {
          i++;
        } else if ((index ^ 1) < level.width) {
          siblings.add(level.getNode(index ^ 1));
        }
        indices[parentCount++] = index / 2;
      }
      count = parentCount;
    }
    return new Multiproof(leafIndices, siblings);
  }

  /** Adds the missing sibling of each known node, so that the level consists of whole pairs. */
  private static Level completeLevel(
      int width, int[] known, Hash[] knownNodes, int count, Iterator<Hash> siblings) {
    if (count == width) {
      return new Level(width, count, known, knownNodes);
    }
    int[] indices = new int[count * 2];
    Hash[] nodes = new Hash[count * 2];
    int size = 0;
    int i = 0;
    while (i < count) {
      int left = known[i] & ~1;
      for (int index = left; index - left < 2 && index < width; index++) {
        indices[size] = index;
        if (i < count && known[i] == index) {
          nodes[size++] = knownNodes[i++];
        } else if (siblings.hasNext()) {
          nodes[size++] = siblings.next();
        } else {
          throw new VerificationException("the Merkle proof has too few siblings");
        }
      }
    }
    return new Level(width, size, indices, nodes);
  }

  public static Hash hashPair(Hash left, Hash right) {
    return Domain.MERKLE_NODE.hashWith(out -> right.writeTo(left.writeTo(out)));
  }
}
