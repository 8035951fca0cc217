package io.nereid.peer.watchtower;

import io.nereid.runtime.membership.ProcessNumbers;
import io.nereid.runtime.net.NodeId;
import java.util.List;

/**
 * The last block that a process of {@code watchtower} has stored, and the numbers that it knows.
 */
public record WitnessHead(NodeId watchtower, BlockId block, ProcessNumbers numbers) {
  /** Omits each process that another answer shows to be replaced: it may lack released blocks. */
  public static List<BlockId> listCurrentBlocks(List<WitnessHead> heads) {
    return heads.stream()
        .filter(head -> heads.stream().noneMatch(other -> head.isReplacedIn(other.numbers)))
        .map(WitnessHead::block)
        .toList();
  }

  public boolean isReplacedIn(ProcessNumbers known) {
    return known.get(watchtower.index()) > numbers.get(watchtower.index());
  }
}
