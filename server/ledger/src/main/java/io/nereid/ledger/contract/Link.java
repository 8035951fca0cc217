package io.nereid.ledger.contract;

import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.ZoneAccount;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The cursors that one zone has signed about one peer, and the transfers that it has reclaimed. */
final class Link {
  /** A receipt: the zone's block {@code height} received the transfer at {@code linkSequence}. */
  record ProvenCredit(long linkSequence, long height) {
    static final ProvenCredit NONE = new ProvenCredit(0, 0);
  }

  record Snapshot(
      LinkTotals totals,
      ProvenCredit provenCredit,
      List<Long> reclaimedSequences,
      Int128 reclaimedAmount,
      long reclaimCursor) {
    static final Snapshot INITIAL =
        new Snapshot(LinkTotals.ZERO, ProvenCredit.NONE, List.of(), Int128.ZERO, 0);
  }

  private final Set<Long> reclaimedSequences;
  private LinkTotals totals;
  private ProvenCredit provenCredit;
  private Int128 reclaimedAmount;

  /** Every transfer up to this one is received or reclaimed. */
  private long reclaimCursor;

  Link(Snapshot snapshot) {
    totals = snapshot.totals;
    provenCredit = snapshot.provenCredit;
    reclaimedSequences = new TreeSet<>(snapshot.reclaimedSequences);
    reclaimedAmount = snapshot.reclaimedAmount;
    reclaimCursor = snapshot.reclaimCursor;
  }

  Snapshot takeSnapshot() {
    return new Snapshot(
        totals, provenCredit, List.copyOf(reclaimedSequences), reclaimedAmount, reclaimCursor);
  }

  LinkTotals getTotals() {
    return totals;
  }

  /** Returns the signed totals, with the received count that receipts prove if that is higher. */
  LinkTotals getProvenTotals() {
    return new LinkTotals(
        totals.sentCount(),
        totals.sentAmount(),
        Math.max(totals.receivedCount(), provenCredit.linkSequence),
        totals.receivedAmount());
  }

  void addReceipt(long linkSequence, long height) {
    provenCredit = new ProvenCredit(linkSequence, Math.max(height, provenCredit.height));
  }

  /** Raises the sent cursor to that of {@code signed}, and returns the newly sent amount. */
  Int128 raiseSent(LinkTotals signed) {
    Int128 priorAmount = totals.sentAmount();
    totals =
        new LinkTotals(
            Math.max(totals.sentCount(), signed.sentCount()),
            priorAmount.max(signed.sentAmount()),
            totals.receivedCount(),
            totals.receivedAmount());
    return totals.sentAmount().subtract(priorAmount);
  }

  /**
   * Applies the books of block {@code height}. They replace a receipt that they cover, whose link
   * sequence only the sender's zone signed.
   */
  void raiseReceived(LinkTotals signed, long height) {
    if (height >= provenCredit.height) {
      provenCredit = ProvenCredit.NONE;
    }
    totals =
        new LinkTotals(
            totals.sentCount(),
            totals.sentAmount(),
            Math.max(totals.receivedCount(), signed.receivedCount()),
            totals.receivedAmount().max(signed.receivedAmount()));
  }

  /** Returns false if {@code debit} was reclaimed. {@code peer} holds the peer's final cursors. */
  boolean checkReclaim(Instruction.Debit debit, LinkTotals peer) {
    long sequence = debit.linkSequence();
    if (reclaimedSequences.contains(sequence)) {
      return false;
    }
    if (sequence <= peer.receivedCount()) {
      throw new ClaimRejectedException(
          "link_sequence is %d, but the recipient's zone received up to %d",
          sequence, peer.receivedCount());
    }
    if (sequence > totals.sentCount()) {
      throw new ClaimRejectedException(
          "link_sequence is %d, but the sender zone's books cover only up to %d",
          sequence, totals.sentCount());
    }
    // Without this bound, a stolen key of the sender's zone could empty the sealed zone's slice.
    Int128 inFlight = totals.sentAmount().subtract(peer.receivedAmount()).subtract(reclaimedAmount);
    if (Int128.of(debit.amount()).isGreaterThan(inFlight)) {
      throw new ClaimRejectedException(
          "amount is %d, but the link has %s in flight", debit.amount(), inFlight);
    }
    return true;
  }

  void addReclaim(Instruction.Debit debit, LinkTotals peer) {
    reclaimedSequences.add(debit.linkSequence());
    reclaimedAmount = reclaimedAmount.add(debit.amount());
    reclaimCursor = Math.max(reclaimCursor, peer.receivedCount());
    while (reclaimedSequences.contains(reclaimCursor + 1)) {
      reclaimCursor++;
    }
  }

  long getNextReclaimSequence(LinkTotals peer) {
    // A stolen key can sign any count, and the result must not overflow.
    return Math.min(Math.max(reclaimCursor, peer.receivedCount()), Long.MAX_VALUE - 1) + 1;
  }

  ZoneAccount.Reclaimed getReclaimed(int peerZone) {
    return new ZoneAccount.Reclaimed(peerZone, reclaimedSequences.size(), reclaimedAmount);
  }
}
