package io.nereid.ledger.contract;

import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One zone's exits, in the order of inclusion. They are approved in that order, and their windows
 * start and end in it, so three cursors give each one's phase. Silence pays nothing: a payout needs
 * the end of its window, and an approval or the fallback.
 */
final class Exits {
  /**
   * @param approval the newest closing or attested totals
   * @param dueAt a time on the window clock, or 0 until the window starts
   * @param heldUntil the time on the window clock before which the fallback does not pay it, or 0
   */
  record Exit(
      PublicKey owner,
      List<Observation> observations,
      @Nullable Observation approval,
      long includedAt,
      long dueAt,
      long heldUntil,
      Int128 paidTotal) {
    Exit withEvidence(List<Observation> newObservations, @Nullable Observation newApproval) {
      return new Exit(owner, newObservations, newApproval, includedAt, dueAt, heldUntil, paidTotal);
    }

    Exit withProgress(long newDueAt, Int128 newPaidTotal) {
      return new Exit(owner, observations, approval, includedAt, newDueAt, heldUntil, newPaidTotal);
    }

    Exit withHold(long newHeldUntil) {
      return new Exit(owner, observations, approval, includedAt, dueAt, newHeldUntil, paidTotal);
    }
  }

  record Snapshot(
      Bytes unpaidBitmap,
      int approvedCount,
      int startedCount,
      int dueCount,
      long windowClock,
      long minDueAt) {
    static final Snapshot INITIAL = new Snapshot(new Bytes(new byte[0]), 0, 0, 0, 0, 0);
  }

  private static final Int128 MAX_PAYOUT = Int128.of(Long.MAX_VALUE);

  private final ZoneRecord zone;
  private final ExitList exits;

  /** The indices of the exits that wait for a payout or an approval after their windows. */
  private final BitSet unpaid;

  /** The indices of the exits that an unopened state withheld under version 1 of the rules. */
  private final BitSet withheld = new BitSet();

  /** The indices of the held exits, by the time on the window clock at which their holds end. */
  private final Map<Long, SortedSet<Integer>> holds = new HashMap<>();

  private int approvedCount;
  private int startedCount;
  private int dueCount;

  /** Counts the blocks in which this zone's windows were not paused. */
  private long windowClock;

  /** No open window ends, and the fallback pays nothing, before this time on the window clock. */
  private long minDueAt;

  Exits(ZoneRecord zone, Snapshot snapshot, ExitList exits) {
    this.zone = zone;
    this.exits = exits;
    this.unpaid = BitSet.valueOf(snapshot.unpaidBitmap.array());
    this.approvedCount = snapshot.approvedCount;
    this.startedCount = snapshot.startedCount;
    this.dueCount = snapshot.dueCount;
    this.windowClock = snapshot.windowClock;
    this.minDueAt = snapshot.minDueAt;
    if (zone.authority.isSealed()) {
      IntStream.range(0, exits.size()).forEach(this::scheduleRelease);
    }
  }

  Snapshot takeSnapshot() {
    return new Snapshot(
        new Bytes(unpaid.toByteArray()),
        approvedCount,
        startedCount,
        dueCount,
        windowClock,
        minDueAt);
  }

  boolean contains(PublicKey owner) {
    return zone.records.findExitIndex(owner) != ChannelRecords.NO_EXIT;
  }

  /** Returns whether {@code dispute} files an exit or improves the evidence of one. */
  boolean check(Dispute dispute) {
    int index = zone.records.findExitIndex(dispute.channel().key());
    if (index != ChannelRecords.NO_EXIT) {
      return provesLaterDebit(dispute) || addsCreditEvidence(index, dispute.observations());
    }
    if (!dispute.signedByOwner()) {
      throw new ClaimRejectedException("channel %s has no exit to challenge", dispute.channel());
    }
    ExitValuation valuation = evaluateQueued(dispute);
    Int128 balance = valuation.computeBalance();
    // A channel that has paid keeps its key from paying elsewhere until it is closed.
    boolean hasPaid = !zone.rules.isBeforeV3() && valuation.getDebits().sequence() > 0;
    if (balance.signum() <= 0 && !hasPaid) {
      throw new ClaimRejectedException(
          "the balance of channel %s is %s, expected more than 0", dispute.channel(), balance);
    }
    return true;
  }

