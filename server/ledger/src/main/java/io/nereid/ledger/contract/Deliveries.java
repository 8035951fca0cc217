package io.nereid.ledger.contract;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Finishes the payments that a sealed zone cannot. A signed debit belongs to its payee: the ledger
 * subtracts it from the payer's exit, nets it, and delivers it unless the payee's zone has booked
 * it.
 */
final class Deliveries {
  /** Bounds a block's events. */
  private static final int MAX_DELIVERIES_PER_BLOCK = 2_000;

  private static final int MAX_DEFERRED_PER_ZONE = 100_000;

  /** For all zones together, about 60 MB. Every block scans them. */
  private static final int MAX_DEFERRED = 200_000;

  /** Bounds a block's work on deferred payments, after a seal and before one each. */
  private static final int MAX_RECORDED_PER_BLOCK = 4_096;

  /** No countersignature has this entry index, since a debit or an arrival precedes each. */
  private static final int INFERRED_INDEX = 0;

  record Snapshot(List<Instruction.Payment> deferred, List<Instruction.Debit> sameZoneDebits) {
    static final Snapshot INITIAL = new Snapshot(List.of(), List.of());
  }

  private final Rules rules;
  private final List<ZoneRecord> zones;
  private final Pool pool;
  private final CreditRanges creditRanges;
  private final List<LedgerEvent> events;
  private final LongSupplier ledgerHeight;

  /** By sender zone and transfer id, the payments that wait for a seal, for books or for a key. */
  private final List<Map<Hash, Instruction.Payment>> deferred;

  /** By zone, the same-zone debits above its books, which wait for those to freeze. */
  private final List<Deque<Instruction.Debit>> sameZoneDebits;

  /** The channels whose payouts this block has changed. A merchant's is recomputed once. */
  private final Set<Address> changedChannels = new LinkedHashSet<>();

  Deliveries(
      Rules rules,
      List<ZoneRecord> zones,
      Pool pool,
      CreditRanges creditRanges,
      List<LedgerEvent> events,
      LongSupplier ledgerHeight,
      Snapshot snapshot) {
    this.rules = rules;
    this.zones = zones;
    this.pool = pool;
    this.creditRanges = creditRanges;
    this.events = events;
    this.ledgerHeight = ledgerHeight;
    deferred =
        Stream.<Map<Hash, Instruction.Payment>>generate(LinkedHashMap::new)
            .limit(Genesis.MAX_ZONES)
            .toList();
    sameZoneDebits =
        Stream.<Deque<Instruction.Debit>>generate(ArrayDeque::new)
            .limit(Genesis.MAX_ZONES)
            .toList();
    snapshot.deferred.forEach(
        payment -> getDeferred(payment.debit()).put(payment.debit().id(), payment));
    snapshot.sameZoneDebits.forEach(debit -> sameZoneDebits.get(debit.sender().zone()).add(debit));
  }

  Snapshot takeSnapshot() {
    return new Snapshot(
        deferred.stream().flatMap(zone -> zone.values().stream()).toList(),
        sameZoneDebits.stream().flatMap(Deque::stream).toList());
  }

  /** Rejects a claim that only the limit keeps out, so that its sender files it again. */
  boolean checkPayments(List<Instruction.Payment> payments) {
    if (payments.stream().anyMatch(this::checkPayment)) {
      return true;
    }
    for (Instruction.Payment payment : payments) {
      if (checkPayment(payment, true)) {
        throw new ClaimRejectedException(
            "%d payments of zone %d already wait for a seal, and the ledger has no room for more; file this one after the seal",
            getDeferred(payment.debit()).size(), payment.debit().sender().zone());
      }
    }
    return false;
  }

  /** Like {@link #checkPayments}, for the debits of an exit's evidence. */
  boolean checkUnsettledDebits(List<Instruction.Debit> debits) {
    return !rules.isBeforeV3()
        && checkPayments(
            debits.stream()
                .filter(this::isUnsettled)
                .map(debit -> new Instruction.Payment(debit, null, 0))
                .toList());
  }

