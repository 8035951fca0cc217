package io.nereid.ledger.contract;

import io.nereid.ledger.contract.Instruction.Debit;
import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.ledger.table.PageStore;
import io.nereid.ledger.table.TableSet;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.Attestation;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerSummary;
import io.nereid.protocol.ledger.ZoneDisputes;
import io.nereid.protocol.ledger.ZoneKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's rules, as a deterministic state machine with no clock, and no I/O but that of its
 * {@link PageStore}. A block is any number of {@link #tryApply} calls, then {@link #finishBlock}.
 * One thread owns it.
 */
public final class Contract {
  /** Bounds a block's events, so that a mass exit falls due over many blocks of ordinary size. */
  public static final int MAX_PAYOUTS_PER_BLOCK = 2_000;

  /** The version of the rules for new blocks. A chain starts at 1, and its log raises that. */
  public static final int RULES_VERSION = 3;

  /**
   * With {@link #takeTables}, the state between two blocks. It is immutable, so any thread may
   * encode it.
   */
  public record Snapshot(
      long height,
      long pausedBlockCount,
      Instruction.ActivateRules rules,
      List<Pool.Snapshot> pool,
      List<ZoneRecord.Snapshot> zones,
      Deliveries.Snapshot deliveries) {}

  final Accounts accounts;
  final Pool pool;
  final List<ZoneRecord> zones;
  final Genesis genesis;
  private final TableSet tables;
  private final Rules rules;
  private final Incomes incomes;
  private final CreditRanges creditRanges;
  final Deliveries deliveries;
  private final List<LedgerEvent> events = new ArrayList<>();

  /** The height of the block that instructions now enter. */
  private long openHeight;

  private long pausedBlockCount;

  /** Present until the log activates a later version of the rules. */
  private @Nullable RulesV1 rulesV1;

  public Contract(Genesis genesis) {
    this(genesis, PageStore.HEAP);
  }

  public Contract(Genesis genesis, PageStore store) {
    this(genesis, createInitialSnapshot(genesis), TableSet.Snapshot.createEmpty(store));
    genesis.accounts().forEach(account -> accounts.credit(account.key(), account.balance()));
  }

  public Contract(Genesis genesis, Snapshot snapshot, TableSet.Snapshot storedTables) {
    this.genesis = genesis;
    this.openHeight = snapshot.height + 1;
    this.pausedBlockCount = snapshot.pausedBlockCount;
    this.rules = new Rules(snapshot.rules);
    this.tables = new TableSet(storedTables);
    this.incomes = new Incomes(tables);
    this.creditRanges = new CreditRanges(tables);
    this.accounts = new Accounts(tables);
    this.pool = new Pool(snapshot.pool);
    this.zones =
        IntStream.range(0, snapshot.zones.size())
            .mapToObj(zone -> createZone(zone, snapshot.zones.get(zone)))
            .collect(Collectors.toCollection(ArrayList::new));
    this.deliveries =
        new Deliveries(
            rules, zones, pool, creditRanges, events, this::getHeight, snapshot.deliveries);
    this.rulesV1 = snapshot.rules.version() == 1 ? new RulesV1(zones, pool, events) : null;
  }

  private static Snapshot createInitialSnapshot(Genesis genesis) {
    int zoneCount = genesis.zones().size();
    List<Int128> debts = Collections.nCopies(zoneCount, Int128.ZERO);
    return new Snapshot(
        0,
        0,
        new Instruction.ActivateRules(1, 0),
        genesis.zones().stream()
            .map(zone -> new Pool.Snapshot(Int128.ZERO, Int128.of(zone.bond()), debts))
            .toList(),
        KeyRegistry.fromGenesis(genesis).zones().stream()
            .map(keys -> ZoneRecord.Snapshot.createInitial(keys, zoneCount, 0))
            .toList(),
        Deliveries.Snapshot.INITIAL);
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(
        getHeight(),
        pausedBlockCount,
        rules.activation,
        pool.takeSnapshot(),
        zones.stream().map(ZoneRecord::takeSnapshot).toList(),
        deliveries.takeSnapshot());
  }

  public TableSet.Snapshot takeTables() {
    return tables.takeSnapshot();
  }

  /** Returns the height of the last finished block. */
  public long getHeight() {
    return openHeight - 1;
  }

  long getPausedBlockCount() {
    return pausedBlockCount;
  }

  int getChallengeWindow() {
    return genesis.challengeWindow();
  }

  /** Returns whether the fallback can pay the exit of {@code channel} within half a window. */
  boolean needsHold(Address channel) {
    ZoneRecord zone = zones.get(channel.zone());
    int margin = getChallengeWindow() / 2 + 1;
    long since = zone.approvals.getUnattestedSince();
    return (zone.authority.isInFallback()
            || (since > 0 && openHeight - since + margin >= getFallbackWindow()))
        && zone.exits.isDueWithin(channel.key(), margin);
  }

  public long getFallbackWindow() {
    return rules.activation.fallbackWindow();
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
      case Instruction.ActivateRules activation -> checkActivation(activation);
      case Instruction.ReclaimV1 _, Instruction.ReceiptV1 _, Instruction.DisputeV1 _ ->
          rulesV1 != null;
      case Instruction.Close(Debit debit) -> checkClose(zones.get(zone), debit);
      case Instruction.Closing closing -> zones.get(zone).approvals.checkClosing(closing);
      case Instruction.Attested(Attestation attestation) -> checkAttestation(attestation);
      case Instruction.SetSlot change -> zones.get(zone).approvals.checkSlotChange(change);
      case Instruction.Payments(List<Instruction.Payment> payments) ->
          deliveries.checkPayments(payments);
      case Instruction.Witnessed(Instruction.Payments claim) ->
          claim.payments().stream().anyMatch(deliveries::awaitsWitness);
      case Dispute dispute -> checkDispute(zones.get(zone), dispute);
      case Instruction.RetireKey retire ->
          zones.get(zone).authority.checkRetirement(retire.generation());
      case Instruction.RegisterKey register ->
          zones.get(zone).authority.checkRegistration(register.order());
      case Instruction.AddZone addition -> checkAddition(addition);
      case Instruction.HoldExits(List<Address> channels) ->
          channels.stream().anyMatch(this::needsHold);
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
      case Instruction.ActivateRules activation -> activateRules(activation);
      case Instruction.ReclaimV1(Debit debit) ->
          Objects.requireNonNull(rulesV1).applyReclaim(debit);
      case Instruction.DisputeV1 dispute ->
          Objects.requireNonNull(rulesV1).applyDispute(dispute, openHeight);
      case Instruction.ReceiptV1 _ -> {}
      case Instruction.Close close -> zones.get(close.zone()).authority.requestClose(openHeight);
      case Instruction.Closing closing ->
          zones.get(closing.zone()).approvals.applyClosing(closing, openHeight, events);
      case Instruction.Attested(Attestation attestation) ->
          zones.get(attestation.zone()).approvals.applyAttestation(attestation, openHeight, events);
      case Instruction.SetSlot change -> zones.get(change.zone()).approvals.applySlotChange(change);
      case Instruction.Payments(List<Instruction.Payment> payments) ->
          payments.forEach(payment -> deliveries.addPayment(payment, openHeight));
      case Instruction.Witnessed(Instruction.Payments claim) ->
          claim.payments().forEach(deliveries::addWitnessed);
      case Dispute dispute -> applyDispute(retainUsable(dispute));
      case Instruction.RetireKey retire -> {
        zones.get(retire.zone()).authority.retireKey(openHeight);
        revokeApprovals(zones.get(retire.zone()));
      }
      case Instruction.RegisterKey register -> {
        zones.get(register.zone()).authority.registerKey(register.order());
        revokeApprovals(zones.get(register.zone()));
      }
      case Instruction.AddZone addition -> addZone(addition);
      case Instruction.HoldExits(List<Address> channels) ->
          channels.stream()
              .filter(this::needsHold)
              .forEach(it -> zones.get(it.zone()).exits.hold(it.key(), getChallengeWindow()));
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
   * @param congested true if challenges took all the room of the block
   */
  public List<LedgerEvent> finishBlock(boolean congested) {
    pausedBlockCount += congested ? 1 : 0;
    for (ZoneRecord zone : zones) {
      advanceTime(zone, congested);
    }
    List<Integer> fallbackZones =
        zones.stream()
            .filter(zone -> zone.authority.isInFallback())
            .map(zone -> zone.zone)
            .toList();
    boolean hasBacklog = deliveries.recordDeferredPayments();
    pool.settleDebts(fallbackZones);
    if (rulesV1 == null) {
      deliveries.deliverPayments(openHeight, genesis.challengeWindow());
    }
    makePayouts(fallbackZones, hasBacklog);
    if (!rules.isBeforeV3()) {
      zones.forEach(zone -> zone.approvals.advanceTime(openHeight));
    }
    openHeight++;
    List<LedgerEvent> blockEvents = List.copyOf(events);
    events.clear();
    return blockEvents;
  }

  public LedgerSummary summarize() {
    return new LedgerSummary(
        pool.computeTotal(), zones.stream().map(zone -> zone.summarize(pool)).toList());
  }

  public List<ZoneDisputes> summarizeDisputes() {
    return zones.stream().map(ZoneRecord::summarizeDisputes).toList();
  }

  /** Returns {@code dispute} without the evidence that a retired key cannot back. */
  public Dispute retainUsable(Dispute dispute) {
    ZoneAuthority authority = zones.get(dispute.zone()).authority;
    return new Dispute(
        dispute.channel(),
        dispute.signedByOwner(),
        dispute.observations().stream()
            .filter(item -> authority.isUsable(item.provenance()))
            .toList(),
        dispute.debits().stream().filter(debit -> authority.isUsable(debit.provenance())).toList());
  }

  /**
   * Returns one claim with all that the channel's exit needs of {@code queued} and of {@code
   * offered}.
   */
  public Dispute mergeDisputes(Dispute queued, Dispute offered) {
    Dispute merged = retainUsable(queued).merge(retainUsable(offered));
    return zones.get(merged.zone()).exits.retainUseful(merged);
  }

  private ZoneRecord createZone(int zone, ZoneRecord.Snapshot snapshot) {
    return new ZoneRecord(zone, snapshot, rules, incomes, accounts, tables);
  }

  private void advanceTime(ZoneRecord zone, boolean congested) {
    int window = genesis.challengeWindow();
    if (rulesV1 != null) {
      zone.exits.replayAcknowledgement(zone.authority.getBooks().ledgerHeight());
      zone.sealIfDue(openHeight, window);
      zone.exits.replayAcknowledgement(zone.authority.isSealed() ? openHeight : 0);
      zone.exits.advanceWindows(congested, window);
      return;
    }
    zone.sealIfDue(openHeight, window);
    zone.beginFallbackIfDue(openHeight, getFallbackWindow());
    // Only in the fallback does a payout rest on the absence of a challenge.
    zone.exits.advanceWindows(congested && zone.authority.isInFallback(), window);
  }

  private boolean checkActivation(Instruction.ActivateRules activation) {
    if (activation.version() > RULES_VERSION) {
      throw new NewerVersionException(
          "the ledger's rules version is "
              + activation.version()
              + ", expected at most "
              + RULES_VERSION);
    }
    return !activation.equals(rules.activation);
  }

  private void activateRules(Instruction.ActivateRules activation) {
    boolean wasBeforeV3 = rules.isBeforeV3();
    rules.activation = activation;
    if (rulesV1 != null) {
      convertExitsOfV1(rulesV1.listUnopenedDebits());
    } else if (wasBeforeV3 && !rules.isBeforeV3()) {
      for (ZoneRecord zone : zones) {
        extendFallbackIf(zone.exits.hasRevokedApproval(), zone);
        zone.exits.revalueAfterV2();
      }
    }
  }

  /** Exits that version 1 had not paid need an approval like any other. */
  private void convertExitsOfV1(List<Debit> unopened) {
    rulesV1 = null;
    unopened.forEach(debit -> zones.get(debit.sender().zone()).records.addDebit(debit));
    if (rules.isBeforeV3()) {
      zones.forEach(this::revokeApprovals);
    } else {
      zones.forEach(zone -> zone.approvals.requireApprovalsAfterV1(openHeight));
    }
    unopened.forEach(debit -> deliveries.addDebitIfUnsettled(debit, true, openHeight));
  }

  /** A retired key may have signed false closing totals, or evidence that they must override. */
  private void revokeApprovals(ZoneRecord zone) {
    if (rulesV1 == null) {
      extendFallbackIf(!rules.isBeforeV3() && zone.exits.getApprovedCount() > 0, zone);
      zone.approvals.revokeApprovals(openHeight);
    }
  }

  /** Nobody had to challenge a stale exit while its approval stood, so that takes a new window. */
  private void extendFallbackIf(boolean losesApprovals, ZoneRecord zone) {
    if (losesApprovals && zone.authority.isInFallback()) {
      zone.exits.extendWindows(genesis.challengeWindow());
    }
  }

  private boolean checkAddition(Instruction.AddZone addition) {
    if (accounts.findOrder(addition.id()) == null && addition.zone() != zones.size()) {
      throw new ClaimRejectedException(
          "zone is %d, expected the next one, %d", addition.zone(), zones.size());
    }
    return accounts.checkOrder(addition.id(), genesis.operatorKey(), addition.bond());
  }

  private void addZone(Instruction.AddZone addition) {
    accounts.executeOrder(addition.id(), genesis.operatorKey(), addition.bond(), openHeight);
    pool.addZone(addition.bond());
    zones.forEach(zone -> zone.links.add(new NettedLink(NettedLink.Snapshot.INITIAL)));
    List<ZoneKey> keys = List.of(new ZoneKey(addition.key(), 0, Hash.ZERO, false));
    zones.add(
        createZone(
            addition.zone(),
            ZoneRecord.Snapshot.createInitial(keys, zones.size() + 1, openHeight)));
  }

  private boolean checkAttestation(Attestation attestation) {
    boolean effective = zones.get(attestation.zone()).approvals.checkAttestation(attestation);
    deliveries.requireNettedCredits(attestation.zone());
    return effective;
  }

  private void applyDispute(Dispute dispute) {
    Exits exits = zones.get(dispute.zone()).exits;
    boolean filesExit = !exits.contains(dispute.channel().key());
    events.add(exits.apply(dispute, openHeight));
    dispute.debits().forEach(debit -> deliveries.addDebitIfUnsettled(debit, filesExit, openHeight));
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
    ZoneRecord zone = zones.get(header.zone());
    for (int peer = 0; peer < zones.size(); peer++) {
      pool.addDebt(zone.zone, peer, zone.links.get(peer).raiseSent(books.getPeer(peer)));
      NettedLink incoming = zones.get(peer).links.get(zone.zone);
      if (!rules.isBeforeV3()) {
        creditRanges.addRange(
            peer,
            zone.zone,
            zone.authority.getBooks().height(),
            incoming.getTotals(),
            books.getPeer(peer));
      }
      incoming.raiseReceived(books.getPeer(peer));
    }
    zone.approvals.discardAttestations();
    zone.authority.settleBooks(header, books, openHeight);
    events.add(new LedgerEvent.BooksSettled(zone.zone, header.height()));
  }

  private boolean checkLastBooks(ZoneRecord zone, Instruction.Settlement settlement) {
    if (!check(settlement)) {
      return false;
    }
    if (!zone.authority.isSealed()) {
      throw new ClaimRejectedException("zone %d accepts last books only after its seal", zone.zone);
    }
    return true;
  }

  /** The other watchtowers learn of these blocks only now, and need a whole window to challenge. */
  private void applyLastBooks(Instruction.Settlement settlement) {
    applyBooks(settlement.header(), settlement.books());
    zones.get(settlement.zone()).exits.extendWindows(genesis.challengeWindow());
  }

  private static boolean checkWithdrawal(ZoneRecord zone, Debit debit) {
    if (zone.withdrawals.findHeight(debit.linkSequence()) > 0) {
      return false;
    }
    zone.authority.requireUsableWithdrawal(debit);
    return true;
  }

  private void applyWithdrawal(Debit debit) {
    zones.get(debit.sender().zone()).acceptWithdrawal(debit, openHeight);
    events.add(new LedgerEvent.WithdrawalAccepted(debit.sender().zone(), debit.linkSequence()));
  }

  private boolean checkClose(ZoneRecord destination, Debit debit) {
    NettedLink link = zones.get(debit.sender().zone()).links.get(destination.zone);
    if (debit.linkSequence() <= link.getTotals().receivedCount()
        || !destination.authority.acceptsCloseRequest()) {
      return false;
    }
    zones.get(debit.sender().zone()).authority.requireUsable(debit.provenance());
    return true;
  }

  /** A challenge has a deadline, so its usable part counts without the rest. An exit has none. */
  private boolean checkDispute(ZoneRecord zone, Dispute dispute) {
    if (zone.exits.contains(dispute.channel().key())) {
      Dispute usable = retainUsable(dispute);
      if (zone.exits.check(usable) || deliveries.checkUnsettledDebits(usable.debits())) {
        return true;
      }
    }
    dispute.observations().forEach(item -> zone.authority.requireUsable(item.provenance()));
    dispute.debits().forEach(debit -> zone.authority.requireUsable(debit.provenance()));
    return zone.exits.check(dispute);
  }

  /**
   * Pays round-robin by zone, so that one zone's mass exit delays no other zone's payouts.
   *
   * @param hasBacklog true if proven debits, which lower payouts in the fallback, are not recorded
   */
  private void makePayouts(List<Integer> fallbackZones, boolean hasBacklog) {
    Deque<ZoneRecord> candidates = new ArrayDeque<>(zones);
    candidates.removeIf(zone -> hasBacklog && zone.authority.isInFallback());
    int payoutCount = 0;
    while (!candidates.isEmpty() && payoutCount < MAX_PAYOUTS_PER_BLOCK) {
      ZoneRecord zone = candidates.removeFirst();
      PayoutQueue.Payout payout = zone.payouts.peek();
      if (payout != null && pool.tryPayOut(zone.zone, payout.amount(), fallbackZones)) {
        accounts.credit(payout.id().account(), payout.amount());
        zone.recordPayout(payout, events);
        payoutCount++;
        candidates.addLast(zone);
      }
    }
  }
}