  ExitValuation evaluateQueued(Dispute exit) {
    return new ExitValuation(zone, exit.channel().key(), exit.observations(), null, false);
  }

  /** Returns {@code dispute} without the observations that its exit would not retain. */
  Dispute retainUseful(Dispute dispute) {
    int index = zone.records.findExitIndex(dispute.channel().key());
    List<Observation> useful =
        index == ChannelRecords.NO_EXIT
            ? evaluateQueued(dispute).selectObservations()
            : selectEvidence(index, dispute.observations(), ExitValuation::selectObservations);
    return dispute.retainObservations(useful::contains);
  }

  /** Returns whether {@code debit} lowers an exit that the fallback may pay without an approval. */
  boolean hasDeadline(Instruction.Debit debit) {
    int index = zone.records.findExitIndex(debit.sender().key());
    return zone.authority.isSealed()
        && index >= approvedCount
        && !isPayable(index)
        && debit.sequence() > evaluate(index, List.of()).getDebits().sequence()
        && !zone.records.hasDebit(debit);
  }

  long findOpenedSequence(PublicKey owner) {
    return evaluate(getIndex(owner), List.of()).getDebits().sequence();
  }

  /** Returns the lowest height of a countersignature that can raise the exit of {@code owner}. */
  long findMinReceiptHeight(PublicKey owner) {
    return evaluate(getIndex(owner), List.of()).findMinReceiptHeight();
  }

  /** Returns whether {@code challenge} lowers a payout that is not due yet. */
  boolean hasDeadline(Dispute challenge) {
    return !isPayable(getIndex(challenge.channel().key())) && provesLaterDebit(challenge);
  }

  /**
   * Returns whether {@code owner} has an exit that is not payable, and that needs only {@code
   * blockCount} more blocks and the fallback to become so.
   */
  boolean isDueWithin(PublicKey owner, int blockCount) {
    int index = zone.records.findExitIndex(owner);
    return index >= approvedCount
        && index < startedCount
        && !isPayable(index)
        && getFallbackDueAt(exits.get(index)) - windowClock <= blockCount;
  }

  /** Gives the challenges of one exit {@code window} blocks after the open one. */
  void hold(PublicKey owner, int window) {
    int index = getIndex(owner);
    exits.set(index, exits.get(index).withHold(windowClock + 1 + window));
    scheduleRelease(index);
  }

  LedgerEvent apply(Dispute dispute, long height) {
    int index = addIfAbsent(dispute.channel().key(), height);
    Exit exit = exits.get(index);
    Observation debits = evaluate(index, dispute.observations()).getDebits();
    listNewDebits(index, dispute, debits).forEach(zone.records::addDebit);
    List<Observation> retained;
    if (zone.rules.isBeforeV3()) {
      retained = new ArrayList<>(evaluate(index, dispute.observations()).selectObservationsV2());
      retained.remove(exit.approval);
    } else {
      retained = selectEvidence(index, dispute.observations(), ExitValuation::selectObservations);
    }
    exits.set(index, exit.withEvidence(List.copyOf(retained), exit.approval));
    updatePayout(index);
    return createEvent(index);
  }

  /** Sets the evidence of an exit as version 1 of the rules did. */
  void replayEvidence(PublicKey owner, Observation evidence, boolean unopened, long height) {
    int index = addIfAbsent(owner, height);
    exits.set(index, exits.get(index).withEvidence(List.of(evidence), null));
    withheld.set(index, unopened);
    updatePayout(index);
  }

  /**
   * Approves the exits up to block {@code height} with no totals, as version 1 of the rules did.
   */
  void replayAcknowledgement(long height) {
    while (approvedCount < exits.size() && exits.get(approvedCount).includedAt <= height) {
      approvedCount++;
    }
  }

