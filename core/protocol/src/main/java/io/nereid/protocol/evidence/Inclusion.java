package io.nereid.protocol.evidence;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.protocol.merkle.Multiproof;
import java.util.List;

/** A zone's signature on one entry: the signed header, and the entry's Merkle path. */
public record Inclusion(SignedHeader block, int index, List<Hash> path) {
  public Inclusion {
    Ranges.require("index", index, 0, block.header().entryCount() - 1L);
    Ranges.require("path length", path.size(), 0, Integer.SIZE);
  }

  public BlockHeader header() {
    return block.header();
  }

  /** Checks that {@code leaf} is in the header's tree. The signature is checked separately. */
  public void requireLeaf(Hash leaf) {
    rebuildTree(block, new Multiproof(List.of(index), path), new Hash[] {leaf});
  }

  /** Returns the tree of {@code leaves}, having checked its root against {@code block}. */
  static MerkleTree rebuildTree(SignedHeader block, Multiproof proof, Hash[] leaves) {
    BlockHeader header = block.header();
    MerkleTree tree = MerkleTree.fromProof(header.entryCount(), proof, leaves);
    if (!tree.getRoot().equals(header.entriesRoot())) {
      throw new VerificationException(
          "the entry is not in block " + header.height() + " of zone " + header.zone());
    }
    return tree;
  }
}
