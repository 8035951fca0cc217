package io.nereid.protocol.evidence;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.merkle.SumNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Every leaf of a checkpoint's tree, from which an auditor recomputes its root and sum. It
 * discloses every title of the zone, so it is not public.
 */
public record TitleList(CheckpointEvidence checkpoint, List<Leaf> leaves) {
  /** The title of the channel that {@code key} has in the checkpoint's zone. */
  public record Leaf(PublicKey key, Int128 title, Hash salt) {}

  /** Returns the first epoch that the checkpoint closes. */
  public long getEpoch() {
    return checkpoint.block().header().epoch();
  }

  public SumNode computeRoot() {
    int zone = checkpoint.block().header().zone();
    List<SumNode> level =
        leaves.stream()
            .map(leaf -> SumNode.ofTitle(new Address(zone, leaf.key), leaf.title, leaf.salt))
            .toList();
    while (level.size() > 1) {
      List<SumNode> parents = new ArrayList<>();
      for (int index = 0; index < level.size(); index += 2) {
        parents.add(
            SumNode.ofChildren(
                level.get(index), index + 1 < level.size() ? level.get(index + 1) : SumNode.EMPTY));
      }
      level = parents;
    }
    return level.isEmpty() ? SumNode.EMPTY : level.get(0);
  }
}
