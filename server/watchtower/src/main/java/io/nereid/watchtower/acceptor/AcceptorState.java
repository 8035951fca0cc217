package io.nereid.watchtower.acceptor;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.ReleaseTopics.Standing;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one zone in the acceptor. It was true when the blocks that history has were the
 * released ones, so an answer from it is like a delayed message.
 *
 * @param fence null until the first fresh or borrowed ledger head
 * @param lease that of the ledger's last answer, never a borrowed one
 * @param synced the end of the synced chain
 * @param isReplicated two disks hold every released block
 * @param recovery whether blocks that an earlier process acknowledged may be missing
 * @param contradiction why the chain contradicts the ledger, if it does
 * @param lostBlocks the released blocks that no node has supplied for a while, if any
 */
public record AcceptorState(
    int zone,
    @Nullable ZoneFence fence,
    Lease lease,
    Standing standing,
    BlockId synced,
    boolean isReplicated,
    Recovery recovery,
    @Nullable String contradiction,
    @Nullable String lostBlocks,
    long rejectedCount,
    long repairedCount) {
  /**
   * How far the chain is known to be complete.
   *
   * @param isAwaitingBackfill it is recovering, and the zone is not sealed or a peer may offer more
   * @param isOutdated the zone is sealed, and a peer that is in contact has released more of it
   * @param isWitness the chain holds every block that this watchtower has acknowledged
   * @param isReadWitness its head may also show a peer that its reads are current
   * @param incarnations for each of the zone's watchtowers, the number of its newest process, or 0
   * @param sufficientPeers while it is recovering, the peers that would end that if the other one
   *     were lost
   */
  public record Recovery(
      boolean isRecovering,
      boolean isAwaitingBackfill,
      boolean isOutdated,
      boolean isWitness,
      boolean isReadWitness,
      List<Long> incarnations,
      List<NodeId> sufficientPeers) {}
}
