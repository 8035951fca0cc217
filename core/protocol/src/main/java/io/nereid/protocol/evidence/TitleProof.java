package io.nereid.protocol.evidence;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.merkle.SumNode;
import java.util.List;

/**
 * Proof that a channel's title is a leaf of a checkpoint's tree. It holds only salted hashes of
 * other titles.
 *
 * @param index the leaf; bit {@code i} is set if {@code path.get(i)} is a left sibling
 */
public record TitleProof(
    CheckpointEvidence checkpoint,
    Address channel,
    Int128 title,
    Hash salt,
    int index,
    List<Hash> path) {
  public TitleProof {
    Ranges.require("path length", path.size(), 0, Integer.SIZE - 1);
    Ranges.require("index", index, 0, (1L << path.size()) - 1);
  }

  public Hash computeRoot() {
    Hash node = SumNode.ofTitle(channel, title, salt).hash();
    for (int level = 0; level < path.size(); level++) {
      node =
          (index >> level & 1) == 0
              ? SumNode.hashChildren(node, path.get(level))
              : SumNode.hashChildren(path.get(level), node);
    }
    return node;
  }
}
