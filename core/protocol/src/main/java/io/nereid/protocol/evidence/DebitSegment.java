package io.nereid.protocol.evidence;

import io.nereid.protocol.block.Leaves;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.protocol.merkle.Multiproof;
import java.util.Arrays;
import java.util.List;

/** All the debits of one block that go to one peer zone, in link order. */
public record DebitSegment(
    SignedHeader block, Multiproof proof, long firstLinkSequence, List<SignedTransfer> transfers) {
  public DebitSegment {
    Ranges.requirePositive("transfer count", transfers.size());
    Ranges.require("first_link_sequence", firstLinkSequence, 1, Long.MAX_VALUE - transfers.size());
  }

  public int getSourceZone() {
    return block.header().zone();
  }

  public long getLastLinkSequence() {
    return firstLinkSequence + transfers.size() - 1;
  }

  /** Checks the Merkle proof, but no signature, and returns the tree that it covers. */
  public MerkleTree rebuildTree() {
    Hash[] leaves = new Hash[transfers.size()];
    Arrays.setAll(leaves, i -> Leaves.hashDebit(transfers.get(i).id(), firstLinkSequence + i));
    return Inclusion.rebuildTree(block, proof, leaves);
  }
}
