package io.nereid.watchtower.store.read;

import io.nereid.peer.watchtower.QueryTopics.LinkCredit;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.ProvenEntries;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.watchtower.index.IndexEntry;
import io.nereid.watchtower.index.IndexKey;
import io.nereid.watchtower.store.log.IndexKeys.Kind;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the countersignatures of one zone's cross-zone debits, for one query: in the recipient
 * zone's blocks up to the link's cursor, or in the zone's own confirmations.
 */
final class Countersignatures {
  private final BlockReader blocks;
  private @Nullable List<Long> confirmedCounts;

  Countersignatures(BlockReader blocks) {
    this.blocks = blocks;
  }

  /** Returns the credit at {@code linkSequence} from {@code senderZone}, if it is indexed. */
  static @Nullable LinkCredit findLinkCredit(BlockReader blocks, int senderZone, long linkSequence) {
    IndexKey key = blocks.keys.getZoneKey(Kind.LINK_CREDITS, blocks.zone, senderZone);
    IndexEntry last = blocks.index.findCeiling(key, linkSequence);
    if (last == null) {
      return null;
    }
    long height = last.location();
    long startIndex =
        last.offset() > 0
            ? last.offset() - (last.sequence() - linkSequence)
            : blocks.readBlock(height).getHeader().entryCount() - 1;
    return blocks
        .readEvidence(height, block -> searchBackward(block, startIndex, senderZone, linkSequence))
        .orElse(null);
  }

  /** Returns the {@code pending} debit as later blocks show it. */
  StateRecord completeRecord(StateRecord pending) {
    DebitEvidence debit = pending.state().debit();
    int peerZone = debit.terms().recipient().zone();
    long linkSequence = debit.linkSequence();
    boolean isBelowCursor = linkSequence <= readCursor(peerZone);
    Countersignature credit = isBelowCursor ? findInPeerBlocks(debit) : null;
    credit = credit != null ? credit : findInConfirmations(peerZone, linkSequence);
    if (credit != null) {
      return StateRecord.ofFinal(pending.state(), credit);
    } else if (isBelowCursor) {
      // This copy of the peer's chain lags or is damaged, so the caller asks another watchtower.
      return pending;
    }
    IndexKey reclaimKey = blocks.keys.getZoneKey(Kind.RECLAIM, blocks.zone, peerZone, linkSequence);
    if (blocks.index.findLast(reclaimKey) != null) {
      return new StateRecord(pending.state(), StateRecord.Status.RECLAIMED, null);
    }
    return findOnLink(Kind.DELIVERIES, peerZone, linkSequence) == null
        ? pending
        : new StateRecord(pending.state(), StateRecord.Status.DELIVERED, null);
  }

  private long readCursor(int peerZone) {
    if (confirmedCounts == null) {
      IndexEntry last = blocks.index.findLast(blocks.keys.getZoneKey(Kind.CURSORS, blocks.zone));
      confirmedCounts =
          last == null
              ? List.of()
              : blocks.readEvidence(
                  last.location(),
                  block -> ((Entry.Cursors) block.getEntry(last.offset())).confirmedCounts());
    }
    return peerZone < confirmedCounts.size() ? confirmedCounts.get(peerZone) : 0;
  }

  private @Nullable Countersignature findInPeerBlocks(DebitEvidence debit) {
    LinkCredit credit =
        blocks.readPeer(
            debit.terms().recipient().zone(),
            peer -> findLinkCredit(peer, blocks.zone, debit.linkSequence()));
    return credit != null && credit.transferId().equals(debit.transfer().id())
        ? credit.countersignature()
        : null;
  }

  private @Nullable Countersignature findInConfirmations(int peerZone, long linkSequence) {
    IndexEntry entry = findOnLink(Kind.CONFIRMATIONS, peerZone, linkSequence);
    if (entry == null) {
      return null;
    }
    return blocks
        .<Optional<Countersignature>>readEvidence(
            entry.location(),
            block ->
                block.getEntry(entry.offset()) instanceof Entry.Confirmation(CreditSegment segment)
                        && segment.firstLinkSequence() <= linkSequence
                    ? Optional.of(
                        block.getConfirmedCountersignature(entry.offset(), linkSequence, blocks))
                    : Optional.empty())
        .orElse(null);
  }

  private @Nullable IndexEntry findOnLink(Kind kind, int peerZone, long linkSequence) {
    return blocks.index.findCeiling(blocks.keys.getZoneKey(kind, blocks.zone, peerZone), linkSequence);
  }

  /** A link's credits ascend, so one that is n positions later is at least n entries later. */
  private static Optional<LinkCredit> searchBackward(
      ProvenEntries block, long startIndex, int senderZone, long linkSequence) {
    long index = startIndex;
    while (index >= 0) {
      long distance =
          block.getEntry((int) index) instanceof Entry.Credit credit
                  && credit.transfer().terms().sender().zone() == senderZone
              ? credit.linkSequence() - linkSequence
              : 1;
      if (distance <= 0) {
        return distance == 0 ? Optional.of(extractCredit(block, (int) index)) : Optional.empty();
      }
      index -= distance;
    }
    return Optional.empty();
  }

  private static LinkCredit extractCredit(ProvenEntries block, int index) {
    Entry.Credit credit = (Entry.Credit) block.getEntry(index);
    return new LinkCredit(
        credit.transfer().id(),
        new Countersignature(credit.toCreditState().computeHash(), block.getInclusion(index)));
  }
}
