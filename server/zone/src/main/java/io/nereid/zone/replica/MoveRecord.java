package io.nereid.zone.replica;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import org.jspecify.annotations.Nullable;

/**
 * What a group's log says about the last move of one zone into or out of the group.
 *
 * <p>The topology only proposes a move. These records decide which group signs:
 *
 * <pre>
 * target: StartCopy, StateChunk..., BlockPart...                   BlockPart..., Adopt
 * source:                                 HandOver, release, Finish
 * </pre>
 *
 * <p><b>One signer.</b> {@code HandOver} appends the zone's last block in the source's log. {@code
 * Finish} follows that block's release, and deletes the state, so the source's leader has stopped
 * when it applies it. Only a replica that has applied it sends the {@link Handover}, to the one
 * group that the record names. That group adopts the zone once, since a log takes each move's
 * number once, and only with a copy that ends in the same block.
 *
 * <p><b>No lost block.</b> Every block of the source precedes the last one, so two watchtowers hold
 * it. The last block signs the state's digest, which the replay of the copy checks.
 *
 * <p><b>Old disks.</b> Raft keeps these records if one disk is lost. If all three of the source go
 * back to before {@code HandOver}, their chain lacks the released last block, so the {@link
 * SigningGuard} refuses it. The target takes no input until its first block is released, whose
 * bytes depend on the handover alone. So if its three disks go back to before {@code Adopt}, it
 * either repeats that block or is refused too. A {@linkplain ReplicaKey#isMoved moved key} never
 * starts from a cut, which would give the zone a second chain.
 *
 * <p><b>Rebuilds.</b> A record applies to one key generation. The ledger's fence separates it from
 * the next, whose key the operator gives to one group.
 *
 * @param targetGroup the first zone of the group that takes the zone
 * @param handover null until the source has finished
 */
record MoveRecord(long number, Phase phase, int targetGroup, @Nullable Handover handover) {
  /** The binary encoding uses the ordinal. */
  enum Phase {
    COPYING,
    ADOPTED,
    /** The state ends in the last block, which may be unreleased. */
    HANDING_OVER,
    HANDED_OVER,
    /** The copy was discarded, or a later key generation has started. */
    VOID
  }

  /** The end of a zone in the source's log, with the state that no block holds. */
  record Handover(
      BlockId lastBlock, Int128 netDebitCap, @Nullable SignedLedgerHeader epochHeader) {}

  MoveRecord withPhase(Phase next, @Nullable Handover nextHandover) {
    return new MoveRecord(number, next, targetGroup, nextHandover);
  }
}
