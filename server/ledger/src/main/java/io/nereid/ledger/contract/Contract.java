package io.nereid.ledger.contract;

import io.nereid.ledger.contract.Instruction.Debit;
import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The ledger's rules, as a deterministic state machine with no clock and no I/O. A block is any
 * number of {@link #tryApply} calls, then {@link #finishBlock}. One thread owns it.
 */
public final class Contract {
  /** Bounds a block's events, so that a mass exit falls due over many blocks of ordinary size. */
  public static final int MAX_PAYOUTS_PER_BLOCK = 2_000;

  /**
   * With {@link Tables}, the state between two blocks. It is immutable, so any thread may encode
   * it.
   */
  public record Snapshot(
      long height,
      long windowClock,
      Accounts.Snapshot accounts,
      List<Pool.Snapshot> pool,
      List<ZoneState.Snapshot> zones) {}

  /** The part of the state that is too large to encode in one piece. It is immutable. */
  public record Tables(RowTable.Snapshot executedOrders, List<RowTable.Snapshot> depositsByZone) {}

  final Accounts accounts;
  final Pool pool;
  final List<ZoneState> zones;
  private final Genesis genesis;
  private final List<LedgerEvent> events = new ArrayList<>();

  /** The height of the block that instructions now enter. */
  private long openHeight;

  private long windowClock;

  public Contract(Genesis genesis) {
    this(
        genesis,
        createInitialSnapshot(genesis),
        new Tables(
            RowTable.Snapshot.EMPTY,
            Collections.nCopies(genesis.zones().size(), RowTable.Snapshot.EMPTY)));
  }

  public Contract(Genesis genesis, Snapshot snapshot, Tables tables) {
    this.genesis = genesis;
    this.openHeight = snapshot.height + 1;
    this.windowClock = snapshot.windowClock;
    this.accounts = new Accounts(snapshot.accounts, tables.executedOrders);
    this.pool = new Pool(snapshot.pool);
    this.zones =
        IntStream.range(0, snapshot.zones.size())
            .mapToObj(
                zone ->
                    new ZoneState(zone, snapshot.zones.get(zone), tables.depositsByZone.get(zone)))
            .toList();
  }

  private static Snapshot createInitialSnapshot(Genesis genesis) {
    int zoneCount = genesis.zones().size();
    List<Int128> debts = Collections.nCopies(zoneCount, Int128.ZERO);
    return new Snapshot(
        0,
        0,
        new Accounts.Snapshot(genesis.accounts()),
        genesis.zones().stream()
            .map(zone -> new Pool.Snapshot(Int128.ZERO, Int128.of(zone.bond()), debts))
            .toList(),
        KeyRegistry.fromGenesis(genesis).zones().stream()
            .map(keys -> ZoneState.Snapshot.createInitial(keys, zoneCount))
            .toList());
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(
        getHeight(),
        windowClock,
        accounts.takeSnapshot(),
        pool.takeSnapshot(),
        zones.stream().map(ZoneState::takeSnapshot).toList());
  }

  public Tables takeTables() {
    return new Tables(
        accounts.takeTable(), zones.stream().map(zone -> zone.records.takeTable()).toList());
  }

  /** Returns the height of the last finished block. */
  public long getHeight() {
    return openHeight - 1;
  }

  long getWindowClock() {
    return windowClock;
  }

  /**
   * Returns true if {@code instruction} would take effect now, and false if it improves nothing.
   *
   * @throws ClaimRejectedException if one of its preconditions does not hold
   */
  public boolean check(Instruction instruction) {
    int zone = instruction.zone();
    return switch (instruction) {
      case Instruction.Deposit deposit -> checkDeposit(deposit);
      case Instruction.Deposits batch -> checkDeposits(batch);
      case Instruction.Settlement books ->
          zones.get(zone).authority.checkBooks(books.header(), getHeight());
      case Instruction.LastBooks last -> checkLastBooks(zones.get(zone), last.settlement());
      case Instruction.Withdrawal(Debit debit) -> checkWithdrawal(zones.get(zone), debit);
      case Instruction.Reclaim(Debit debit) -> checkReclaim(zones.get(zone), debit);
      case Instruction.Close(Debit debit) -> checkClose(zones.get(zone), debit);
      case Instruction.Received received -> checkReceipt(zones.get(zone), received);
      case Dispute dispute -> checkDispute(zones.get(zone), dispute);
      case Instruction.RetireKey retire ->
          zones.get(zone).authority.checkRetirement(retire.generation());
      case Instruction.RegisterKey register ->
          zones.get(zone).authority.checkRegistration(register.order());
      case Instruction.TopUpBond topUp ->
          accounts.checkOrder(topUp.id(), genesis.operatorKey(), topUp.amount());
    };
  }

  /** Like {@link #check}, but returns false for a rejection too. */
  public boolean isEffective(Instruction instruction) {
    try {
      return check(instruction);
    } catch (ClaimRejectedException _) {
      return false;
    }
  }

  /**
   * Applies {@code instruction} to the open block if it takes effect, and returns whether it did.
   */
  public boolean tryApply(Instruction instruction) {
    if (!isEffective(instruction)) {
      return false;
    }
    switch (instruction) {
      case Instruction.Deposit deposit -> applyDeposit(deposit);
      case Instruction.Deposits batch -> batch.items().forEach(this::tryApply);
      case Instruction.Settlement(BlockHeader header, Books books) -> applyBooks(header, books);
      case Instruction.LastBooks last -> applyLastBooks(last.settlement());
      case Instruction.Withdrawal(Debit debit) -> applyWithdrawal(debit);
      case Instruction.Reclaim(Debit debit) -> applyReclaim(debit);
      case Instruction.Close close -> zones.get(close.zone()).authority.requestClose(openHeight);
      case Instruction.Received(Provenance block, int senderZone, long linkSequence) ->
          zones.get(block.zone()).links.get(senderZone).addReceipt(linkSequence, block.height());
      case Dispute dispute ->
          events.add(zones.get(dispute.zone()).exits.apply(retainUsable(dispute), openHeight));
      case Instruction.RetireKey retire -> zones.get(retire.zone()).authority.retireKey(openHeight);
      case Instruction.RegisterKey register ->
          zones.get(register.zone()).authority.registerKey(register.order());
      case Instruction.TopUpBond topUp -> {
        accounts.executeOrder(topUp.id(), genesis.operatorKey(), topUp.amount(), openHeight);
        pool.addBond(topUp.zone(), topUp.amount());
      }
    }
    return true;
  }

  /**
   * Ends the open block and returns its events.
   *
   * @param windowsPaused true if challenges took all the room of the block
   */
  public List<LedgerEvent> finishBlock(boolean windowsPaused) {
    if (!windowsPaused) {
      windowClock++;
    }
    for (ZoneState zone : zones) {
      zone.advanceTime(openHeight, windowClock, genesis.challengeWindow());
    }
    pool.settleDebts();
    makePayouts();
    openHeight++;
    List<LedgerEvent> blockEvents = List.copyOf(events);
    events.clear();
    return blockEvents;
  }

  public LedgerSummary summarize() {
    return new LedgerSummary(
        pool.computeTotal(), zones.stream().map(zone -> zone.summarize(pool)).toList());
  }

  /** Returns {@code dispute} without the observations that a retired key cannot back. */
  public Dispute retainUsable(Dispute dispute) {
    ZoneAuthority authority = zones.get(dispute.zone()).authority;
    return new Dispute(
        dispute.channel(),
        dispute.signedByOwner(),
        dispute.observations().stream()
            .filter(item -> authority.isUsable(item.provenance()))
            .toList());
  }

  /** Returns whether the next block can no longer raise the received cursors of {@code zone}. */
  boolean hasFinalReceivedCursors(ZoneState zone) {
    return zone.authority.isSealed()
        && openHeight - zone.authority.getSealedAt() > genesis.challengeWindow();
  }

  private boolean checkDeposit(Instruction.Deposit deposit) {
    if (!accounts.checkOrder(deposit.id(), deposit.account(), deposit.amount())) {
      return false;
    }
    if (!deposit.recipient().isLedgerAccount() && zones.get(deposit.zone()).authority.isSealed()) {
      throw new ClaimRejectedException("the recipient's zone %d is sealed", deposit.zone());
    }
    return true;
  }

  private boolean checkDeposits(Instruction.Deposits batch) {
    long total =
        batch.items().stream()
            .filter(this::checkDeposit)
            .mapToLong(Instruction.Deposit::amount)
            .sum();
    accounts.requireFunds(batch.getAccount(), total);
    return total > 0;
  }

  private void applyDeposit(Instruction.Deposit deposit) {
    Address recipient = deposit.recipient();
    accounts.executeOrder(deposit.id(), deposit.account(), deposit.amount(), openHeight);
    if (recipient.isLedgerAccount()) {
      accounts.credit(recipient.key(), deposit.amount());
      return;
    }
    pool.addDeposit(recipient.zone(), deposit.amount());
    zones.get(recipient.zone()).recordDeposit(recipient.key(), deposit.amount());
    events.add(new LedgerEvent.Credited(recipient, deposit.id(), deposit.amount(), null));
  }

  private void applyBooks(BlockHeader header, Books books) {
    ZoneState zone = zones.get(header.zone());
    for (int peer = 0; peer < zones.size(); peer++) {
      Link link = zone.links.get(peer);
      pool.addDebt(zone.zone, peer, link.raiseSent(books.peers().get(peer)));
      if (!hasFinalReceivedCursors(zone)) {
        link.raiseReceived(books.peers().get(peer), header.height());
      }
    }
    zone.authority.settleBooks(header, books, openHeight);
    events.add(new LedgerEvent.BooksSettled(zone.zone, header.height()));
  }

  private boolean checkLastBooks(ZoneState zone, Instruction.Settlement settlement) {
    if (!check(settlement)) {
      return false;
    }
    if (!zone.authority.isSealed() || hasFinalReceivedCursors(zone)) {
      throw new ClaimRejectedException(
          "zone %d accepts last books only for %d blocks after its seal; sealed_at is %d",
          zone.zone, genesis.challengeWindow(), zone.authority.getSealedAt());
    }
    return true;
  }

  /** The other watchtowers learn of these blocks only now, and need a whole window to challenge. */
  private void applyLastBooks(Instruction.Settlement settlement) {
    applyBooks(settlement.header(), settlement.books());
    zones.get(settlement.zone()).exits.extendWindows(windowClock + 1 + genesis.challengeWindow());
  }

  private static boolean checkWithdrawal(ZoneState zone, Debit debit) {
    if (zone.withdrawals.find(debit.linkSequence()) != null) {
      return false;
    }
    zone.authority.requireUsableWithdrawal(debit);
    return true;
  }

  private void applyWithdrawal(Debit debit) {
    zones.get(debit.sender().zone()).acceptWithdrawal(debit, openHeight);
    events.add(new LedgerEvent.WithdrawalAccepted(debit.sender().zone(), debit.linkSequence()));
  }

  private boolean checkReclaim(ZoneState source, Debit debit) {
    ZoneState destination = zones.get(debit.recipient().zone());
    if (!hasFinalReceivedCursors(destination)) {
      throw new ClaimRejectedException(
          "the received cursors of zone %d are not final until %d blocks after its seal",
          destination.zone, genesis.challengeWindow());
    }
    if (!source.links.get(destination.zone).checkReclaim(debit, getRecipientCursors(debit))) {
      return false;
    }
    source.authority.requireUsable(debit.provenance());
    return true;
  }

  private void applyReclaim(Debit debit) {
    ZoneState source = zones.get(debit.sender().zone());
    int destination = debit.recipient().zone();
    source.links.get(destination).addReclaim(debit, getRecipientCursors(debit));
    pool.addDebt(destination, source.zone, Int128.of(debit.amount()));
    source.recordDebit(debit);
    source.recordDeposit(debit.sender().key(), debit.amount());
    LedgerEvent.LinkPosition position =
        new LedgerEvent.LinkPosition(destination, debit.linkSequence());
    events.add(new LedgerEvent.Credited(debit.sender(), debit.id(), debit.amount(), position));
  }

  /** A receipt counts only while the books of its block could raise the same cursor. */
  private boolean checkReceipt(ZoneState zone, Instruction.Received received) {
    LinkTotals cursors = zone.links.get(received.senderZone()).getProvenTotals();
    if (received.linkSequence() <= cursors.receivedCount()) {
      return false;
    }
    if (hasFinalReceivedCursors(zone)) {
      throw new ClaimRejectedException(
          "zone %d accepts receipts only until %d blocks after its seal; sealed_at is %d",
          zone.zone, genesis.challengeWindow(), zone.authority.getSealedAt());
    }
    zone.authority.requireUsable(received.provenance());
    return received.provenance().height() > zone.authority.getBooks().height();
  }

  private boolean checkClose(ZoneState destination, Debit debit) {
    if (debit.linkSequence() <= getRecipientCursors(debit).receivedCount()
        || !destination.authority.acceptsCloseRequest()) {
      return false;
    }
    zones.get(debit.sender().zone()).authority.requireUsable(debit.provenance());
    return true;
  }

  /** A challenge has a deadline, so its usable part counts without the rest. An exit has none. */
  private boolean checkDispute(ZoneState zone, Dispute dispute) {
    if (zone.exits.contains(dispute.channel().key()) && zone.exits.check(retainUsable(dispute))) {
      return true;
    }
    dispute.observations().forEach(item -> zone.authority.requireUsable(item.provenance()));
    return zone.exits.check(dispute);
  }

  private LinkTotals getRecipientCursors(Debit debit) {
    return zones.get(debit.recipient().zone()).links.get(debit.sender().zone()).getProvenTotals();
  }

  /** Pays round-robin by zone, so that one zone's mass exit delays no other zone's payouts. */
  private void makePayouts() {
    Deque<ZoneState> candidates = new ArrayDeque<>(zones);
    int payoutCount = 0;
    while (!candidates.isEmpty() && payoutCount < MAX_PAYOUTS_PER_BLOCK) {
      ZoneState zone = candidates.removeFirst();
      PayoutQueue.Payout payout = zone.payouts.peek();
      if (payout != null && pool.tryPayOut(zone.zone, payout.amount())) {
        accounts.credit(payout.id().account(), payout.amount());
        zone.recordPayout(payout, events);
        payoutCount++;
        candidates.addLast(zone);
      }
    }
  }
}
