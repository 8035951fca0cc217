package io.nereid.protocol.evidence;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.merkle.SumNode;
import java.util.List;

/**
 * Proof that a channel's title is inside a checkpoint's sum.
 *
 * @param index the leaf; bit {@code i} is set if {@code path.get(i)} is a left sibling
 */
public record TitleProof(
    CheckpointEvidence checkpoint,
    Address channel,
    Int128 title,
    Hash salt,
    int index,
    List<SumNode> path) {
  public TitleProof {
    Ranges.require("path length", path.size(), 0, Integer.SIZE - 1);
    Ranges.require("index", index, 0, (1L << path.size()) - 1);
  }

  public SumNode computeRoot() {
    SumNode node = SumNode.ofTitle(channel, title, salt);
    for (int level = 0; level < path.size(); level++) {
      node =
          (index >> level & 1) == 0
              ? SumNode.ofChildren(node, path.get(level))
              : SumNode.ofChildren(path.get(level), node);
    }
    return node;
  }
}
