package io.nereid.watchtower.duty;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.Claim;
import io.nereid.watchtower.history.read.ZoneHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The transfers that this zone has sent to {@code peer}, or those that it has received from it. */
record LinkSide(int peer, boolean incoming) {
  static List<LinkSide> listAll(int zoneCount) {
    return IntStream.range(0, 2 * zoneCount)
        .mapToObj(index -> new LinkSide(index / 2, index % 2 == 1))
        .toList();
  }

  /** Returns how many transfers the zone's actionable blocks hold. */
  long countTransfers(DutyContext context) {
    LinkTotals totals = context.getLink(peer);
    return incoming ? totals.receivedCount() : totals.sentCount();
  }

  /** Returns how many of them the ledger knows, from the peer's books or from claims. */
  long countSettled(CursorView cursors) {
    CursorView.Link link = cursors.links().get(peer);
    return incoming ? link.peerNettedCount() : link.provenCount();
  }

  /**
   * Returns up to {@code limit} transfers from {@code firstSequence}, as receipts if they are
   * final.
   */
  Claim.Payments readPayments(ZoneHistory history, long firstSequence, int limit) {
    if (incoming) {
      return new Claim.Payments(List.of(), history.readReceipts(peer, firstSequence, limit));
    }
    // Each lookup of a countersignature takes several reads, and most open transfers have none.
    if (!history.hasConfirmationFrom(peer, firstSequence)) {
      return new Claim.Payments(history.readDebits(peer, firstSequence, limit), List.of());
    }
    List<DebitEvidence> debits = new ArrayList<>();
    List<Receipt> receipts = new ArrayList<>();
    for (DebitEvidence debit : history.readDebits(peer, firstSequence, limit)) {
      PageQuery query = PageQuery.ofSingle(debit.terms().sender(), debit.terms().sequence());
      Countersignature credit = history.readStates(query).states().getFirst().credit();
      if (credit == null) {
        debits.add(debit);
      } else {
        receipts.add(new Receipt(debit, credit));
      }
    }
    return new Claim.Payments(debits, receipts);
  }
}
