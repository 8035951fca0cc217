package io.nereid.watchtower.history.log;

import io.nereid.protocol.api.CanonicalReferences;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.watchtower.block.BlockLocation;
import io.nereid.watchtower.history.log.IndexKeys.Kind;
import io.nereid.watchtower.index.IndexKey;
import io.nereid.watchtower.index.RecordArray;
import java.util.Map;
import java.util.TreeMap;

/** Derives the index records of one block. */
public final class BlockIndexer {
  private final IndexKeys keys;
  private final int zone;
  private final long height;
  private final RecordArray records;
  private final Map<Integer, Long> lastDebits = new TreeMap<>();
  private final Map<Integer, Long> lastCredits = new TreeMap<>();

  private BlockIndexer(IndexKeys keys, BlockHeader header) {
    this.keys = keys;
    this.zone = header.zone();
    this.height = header.height();
    this.records = new RecordArray(2 * header.entryCount() + 1);
  }

  /** Returns the records of {@code block}, which is at {@code location} of the log. */
  public static RecordArray indexBlock(IndexKeys keys, SignedBlock block, BlockLocation location) {
    BlockIndexer indexer = new BlockIndexer(keys, block.header());
    for (int offset = 0; offset < block.entries().size(); offset++) {
      indexer.indexEntry(block.entries().get(offset), offset);
    }
    indexer.lastDebits.forEach((peer, last) -> indexer.addLink(Kind.LINK_DEBITS, peer, last, 0));
    indexer.lastCredits.forEach((peer, last) -> indexer.addLink(Kind.LINK_CREDITS, peer, last, 0));
    indexer.records.add(
        keys.getZoneKey(Kind.BLOCKS, indexer.zone),
        indexer.height,
        location.position(),
        location.outlineOffset());
    return indexer.records;
  }

  private void indexEntry(Entry entry, int offset) {
    switch (entry) {
      case Entry.Debit debit -> {
        Transfer terms = debit.transfer().terms();
        addChainElement(Kind.STATES, terms.sender(), terms.reference(), terms.sequence(), offset);
        addPaymentLookups(terms, offset);
        records.add(keys.getTransferKey(debit.transfer().id()), zone, height, offset);
        if (debit.linkSequence() > 0) {
          addLinkOrigin(Kind.LINK_DEBITS, terms.recipient().zone(), debit.linkSequence());
          lastDebits.put(terms.recipient().zone(), debit.linkSequence());
        }
      }
      case Entry.Credit credit -> {
        Transfer terms = credit.transfer().terms();
        long sequence = credit.opening().creditSequence();
        addChainElement(Kind.CREDITS, terms.recipient(), terms.reference(), sequence, offset);
        if (credit.linkSequence() > 0) {
          addLinkOrigin(Kind.LINK_CREDITS, terms.sender().zone(), credit.linkSequence());
          lastCredits.put(terms.sender().zone(), credit.linkSequence());
        }
      }
      case Entry.LedgerCredit(LedgerEvent.Credited event, CreditOpening opening) -> {
        addChainElement(Kind.CREDITS, event.channel(), "", opening.creditSequence(), offset);
        records.add(
            keys.getSourceKey(Kind.DEPOSITS, event.channel(), event.sourceId()),
            opening.creditSequence(),
            height,
            offset);
        LedgerEvent.LinkPosition link = event.reclaimed();
        if (link != null) {
          IndexKey key =
              keys.getZoneKey(Kind.RECLAIM, zone, link.recipientZone(), link.linkSequence());
          records.add(key, height, height, offset);
        }
      }
      case Entry.Confirmation(CreditSegment segment) ->
          addLink(
              Kind.CONFIRMATIONS,
              segment.getRecipientZone(),
              segment.getLastLinkSequence(),
              offset);
      case Entry.LedgerNotice(LedgerEvent.Delivered delivered) ->
          addLink(Kind.DELIVERIES, delivered.recipientZone(), delivered.linkSequence(), offset);
      case Entry.DelegateRevoked(Revocation revocation) ->
          records.add(keys.getRevocationKey(revocation.terms()), height, height, offset);
      case Entry.Refusal refusal ->
          records.add(keys.getTransferKey(refusal.transferId()), zone, height, offset);
      case Entry.Checkpoint checkpoint ->
          records.add(
              keys.getZoneKey(Kind.CHECKPOINTS, zone), checkpoint.nextEpoch() - 1, height, offset);
      default -> {}
    }
  }

  private void addChainElement(
      Kind kind, Address channel, String reference, long sequence, int offset) {
    records.add(keys.getChannelKey(kind, channel, null), sequence, height, offset);
    if (!reference.isEmpty()) {
      records.add(keys.getChannelKey(kind, channel, reference), sequence, height, offset);
    }
  }

  private void addPaymentLookups(Transfer terms, int offset) {
    if (terms.reference().isEmpty()) {
      return;
    }
    IndexKey key = keys.getPaymentKey(terms.sender(), terms.recipient(), terms.reference());
    records.add(key, terms.sequence(), height, offset);
    // The first release signed any spelling, and a wallet cannot search for all of them.
    String canonical = CanonicalReferences.canonicalize(terms.reference());
    if (!canonical.equals(terms.reference())) {
      records.add(
          keys.getPaymentKey(terms.sender(), terms.recipient(), canonical),
          terms.sequence(),
          height,
          offset);
    }
    RefundReference.parse(terms.reference())
        .map(refund -> keys.getSourceKey(Kind.REFUNDS, terms.sender(), refund.paymentId()))
        .ifPresent(refundKey -> records.add(refundKey, terms.sequence(), height, offset));
  }

  /** An entry at sequence 0 shows a lookup that the archived runs hold nothing earlier. */
  private void addLinkOrigin(Kind kind, int peerZone, long linkSequence) {
    if (linkSequence == 1) {
      addLink(kind, peerZone, 0, 0);
    }
  }

  private void addLink(Kind kind, int peerZone, long lastLinkSequence, int offset) {
    records.add(keys.getZoneKey(kind, zone, peerZone), lastLinkSequence, height, offset);
  }
}