  /** Returns whether {@link #addPayment} would change anything. */
  boolean checkPayment(Instruction.Payment payment) {
    return checkPayment(payment, false);
  }

  private boolean checkPayment(Instruction.Payment payment, boolean ignoresLimit) {
    Instruction.Debit debit = payment.debit();
    Incomes.Income income = getRecipient(debit).incomes.find(debit);
    if (income != null
        && (hasReceipt(income, payment) || removeFalseCredit(payment).creditBlock() == null)) {
      return false;
    } else if (isRecordable(payment) || isRecordableEarly(payment) || startsCountdown(debit)) {
      return true;
    }
    Instruction.Payment known = getDeferred(debit).get(debit.id());
    if (known != null) {
      return known.creditBlock() == null && payment.creditBlock() != null;
    }
    return needsDeferral(debit) && (ignoresLimit || hasRoom(debit));
  }

  /** A receipt replaces an inferred credit, whose position is only a lower bound. */
  private boolean hasReceipt(Incomes.Income income, Instruction.Payment offered) {
    Provenance known = income.creditBlock();
    Provenance credit = offered.creditBlock();
    if (known == null
        || credit == null
        || rules.isBeforeV3()
        || income.creditIndex() != INFERRED_INDEX) {
      return known != null;
    }
    return !credit
        .toPosition(offered.creditIndex())
        .isGreaterThan(known.toPosition(INFERRED_INDEX));
  }

  void addPayment(Instruction.Payment payment, long height) {
    addPayment(payment, false, height);
  }

  /** Returns whether {@code payment} takes effect now only if a watchtower files it. */
  boolean awaitsWitness(Instruction.Payment payment) {
    return canInferCredit(payment)
        || (needsWitness(payment)
            && isRecordableIfWitnessed(payment)
            && getRecipient(payment.debit()).incomes.find(payment.debit()) == null);
  }

  void addWitnessed(Instruction.Payment payment) {
    Instruction.Debit debit = payment.debit();
    if (canInferCredit(payment)) {
      ZoneRecord recipient = getRecipient(debit);
      Provenance block =
          new Provenance(
              recipient.zone,
              recipient.authority.getBooks().generation(),
              creditRanges.takeCreditHeight(debit));
      recordPayment(new Instruction.Payment(debit, block, INFERRED_INDEX));
    } else if (awaitsWitness(payment)) {
      recordPayment(payment);
    }
  }

  /**
   * Returns whether the books of a zone in the fallback show the credit of a debit that has no
   * receipt. Nothing delivers such a transfer, and its payee may never have read it.
   */
  private boolean canInferCredit(Instruction.Payment payment) {
    Instruction.Debit debit = payment.debit();
    ZoneRecord recipient = getRecipient(debit);
    if (payment.creditBlock() != null || !recipient.authority.isInFallback()) {
      return false;
    }
    Incomes.Income income = recipient.incomes.find(debit);
    return (income == null || income.creditBlock() == null)
        && isRecordableIfWitnessed(payment)
        && creditRanges.covers(debit);
  }

  /**
   * Takes a debit of an exit's evidence, which its owner need not file again after a seal.
   *
   * @param filesExit true for a channel's first claim, whose debits no limit keeps out
   */
  void addDebitIfUnsettled(Instruction.Debit debit, boolean filesExit, long height) {
    if (isUnsettled(debit)) {
      addPayment(new Instruction.Payment(debit, null, 0), filesExit && !rules.isBeforeV3(), height);
    }
  }

  private void addPayment(Instruction.Payment payment, boolean ignoresLimit, long height) {
    if (!checkPayment(payment, ignoresLimit)) {
      return;
    }
    Instruction.Debit debit = payment.debit();
    if (isRecordable(payment) || isRecordableEarly(payment)) {
      recordPayment(payment);
      return;
    }
    if (startsCountdown(debit)) {
      getSender(debit).authority.requestClose(height);
    }
    getDeferred(debit)
        .merge(debit.id(), payment, (known, _) -> known.creditBlock() == null ? payment : known);
  }