  /** Requires that {@code totals} are of the exits from {@code firstIndex}. */
  void requireOwners(int firstIndex, List<ExitTotals> totals) {
    if ((long) firstIndex + totals.size() > exits.size()) {
      throw new ClaimRejectedException(
          "first_exit_index is %d with %d exits, but zone %d has %d",
          firstIndex, totals.size(), zone.zone, exits.size());
    }
    for (int offset = 0; offset < totals.size(); offset++) {
      PublicKey expected = exits.get(firstIndex + offset).owner;
      if (!totals.get(offset).owner().equals(expected)) {
        throw new ClaimRejectedException(
            "the owner of exit %d is %s, expected %s",
            firstIndex + offset, totals.get(offset).owner(), expected);
      }
    }
  }

  /** Approves the oldest unapproved exit, and reports it in {@code events} if its totals change. */
  void approveNext(Observation approval, List<LedgerEvent> events) {
    int index = approvedCount;
    LedgerEvent prior = createEvent(index);
    exits.set(index, exits.get(index).withEvidence(exits.get(index).observations, approval));
    approvedCount++;
    updatePayout(index);
    LedgerEvent current = createEvent(index);
    if (!current.equals(prior)) {
      events.add(current);
    }
  }

  /** Stops every payout until its exit is approved again. */
  void revokeApprovals() {
    approvedCount = 0;
    withheld.clear();
    updatePayouts();
  }

  /** Like {@link #revokeApprovals}, but an exit that version 1 paid in full stays paid. */
  void requireApprovalsAfterV1() {
    approvedCount = 0;
    withheld.clear();
    unpaid.stream().boxed().toList().forEach(this::updatePayout);
  }

  /** Recomputes the payouts that version 3 can change: those that wait, or lack an approval. */
  void revalueAfterV2() {
    unpaid.stream().boxed().toList().forEach(this::updatePayout);
    IntStream.range(approvedCount, dueCount)
        .filter(index -> exits.get(index).approval != null)
        .forEach(this::updatePayout);
  }

  /** Returns whether a retirement has revoked an approval that has no successor. */
  boolean hasRevokedApproval() {
    return approvedCount < exits.size() && exits.get(approvedCount).approval != null;
  }

  void updatePayouts() {
    IntStream.range(0, dueCount).forEach(this::updatePayout);
  }

  /** Recomputes the payout of {@code owner}'s exit, if there is one, after its records changed. */
  void updatePayout(PublicKey owner) {
    if (contains(owner)) {
      updatePayout(getIndex(owner));
    }
  }

  /** Returns the block of the oldest exit that waits for an approval, or 0. A paid one does not. */
  long findOldestUnapproved() {
    int index = approvedCount;
    if (!zone.rules.isBeforeV3() && index < dueCount) {
      int unpaidIndex = unpaid.nextSetBit(index);
      index = unpaidIndex < 0 ? dueCount : unpaidIndex;
    }
    return index < exits.size() ? exits.get(index).includedAt : 0;
  }

  /** Ends a block. A window of length {@code window} starts at the approval or at the seal. */
  void advanceWindows(boolean paused, int window) {
    windowClock += paused ? 0 : 1;
    int acknowledgedCount = zone.authority.isSealed() ? exits.size() : approvedCount;
    for (; startedCount < acknowledgedCount; startedCount++) {
      Exit exit = exits.get(startedCount);
      exits.set(startedCount, exit.withProgress(windowClock + window, exit.paidTotal));
    }
    if (!paused && windowClock == minDueAt) {
      updatePayouts();
    }
    SortedSet<Integer> released = holds.remove(windowClock);
    if (released != null) {
      released.stream()
          .filter(index -> exits.get(index).heldUntil == windowClock)
          .forEach(this::updatePayout);
    }
    while (dueCount < startedCount && getDueAt(exits.get(dueCount)) <= windowClock) {
      updatePayout(dueCount++);
    }
  }

