package io.nereid.ledger.contract;

import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.ZoneAccount;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The transfers from one zone to another: what each zone's books show, and what claims prove beyond
 * them. Each link sequence is netted once, and is received or delivered once.
 */
final class NettedLink {
  record NettedDebit(long linkSequence, long amount) {}

  record Snapshot(
      LinkTotals totals,
      Int128 nettedAmount,
      SequenceSet.Snapshot netted,
      List<NettedDebit> aboveBooks,
      SequenceSet.Snapshot proven,
      List<Instruction.Debit> undelivered,
      long deliveredCount,
      Int128 deliveredAmount,
      long announcedSequence,
      long closeRequestedAt) {
    static final Snapshot INITIAL =
        new Snapshot(
            LinkTotals.ZERO,
            Int128.ZERO,
            SequenceSet.Snapshot.EMPTY,
            List.of(),
            SequenceSet.Snapshot.EMPTY,
            List.of(),
            0,
            Int128.ZERO,
            0,
            0);
  }

  private final SequenceSet netted;

  /** The amounts of the netted debits that the sender's books do not cover, and their sum. */
  private final NavigableMap<Long, Long> aboveBooks = new TreeMap<>();

  private Int128 aboveBooksAmount = Int128.ZERO;

  /** The transfers that are received, reclaimed, delivered or in {@code undelivered}. */
  private final SequenceSet proven;

  private final NavigableMap<Long, Instruction.Debit> undelivered = new TreeMap<>();

  /** The sent cursor of the sender's books, and the received cursor of the recipient's. */
  private LinkTotals totals;

  /** What has become a debt. It never falls, whatever a stolen key signs. */
  private Int128 nettedAmount;

  // Both include the reclaims of version 1 of the rules.
  private long deliveredCount;
  private Int128 deliveredAmount;

  private long announcedSequence;

  /** The ledger block that told the recipient to close the link, or 0. */
  long closeRequestedAt;

  NettedLink(Snapshot snapshot) {
    totals = snapshot.totals;
    nettedAmount = snapshot.nettedAmount;
    netted = new SequenceSet(snapshot.netted);
    for (NettedDebit debit : snapshot.aboveBooks) {
      aboveBooks.put(debit.linkSequence, debit.amount);
      aboveBooksAmount = aboveBooksAmount.add(debit.amount);
    }
    proven = new SequenceSet(snapshot.proven);
    snapshot.undelivered.forEach(debit -> undelivered.put(debit.linkSequence(), debit));
    deliveredCount = snapshot.deliveredCount;
    deliveredAmount = snapshot.deliveredAmount;
    announcedSequence = snapshot.announcedSequence;
    closeRequestedAt = snapshot.closeRequestedAt;
  }

  Snapshot takeSnapshot() {
    return new Snapshot(
        totals,
        nettedAmount,
        netted.takeSnapshot(),
        aboveBooks.entrySet().stream()
            .map(it -> new NettedDebit(it.getKey(), it.getValue()))
            .toList(),
        proven.takeSnapshot(),
        List.copyOf(undelivered.values()),
        deliveredCount,
        deliveredAmount,
        announcedSequence,
        closeRequestedAt);
  }

  LinkTotals getTotals() {
    return totals;
  }

  long getNettedCount() {
    return netted.getPrefixLength();
  }

  long getProvenCount() {
    return proven.getPrefixLength();
  }

  boolean hasUndelivered() {
    return !undelivered.isEmpty();
  }

  /** Returns whether books that consumed {@code ledgerHeight} hold the final received cursor. */
  boolean isClosed(long ledgerHeight) {
    return closeRequestedAt > 0 && ledgerHeight >= closeRequestedAt;
  }

  /** Returns whether the transfer is received, reclaimed or delivered. */
  boolean isFinished(long linkSequence) {
    return proven.contains(linkSequence) && !undelivered.containsKey(linkSequence);
  }

  boolean isNetted(long linkSequence) {
    return netted.contains(linkSequence);
  }

  /** Applies the sender's books, and returns the new debt. */
  Int128 raiseSent(LinkTotals signed) {
    totals =
        new LinkTotals(
            Math.max(totals.sentCount(), signed.sentCount()),
            totals.sentAmount().max(signed.sentAmount()),
            totals.receivedCount(),
            totals.receivedAmount());
    netted.addPrefix(totals.sentCount());
    Map<Long, Long> covered = aboveBooks.headMap(totals.sentCount(), true);
    covered.values().forEach(amount -> aboveBooksAmount = aboveBooksAmount.subtract(amount));
    covered.clear();
    return takeNewDebt();
  }

  /** Applies the recipient's books. */
  void raiseReceived(LinkTotals signed) {
    totals =
        new LinkTotals(
            totals.sentCount(),
            totals.sentAmount(),
            Math.max(totals.receivedCount(), signed.receivedCount()),
            totals.receivedAmount().max(signed.receivedAmount()));
    proven.addPrefix(totals.receivedCount());
    undelivered.headMap(totals.receivedCount(), true).clear();
  }

  /** Records a proven debit, and returns the new debt. */
  Int128 addDebit(Instruction.Debit debit) {
    if (netted.add(debit.linkSequence())) {
      aboveBooks.put(debit.linkSequence(), debit.amount());
      aboveBooksAmount = aboveBooksAmount.add(debit.amount());
    }
    if (proven.add(debit.linkSequence())) {
      undelivered.put(debit.linkSequence(), debit);
    }
    return takeNewDebt();
  }

  /** Removes and returns up to {@code limit} debits, once the received cursor is final. */
  List<Instruction.Debit> takeDeliveries(int limit) {
    List<Instruction.Debit> deliveries = new ArrayList<>();
    Iterator<Instruction.Debit> debits = undelivered.values().iterator();
    while (debits.hasNext() && deliveries.size() < limit) {
      Instruction.Debit debit = debits.next();
      // Without this bound, a retired key could deliver money that its zone never sent. If the
      // recipient's books are ahead of the sender's, each debit here was netted by its own proof,
      // while nobody may be left to prove the received ones.
      Int128 inFlight = nettedAmount.subtract(totals.receivedAmount()).subtract(deliveredAmount);
      if (totals.sentCount() < totals.receivedCount()
          || !Int128.of(debit.amount()).isGreaterThan(inFlight)) {
        debits.remove();
        countDelivery(debit);
        deliveries.add(debit);
      }
    }
    return deliveries;
  }

  /**
   * Returns the end of the received or delivered prefix if it has grown since the last call, or 0.
   */
  long takeAnnouncement() {
    long sequence = Math.min(proven.getPrefixLength(), netted.getPrefixLength());
    sequence = undelivered.isEmpty() ? sequence : Math.min(sequence, undelivered.firstKey() - 1);
    if (sequence <= announcedSequence) {
      return 0;
    }
    announcedSequence = sequence;
    return sequence;
  }

  void recordReclaim(Instruction.Debit debit) {
    proven.add(debit.linkSequence());
    countDelivery(debit);
  }

  ZoneAccount.Reclaimed summarizeDeliveries(int recipientZone) {
    return new ZoneAccount.Reclaimed(recipientZone, deliveredCount, deliveredAmount);
  }

  private void countDelivery(Instruction.Debit debit) {
    deliveredCount++;
    deliveredAmount = deliveredAmount.add(debit.amount());
  }

  private Int128 takeNewDebt() {
    Int128 priorAmount = nettedAmount;
    nettedAmount = priorAmount.max(totals.sentAmount().add(aboveBooksAmount));
    return nettedAmount.subtract(priorAmount);
  }
}