  private boolean isUnsettled(Instruction.Debit debit) {
    return !debit.recipient().isLedgerAccount() && !isInBothBooks(debit);
  }

  /** Rejects while the books of {@code zone} hold a credit that has not become a debt to it. */
  void requireNettedCredits(int zone) {
    for (ZoneRecord sender : zones) {
      NettedLink link = sender.links.get(zone);
      if (link.getNettedCount() < link.getTotals().receivedCount()) {
        throw new ClaimRejectedException(
            "zone %d has credited %d transfers from zone %d, but only %d are netted",
            zone, link.getTotals().receivedCount(), sender.zone, link.getNettedCount());
      }
    }
  }

  /**
   * Records the deferred payments that count now, and drops those that their zones have settled.
   * Returns true if payments of a sealed zone are left for the next block.
   */
  boolean recordDeferredPayments() {
    int limit = rules.isBeforeV3() ? Integer.MAX_VALUE : MAX_RECORDED_PER_BLOCK;
    int sealedCount = 0;
    int earlyCount = 0;
    for (Map<Hash, Instruction.Payment> payments : deferred) {
      Iterator<Instruction.Payment> iterator = payments.values().iterator();
      while (iterator.hasNext()) {
        Instruction.Payment payment = iterator.next();
        if (isRecordable(payment)
            ? sealedCount++ < limit
            : isRecordableEarly(payment) && earlyCount++ < limit) {
          iterator.remove();
          if (checkPayment(payment)) {
            recordPayment(payment);
          }
        } else if (!needsDeferral(payment.debit()) || (!rules.isBeforeV3() && isVoid(payment))) {
          iterator.remove();
        }
      }
    }
    return sealedCount > limit;
  }

  /** Ends block {@code height}, after the debts have been settled and before the payouts. */
  void deliverPayments(long height, int window) {
    int limit = MAX_DELIVERIES_PER_BLOCK;
    for (ZoneRecord sender : zones) {
      for (ZoneRecord recipient : zones) {
        limit -=
            sender.zone == recipient.zone
                ? deliverWithinZone(sender, limit)
                : deliverOnLink(sender, recipient, height, limit);
        requestCloseIfOverdue(sender.links.get(recipient.zone), recipient, height, window);
      }
    }
    changedChannels.forEach(channel -> zones.get(channel.zone()).exits.updatePayout(channel.key()));
    changedChannels.clear();
  }

  /**
   * A delivery waits until the recipient's zone closes the link or is sealed. No watchtower
   * requests that for a transfer that is already proven, and the zone may have no owner left to
   * exit.
   */
  private static void requestCloseIfOverdue(
      NettedLink link, ZoneRecord recipient, long height, int window) {
    if (link.hasUndelivered()
        && link.closeRequestedAt > recipient.authority.getBooks().ledgerHeight()
        && height - link.closeRequestedAt >= window / 2
        && recipient.authority.acceptsCloseRequest()) {
      recipient.authority.requestClose(height);
    }
  }

  private int deliverWithinZone(ZoneRecord zone, int limit) {
    Deque<Instruction.Debit> debits = sameZoneDebits.get(zone.zone);
    int count = 0;
    while (zone.authority.isFrozen() && count < limit && !debits.isEmpty()) {
      Instruction.Debit debit = debits.removeFirst();
      if (!isInBothBooks(debit)) {
        deliver(debit, false);
        count++;
      }
    }
    return count;
  }