  /** Gives challenges {@code window} blocks after the open one. */
  void extendWindows(int window) {
    minDueAt = windowClock + 1 + window;
  }

  LedgerEvent recordPayout(PublicKey owner, long amount) {
    int index = getIndex(owner);
    Exit exit = exits.get(index);
    Int128 paidTotal = exit.paidTotal.add(amount);
    exits.set(index, exit.withProgress(exit.dueAt, paidTotal));
    updatePayout(index);
    Int128 fromLedger =
        zone.records.getDepositTotal(owner).add(zone.readIncomes(owner).getDeliveredTotal());
    return new LedgerEvent.ExitPaid(
        new Address(zone.zone, owner), Int128.of(amount), paidTotal, fromLedger);
  }

  Exit get(int index) {
    return exits.get(index);
  }

  int getCount() {
    return exits.size();
  }

  int getApprovedCount() {
    return approvedCount;
  }

  int countOpen() {
    return exits.size() - dueCount + unpaid.cardinality();
  }

  int getIndex(PublicKey owner) {
    return Objects.checkIndex(zone.records.findExitIndex(owner), exits.size());
  }

  ExitView getView(int index) {
    Exit exit = exits.get(index);
    return createView(
        isHeld(index) ? exit : exit.withHold(0), evaluate(index, List.of()), getPhase(index));
  }

  ExitView getQueuedView(Dispute dispute) {
    Exit exit = new Exit(dispute.channel().key(), List.of(), null, 0, 0, 0, Int128.ZERO);
    return createView(exit, evaluateQueued(dispute), ExitView.Phase.QUEUED);
  }

  private ExitView.Phase getPhase(int index) {
    if (index < dueCount && !unpaid.get(index)) {
      return ExitView.Phase.PAID;
    } else if (isPayable(index)) {
      return ExitView.Phase.DUE;
    } else if ((index >= dueCount && index < startedCount) || isHeld(index)) {
      return ExitView.Phase.CHALLENGE_WINDOW;
    }
    return zone.authority.isSealed()
        ? ExitView.Phase.AWAITING_ATTESTATION
        : ExitView.Phase.AWAITING_ACKNOWLEDGEMENT;
  }

  private ExitView createView(Exit exit, ExitValuation valuation, ExitView.Phase phase) {
    boolean isOpen = phase == ExitView.Phase.CHALLENGE_WINDOW;
    return new ExitView(
        new Address(zone.zone, exit.owner),
        phase,
        new Totals(
            valuation.getDebits().debitTotal(),
            valuation.getCreditTotal(),
            zone.records.getDepositTotal(exit.owner)),
        valuation.getDebits().sequence(),
        zone.readIncomes(exit.owner).getDeliveredTotal(),
        valuation.computeBalance().max(Int128.ZERO),
        exit.includedAt,
        exit.dueAt == 0 ? null : (isOpen ? getFallbackDueAt(exit) - windowClock : 0),
        exit.paidTotal,
        Int128.of(zone.payouts.getAmount(PayoutQueue.Id.ofExit(exit.owner))));
  }

  private LedgerEvent createEvent(int index) {
    ExitValuation valuation = evaluate(index, List.of());
    Observation debits = valuation.getDebits();
    return new LedgerEvent.ExitUpdated(
        new Address(zone.zone, exits.get(index).owner),
        debits.debitTotal(),
        valuation.getCreditTotal(),
        debits.sequence(),
        debits.sequence());
  }

  private int addIfAbsent(PublicKey owner, long height) {
    if (!contains(owner)) {
      zone.records.setExitIndex(owner, exits.size());
      exits.set(exits.size(), new Exit(owner, List.of(), null, height, 0, 0, Int128.ZERO));
    }
    return getIndex(owner);
  }

  private boolean addsCreditEvidence(int index, List<Observation> offered) {
    if (zone.rules.isBeforeV3()) {
      return !evaluate(index, offered)
          .listMaximaV2()
          .equals(evaluate(index, List.of()).listMaximaV2());
    }
    List<Observation> selected =
        selectEvidence(index, offered, ExitValuation::selectCreditEvidence);
    return !exits.get(index).observations.containsAll(selected);
  }

