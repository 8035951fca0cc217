package io.nereid.ledger.contract;

import io.nereid.ledger.table.TableSet;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.protocol.ledger.ZoneDisputes;
import io.nereid.protocol.ledger.ZoneKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** All that the contract records about one zone, except its money in the {@link Pool}. */
final class ZoneRecord {
  /** Only a snapshot of format 3 has {@code incomes}. Later ones hold them in tables. */
  record Snapshot(
      ZoneAuthority.Snapshot authority,
      List<NettedLink.Snapshot> links,
      List<Incomes.Income> incomes,
      Approvals.Snapshot approvals,
      Exits.Snapshot exits,
      long nextWithdrawalSequence,
      List<PayoutQueue.Payout> payouts,
      Int128 depositsTotal,
      Int128 withdrawalsPaid,
      Int128 exitPayoutsPaid) {
    static Snapshot createInitial(List<ZoneKey> keys, int zoneCount, long registeredAt) {
      return new Snapshot(
          ZoneAuthority.Snapshot.createInitial(keys, registeredAt),
          Collections.nCopies(zoneCount, NettedLink.Snapshot.INITIAL),
          List.of(),
          Approvals.Snapshot.INITIAL,
          Exits.Snapshot.INITIAL,
          1,
          List.of(),
          Int128.ZERO,
          Int128.ZERO,
          Int128.ZERO);
    }
  }

  final int zone;
  final Rules rules;
  final ZoneAuthority authority;

  /** The links from this zone, by recipient zone. */
  final List<NettedLink> links;

  final Incomes incomes;
  final Approvals approvals;
  final Exits exits;
  final Withdrawals withdrawals;
  final PayoutQueue payouts;
  final ChannelRecords records;
  private Int128 depositsTotal;
  private Int128 withdrawalsPaid;
  private Int128 exitPayoutsPaid;

  ZoneRecord(
      int zone,
      Snapshot snapshot,
      Rules rules,
      Incomes incomes,
      Accounts accounts,
      TableSet tables) {
    this.zone = zone;
    this.rules = rules;
    this.incomes = incomes;
    authority = new ZoneAuthority(zone, snapshot.authority);
    links =
        snapshot.links.stream()
            .map(NettedLink::new)
            .collect(Collectors.toCollection(ArrayList::new));
    records = new ChannelRecords(accounts, tables);
    payouts = new PayoutQueue(snapshot.payouts);
    snapshot.incomes.forEach(income -> incomes.replaceIncome(zone, null, income));
    approvals = new Approvals(this, snapshot.approvals);
    exits = new Exits(this, snapshot.exits, new ExitList(accounts, tables));
    withdrawals = new Withdrawals(snapshot.nextWithdrawalSequence, tables);
    depositsTotal = snapshot.depositsTotal;
    withdrawalsPaid = snapshot.withdrawalsPaid;
    exitPayoutsPaid = snapshot.exitPayoutsPaid;
  }

  Snapshot takeSnapshot() {
    return new Snapshot(
        authority.takeSnapshot(),
        links.stream().map(NettedLink::takeSnapshot).toList(),
        List.of(),
        approvals.takeSnapshot(),
        exits.takeSnapshot(),
        withdrawals.getNextSequence(),
        payouts.takeSnapshot(),
        depositsTotal,
        withdrawalsPaid,
        exitPayoutsPaid);
  }

  Incomes.Sums readIncomes(PublicKey payee) {
    return incomes.readSums(zone, payee);
  }

  /** Records money that counts in the deposit total of {@code owner}'s channel. */
  void recordDeposit(PublicKey owner, long amount) {
    depositsTotal = depositsTotal.add(amount);
    records.addDeposit(owner, amount);
    exits.updatePayout(owner);
  }

  /** Records a delivery after the books froze. A same-zone one leaves the zone's sum unchanged. */
  void recordDelivery(Instruction.Debit debit) {
    depositsTotal = debit.isSameZone() ? depositsTotal : depositsTotal.add(debit.amount());
    incomes.markDelivered(debit);
  }

  void recordDebit(Instruction.Debit debit) {
    records.addDebit(debit);
    exits.updatePayout(debit.sender().key());
  }

  void acceptWithdrawal(Instruction.Debit debit, long height) {
    PayoutQueue.Id id = new PayoutQueue.Id(debit.recipient().key(), debit.linkSequence());
    withdrawals.add(debit.linkSequence(), height);
    payouts.setAmount(id, debit.amount());
    recordDebit(debit);
  }

  void recordPayout(PayoutQueue.Payout payout, List<LedgerEvent> events) {
    payouts.setAmount(payout.id(), 0);
    if (payout.id().isExit()) {
      exitPayoutsPaid = exitPayoutsPaid.add(payout.amount());
      events.add(exits.recordPayout(payout.id().account(), payout.amount()));
    } else {
      withdrawalsPaid = withdrawalsPaid.add(payout.amount());
    }
  }

  /**
   * Seals the zone at the end of block {@code height}, if its countdown has run for {@code window}.
   */
  void sealIfDue(long height, int window) {
    long since = getUnacknowledgedSince();
    if (since > 0 && height - since >= window) {
      authority.seal(height);
    }
  }

  void beginFallbackIfDue(long height, long fallbackWindow) {
    long since = approvals.getUnattestedSince();
    if (since > 0 && height - since >= fallbackWindow) {
      authority.beginFallback(height);
      exits.updatePayouts();
    }
  }

  boolean isSealedOrCountingDown() {
    return authority.isSealed() || getUnacknowledgedSince() > 0;
  }

  ZoneDisputes summarizeDisputes() {
    return new ZoneDisputes(
        approvals.getSlots(),
        authority.getBooks().headerHash(),
        authority.getFrozenAt(),
        authority.getFallbackAt(),
        approvals.getUnattestedSince(),
        exits.getCount(),
        exits.getApprovedCount());
  }

  ZoneAccount summarize(Pool pool) {
    ZoneAuthority.SettledBooks books = authority.getBooks();
    return new ZoneAccount(
        authority.getKeys(),
        pool.getSlice(zone),
        pool.getBond(zone),
        books.height(),
        books.ledgerHeight(),
        books.includedAt(),
        getUnacknowledgedSince(),
        authority.getSealedAt(),
        depositsTotal,
        withdrawalsPaid,
        exitPayoutsPaid,
        payouts.getTotal(),
        exits.countOpen(),
        IntStream.range(0, links.size())
            .mapToObj(peer -> links.get(peer).summarizeDeliveries(peer))
            .filter(reclaimed -> reclaimed.count() > 0)
            .toList());
  }

  private long getUnacknowledgedSince() {
    return authority.getUnacknowledgedSince(approvals.getUnapprovedSince());
  }
}