  private int deliverOnLink(ZoneRecord sender, ZoneRecord recipient, long height, int limit) {
    NettedLink link = sender.links.get(recipient.zone);
    if (sender.authority.isSealed()
        && !recipient.authority.isSealed()
        && link.closeRequestedAt == 0) {
      link.closeRequestedAt = height;
      events.add(new LedgerEvent.LinkClosed(recipient.zone, sender.zone));
    }
    boolean frozen = recipient.authority.isFrozen();
    boolean closed = link.isClosed(recipient.authority.getBooks().ledgerHeight());
    // A delivery that the sender's zone has not paid for would come out of the other payees' money.
    if (!(frozen || closed) || pool.getDebt(sender.zone, recipient.zone).signum() > 0) {
      return 0;
    }
    List<Instruction.Debit> debits = link.takeDeliveries(limit);
    for (Instruction.Debit debit : debits) {
      deliver(debit, !frozen);
    }
    long sequence = frozen ? link.takeAnnouncement() : 0;
    if (sequence > 0) {
      events.add(new LedgerEvent.Delivered(sender.zone, recipient.zone, sequence));
    }
    return debits.size();
  }

  private void deliver(Instruction.Debit debit, boolean asDeposit) {
    Address payee = debit.recipient();
    if (asDeposit) {
      getRecipient(debit).recordDeposit(payee.key(), debit.amount());
      events.add(new LedgerEvent.Credited(payee, debit.id(), debit.amount(), null));
    } else {
      getRecipient(debit).recordDelivery(debit);
      changedChannels.add(payee);
    }
    events.add(new LedgerEvent.PaymentDelivered(payee, debit.id(), debit.amount(), asDeposit));
  }

  private void recordPayment(Instruction.Payment offered) {
    Instruction.Payment payment = removeFalseCredit(offered);
    Instruction.Debit debit = payment.debit();
    ZoneRecord sender = getSender(debit);
    ZoneRecord recipient = getRecipient(debit);
    boolean isNew = recipient.incomes.find(debit) == null;
    recipient.incomes.addPayment(payment);
    sender.records.addDebit(debit);
    if (!debit.isSameZone()) {
      pool.addDebt(sender.zone, recipient.zone, getLink(debit).addDebit(debit));
    } else if (isNew && !isInBothBooks(debit)) {
      sameZoneDebits.get(sender.zone).add(debit);
    }
    changedChannels.add(debit.sender());
    changedChannels.add(debit.recipient());
  }

  /**
   * A zone credits no transfer after it has closed the link. Its signature of such a transfer's id
   * is that of a delivery's deposit, which the channel's deposit total holds already.
   */
  private Instruction.Payment removeFalseCredit(Instruction.Payment payment) {
    Instruction.Debit debit = payment.debit();
    NettedLink link = getLink(debit);
    boolean isFalse =
        !rules.isBeforeV3()
            && link.isClosed(getRecipient(debit).authority.getBooks().ledgerHeight())
            && debit.linkSequence() > link.getTotals().receivedCount();
    return isFalse ? new Instruction.Payment(debit, null, 0) : payment;
  }

  /**
   * One that both books cover is neither netted nor delivered, so it need not wait for the seal.
   */
  private boolean isRecordableEarly(Instruction.Payment payment) {
    Instruction.Debit debit = payment.debit();
    Provenance credit = payment.creditBlock();
    return !rules.isBeforeV3()
        && isInBothBooks(debit)
        && getSender(debit).authority.isSettled(debit.provenance())
        && (credit == null || getRecipient(debit).authority.isSettled(credit))
        && (mayBeSealed(debit)
            || (credit != null && getRecipient(debit).exits.contains(debit.recipient().key())));
  }

  /**
   * Returns whether a payout may come to depend on {@code debit}. A countdown can end without
   * books, so that holds for an unsettled one whether or not a countdown runs.
   */
  private boolean needsDeferral(Instruction.Debit debit) {
    return mayBeSealed(debit) || (!rules.isBeforeV3() && !isInBothBooks(debit));
  }

  private boolean isVoid(Instruction.Payment payment) {
    Instruction.Debit debit = payment.debit();
    Provenance credit = payment.creditBlock();
    return getSender(debit).authority.isVoid(debit.provenance())
        || (credit != null && getRecipient(debit).authority.isVoid(credit));
  }