  /**
   * Returns what {@code selector} picks from an exit's evidence and {@code offered}. It picks
   * without the approval too, since a retirement can revoke that.
   */
  private List<Observation> selectEvidence(
      int index, List<Observation> offered, Function<ExitValuation, List<Observation>> selector) {
    List<Observation> admissible =
        offered.stream().filter(item -> isAdmissible(index, item.provenance())).toList();
    Set<Observation> selected = new HashSet<>(selector.apply(evaluate(index, admissible, false)));
    if (index < approvedCount) {
      selected.addAll(selector.apply(evaluate(index, admissible)));
    }
    return Stream.concat(exits.get(index).observations.stream(), admissible.stream())
        .distinct()
        .filter(selected::contains)
        .toList();
  }

  /** An approval overrides all that a retired key has signed. */
  private boolean isAdmissible(int index, Provenance block) {
    return index >= approvedCount || !zone.authority.isRetired(block.generation());
  }

  private boolean provesLaterDebit(Dispute challenge) {
    int index = getIndex(challenge.channel().key());
    Observation known = evaluate(index, List.of()).getDebits();
    return !evaluate(index, challenge.observations()).getDebits().equals(known)
        || !listNewDebits(index, challenge, known).isEmpty();
  }

  /**
   * Returns the debits of {@code dispute} after state {@code known} that are not subtracted yet.
   */
  private List<Instruction.Debit> listNewDebits(int index, Dispute dispute, Observation known) {
    return dispute.debits().stream()
        .filter(debit -> debit.sequence() > known.sequence() && !zone.records.hasDebit(debit))
        .filter(debit -> isAdmissible(index, debit.provenance()))
        .toList();
  }

  private ExitValuation evaluate(int index, List<Observation> additional) {
    return evaluate(index, additional, true);
  }

  private ExitValuation evaluate(int index, List<Observation> additional, boolean usesApproval) {
    Exit exit = exits.get(index);
    List<Observation> observations = new ArrayList<>(exit.observations);
    observations.addAll(additional);
    return new ExitValuation(
        zone, exit.owner, observations, usesApproval ? exit.approval : null, index < approvedCount);
  }

  private long getDueAt(Exit exit) {
    return Math.max(exit.dueAt, minDueAt);
  }

  private long getFallbackDueAt(Exit exit) {
    return Math.max(getDueAt(exit), exit.heldUntil);
  }

  private boolean isHeld(int index) {
    return index >= approvedCount && exits.get(index).heldUntil > windowClock;
  }

  private void scheduleRelease(int index) {
    long heldUntil = exits.get(index).heldUntil;
    if (heldUntil > windowClock) {
      holds.computeIfAbsent(heldUntil, _ -> new TreeSet<>()).add(index);
    }
  }

  private boolean isPayable(int index) {
    return index < dueCount
        && !withheld.get(index)
        && (index < approvedCount
            || (zone.authority.isInFallback() && windowClock >= minDueAt && !isHeld(index)));
  }

  /** Keeps a waiting payout equal to what is owed, so a late challenge still lowers it. */
  private void updatePayout(int index) {
    if (index >= dueCount) {
      return;
    }
    Exit exit = exits.get(index);
    Int128 owed = evaluate(index, List.of()).computeBalance().subtract(exit.paidTotal);
    boolean payable = isPayable(index);
    // Only a stolen key signs a total above the supply. The cap keeps sums of payouts in range.
    long amount = payable ? owed.max(Int128.ZERO).min(MAX_PAYOUT).toLongExact() : 0;
    zone.payouts.setAmount(PayoutQueue.Id.ofExit(exit.owner), amount);
    unpaid.set(
        index,
        owed.signum() > 0 || withheld.get(index) || (!payable && exit.paidTotal.signum() == 0));
  }
}
