package io.nereid.protocol.evidence;

import io.nereid.protocol.block.Leaves;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.protocol.merkle.Multiproof;
import java.util.Arrays;
import java.util.List;

/** All the credits of one block that come from one peer zone, in link order. */
public record CreditSegment(
    SignedHeader block, Multiproof proof, long firstLinkSequence, List<Item> credits) {
  /** The contents of one credit leaf. */
  public record Item(Hash transferId, Hash creditStateHash) {}

  public CreditSegment {
    Ranges.requirePositive("credit count", credits.size());
    Ranges.require("first_link_sequence", firstLinkSequence, 1, Long.MAX_VALUE - credits.size());
  }

  public int getRecipientZone() {
    return block.header().zone();
  }

  public long getLastLinkSequence() {
    return firstLinkSequence + credits.size() - 1;
  }

  /** Checks the Merkle proof, but no signature, and returns the tree that it covers. */
  public MerkleTree rebuildTree() {
    Hash[] leaves = new Hash[credits.size()];
    Arrays.setAll(
        leaves, i -> Leaves.hashCredit(credits.get(i).transferId, credits.get(i).creditStateHash));
    return Inclusion.rebuildTree(block, proof, leaves);
  }

  /** Returns the countersignature at {@code offset}, given {@link #rebuildTree}'s result. */
  public Countersignature getCountersignature(MerkleTree tree, int offset) {
    int index = proof.indices().get(offset);
    return new Countersignature(
        credits.get(offset).creditStateHash, new Inclusion(block, index, tree.getPath(index)));
  }
}