  /** Settled payments get only half of the room, so that old receipts keep no debit out. */
  private boolean hasRoom(Instruction.Debit debit) {
    if (rules.isBeforeV3()) {
      return getDeferred(debit).size() < MAX_DEFERRED_PER_ZONE;
    }
    int divisor = isInBothBooks(debit) ? 2 : 1;
    return getDeferred(debit).size() < MAX_DEFERRED_PER_ZONE / divisor
        && deferred.stream().limit(zones.size()).mapToInt(Map::size).sum() < MAX_DEFERRED / divisor;
  }

  private boolean isRecordable(Instruction.Payment payment) {
    return isRecordableIfWitnessed(payment) && !needsWitness(payment);
  }

  /**
   * Books hold only a link's sums, so a retired key can sign another transfer at the position of
   * one in flight. The watchtowers have a fallback window to file the true one, which a valid
   * countersignature identifies too.
   */
  private boolean needsWitness(Instruction.Payment payment) {
    Instruction.Debit debit = payment.debit();
    ZoneAuthority sender = getSender(debit).authority;
    if (rules.isBeforeV3()
        || !sender.isRetired(debit.provenance().generation())
        || isInBothBooks(debit)) {
      return false;
    }
    Provenance credit = payment.creditBlock();
    boolean isCountersigned =
        credit != null && !getRecipient(debit).authority.isRetired(credit.generation());
    return !(isCountersigned
        || isWitnessOverdue(sender)
        || isWitnessOverdue(getRecipient(debit).authority));
  }

  /** The watchtowers of both zones file a link's transfers from the seal of either. */
  private boolean isWitnessOverdue(ZoneAuthority zone) {
    return zone.isInFallback()
        || (zone.isSealed()
            && ledgerHeight.getAsLong() - zone.getSealedAt() >= rules.activation.fallbackWindow());
  }

  private boolean isRecordableIfWitnessed(Instruction.Payment payment) {
    Instruction.Debit debit = payment.debit();
    ZoneAuthority sender = getSender(debit).authority;
    ZoneAuthority recipient = getRecipient(debit).authority;
    // Above the books, a retired key could sign any amount. Its true debits arrive with the books
    // of a rebuild or of a watchtower, unless the fallback begins.
    boolean unverifiable =
        sender.isRetired(debit.provenance().generation())
            && !sender.isInFallback()
            && !isInSenderBooks(debit);
    return (sender.isSealed() || recipient.isSealed())
        && sender.isUsable(debit.provenance())
        && !unverifiable
        && (payment.creditBlock() == null || recipient.isUsable(payment.creditBlock()));
  }

  private boolean startsCountdown(Instruction.Debit debit) {
    ZoneAuthority sender = getSender(debit).authority;
    return !debit.isSameZone()
        && !getLink(debit).isNetted(debit.linkSequence())
        && sender.acceptsCloseRequest()
        && !sender.isRetired(debit.provenance().generation());
  }

  private boolean mayBeSealed(Instruction.Debit debit) {
    return getSender(debit).isSealedOrCountingDown()
        || getRecipient(debit).isSealedOrCountingDown();
  }

  private boolean isInSenderBooks(Instruction.Debit debit) {
    return debit.isSameZone()
        ? debit.provenance().height() <= getSender(debit).authority.getBooks().height()
        : debit.linkSequence() <= getLink(debit).getTotals().sentCount();
  }

  boolean isInBothBooks(Instruction.Debit debit) {
    return isInSenderBooks(debit)
        && (debit.isSameZone()
            || debit.linkSequence() <= getLink(debit).getTotals().receivedCount());
  }

  private Map<Hash, Instruction.Payment> getDeferred(Instruction.Debit debit) {
    return deferred.get(debit.sender().zone());
  }

  private NettedLink getLink(Instruction.Debit debit) {
    return getSender(debit).links.get(debit.recipient().zone());
  }

  private ZoneRecord getSender(Instruction.Debit debit) {
    return zones.get(debit.sender().zone());
  }

  private ZoneRecord getRecipient(Instruction.Debit debit) {
    return zones.get(debit.recipient().zone());
  }
}
