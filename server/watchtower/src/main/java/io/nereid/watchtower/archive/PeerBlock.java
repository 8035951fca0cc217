package io.nereid.watchtower.archive;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.protocol.merkle.Multiproof;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a chunk's first proof shows of another zone's block. Its arrival and its confirmation share
 * the header and the upper nodes of the Merkle tree. Any change here changes the format.
 */
final class PeerBlock {
  private record NodePosition(int level, int index) {}

  private final int leafCount;
  private List<Integer> knownIndices = List.of();
  private @Nullable MerkleTree tree;

  PeerBlock(int leafCount) {
    this.leafCount = leafCount;
  }

  /**
   * Returns a prediction for each of the {@code siblingCount} siblings of a proof of {@code
   * indices}.
   */
  List<Hash> predictSiblings(List<Integer> indices, int siblingCount) {
    Map<NodePosition, Hash> nodes = collectKnownNodes();
    List<NodePosition> positions = nodes.isEmpty() ? List.of() : listSiblingPositions(indices);
    List<Hash> siblings = new ArrayList<>();
    for (int i = 0; i < siblingCount; i++) {
      siblings.add(
          i < positions.size() ? nodes.getOrDefault(positions.get(i), Hash.ZERO) : Hash.ZERO);
    }
    return siblings;
  }

  /** Remembers the nodes of {@code proof}, and returns its root, or zero if it is malformed. */
  Hash applyProof(Multiproof proof, List<Hash> leaves) {
    try {
      tree = MerkleTree.fromProof(leafCount, proof, leaves.toArray(Hash[]::new));
    } catch (VerificationException e) {
      return Hash.ZERO;
    }
    knownIndices = proof.indices();
    return tree.getRoot();
  }

  private Map<NodePosition, Hash> collectKnownNodes() {
    Map<NodePosition, Hash> nodes = new HashMap<>();
    for (int level = 0; tree != null && (leafCount - 1) >> level > 0; level++) {
      for (int leafIndex : knownIndices) {
        int left = (leafIndex >> level) & ~1;
        for (int index = left; index <= Math.min(left + 1, (leafCount - 1) >> level); index++) {
          nodes.put(new NodePosition(level, index), tree.getNode(level, index));
        }
      }
    }
    return nodes;
  }

  private List<NodePosition> listSiblingPositions(List<Integer> leafIndices) {
    List<NodePosition> positions = new ArrayList<>();
    for (int level = 0; (leafCount - 1) >> level > 0; level++) {
      for (int i = 0; i < leafIndices.size(); ) {
        int first = leafIndices.get(i) >> level;
        int last = first;
        for (; i < leafIndices.size() && leafIndices.get(i) >> level >> 1 == first >> 1; i++) {
          last = leafIndices.get(i) >> level;
        }
        if (first == last && (first ^ 1) <= (leafCount - 1) >> level) {
          positions.add(new NodePosition(level, first ^ 1));
        }
      }
    }
    return positions;
  }
}
