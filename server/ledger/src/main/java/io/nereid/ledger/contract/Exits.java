package io.nereid.ledger.contract;

import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One zone's exits, in the order of inclusion. Their windows start and end in that order too, so
 * two cursors divide the list into due exits, open windows and unacknowledged exits.
 *
 * <p>Windows run on the window clock, which counts the blocks that challenges did not fill.
 */
final class Exits {
  /** {@code dueAt} is a time on the window clock, or 0 until the window starts. */
  record Exit(
      PublicKey owner, ExitEvidence evidence, long includedAt, long dueAt, Int128 paidTotal) {}

  record Snapshot(List<Exit> exits, int startedCount, int dueCount, long minDueAt) {
    static final Snapshot INITIAL = new Snapshot(List.of(), 0, 0, 0);
  }

  private static final Int128 MAX_PAYOUT = Int128.of(Long.MAX_VALUE);

  private final int zone;
  private final ChannelRecords records;
  private final PayoutQueue payouts;
  private final List<Exit> exits;
  private final Map<PublicKey, Integer> indices = new HashMap<>();

  /** The indices of the due exits that are held or wait for a payout. */
  private final BitSet unpaid = new BitSet();

  private int startedCount;
  private int dueCount;

  /** No open window ends before this time on the window clock. */
  private long minDueAt;

  Exits(int zone, ChannelRecords records, PayoutQueue payouts, Snapshot snapshot) {
    this.zone = zone;
    this.records = records;
    this.payouts = payouts;
    this.exits = new ArrayList<>(snapshot.exits);
    this.startedCount = snapshot.startedCount;
    this.dueCount = snapshot.dueCount;
    this.minDueAt = snapshot.minDueAt;
    for (int index = 0; index < exits.size(); index++) {
      indices.put(exits.get(index).owner, index);
      updatePayout(index);
    }
  }

  Snapshot takeSnapshot() {
    return new Snapshot(List.copyOf(exits), startedCount, dueCount, minDueAt);
  }

  boolean contains(PublicKey owner) {
    return indices.containsKey(owner);
  }

  /** Returns whether {@code dispute} files an exit or raises the evidence of one. */
  boolean check(Dispute dispute) {
    Integer index = indices.get(dispute.channel().key());
    if (index != null) {
      ExitEvidence known = exits.get(index).evidence;
      return !dispute.mergeInto(known).equals(known);
    }
    if (!dispute.signedByOwner()) {
      throw new ClaimRejectedException("channel %s has no exit to challenge", dispute.channel());
    }
    Int128 balance = computeBalance(dispute);
    if (balance.signum() <= 0) {
      throw new ClaimRejectedException(
          "the balance of channel %s is %s, expected more than 0", dispute.channel(), balance);
    }
    return true;
  }

  Int128 computeBalance(Dispute exit) {
    return records.computeBalance(exit.channel().key(), exit.mergeInto(ExitEvidence.NONE));
  }

  /** Returns whether {@code challenge} lowers or holds a payout whose window has not ended. */
  boolean hasDeadline(Dispute challenge) {
    int index = getIndex(challenge.channel().key());
    ExitEvidence known = exits.get(index).evidence;
    ExitEvidence merged = challenge.mergeInto(known);
    return index >= dueCount
        && (merged.debitTotal().isGreaterThan(known.debitTotal())
            || merged.getProvenSequence() > known.getProvenSequence());
  }

  LedgerEvent apply(Dispute dispute, long height) {
    PublicKey owner = dispute.channel().key();
    if (indices.putIfAbsent(owner, exits.size()) == null) {
      exits.add(new Exit(owner, ExitEvidence.NONE, height, 0, Int128.ZERO));
    }
    int index = getIndex(owner);
    Exit exit = exits.get(index);
    ExitEvidence merged = dispute.mergeInto(exit.evidence);
    exits.set(index, new Exit(owner, merged, exit.includedAt, exit.dueAt, exit.paidTotal));
    updatePayout(index);
    return new LedgerEvent.ExitUpdated(
        dispute.channel(),
        merged.debitTotal(),
        merged.creditTotal(),
        merged.openedSequence(),
        merged.getProvenSequence());
  }

  /** Recomputes the payout of {@code owner}'s exit, if there is one, after its records changed. */
  void updatePayout(PublicKey owner) {
    if (contains(owner)) {
      updatePayout(getIndex(owner));
    }
  }

  /** Returns the block of the oldest exit included after block {@code height}, or 0. */
  long findUnacknowledged(long height) {
    return exits.subList(startedCount, exits.size()).stream()
        .mapToLong(Exit::includedAt)
        .filter(includedAt -> includedAt > height)
        .findFirst()
        .orElse(0);
  }

  /** Starts the windows of the exits that were included up to block {@code height}. */
  void startWindows(long height, long dueAt) {
    while (startedCount < exits.size() && exits.get(startedCount).includedAt <= height) {
      Exit exit = exits.get(startedCount);
      exits.set(
          startedCount++,
          new Exit(exit.owner, exit.evidence, exit.includedAt, dueAt, exit.paidTotal));
    }
  }

  /** Keeps every open window open until {@code dueAt}. */
  void extendWindows(long dueAt) {
    minDueAt = dueAt;
  }

  void endWindows(long windowClock) {
    while (dueCount < startedCount && getDueAt(exits.get(dueCount)) <= windowClock) {
      updatePayout(dueCount++);
    }
  }

  LedgerEvent recordPayout(PublicKey owner, long amount) {
    int index = getIndex(owner);
    Exit exit = exits.get(index);
    Int128 paidTotal = exit.paidTotal.add(amount);
    exits.set(index, new Exit(owner, exit.evidence, exit.includedAt, exit.dueAt, paidTotal));
    updatePayout(index);
    return new LedgerEvent.ExitPaid(
        new Address(zone, owner), Int128.of(amount), paidTotal, records.getDepositTotal(owner));
  }

  int getCount() {
    return exits.size();
  }

  int countOpen() {
    return exits.size() - dueCount + unpaid.cardinality();
  }

  int getIndex(PublicKey owner) {
    return Objects.requireNonNull(indices.get(owner));
  }

  ExitView getView(int index, long windowClock) {
    ExitView.Phase phase;
    if (index >= startedCount) {
      phase = ExitView.Phase.AWAITING_ACKNOWLEDGEMENT;
    } else if (index >= dueCount) {
      phase = ExitView.Phase.CHALLENGE_WINDOW;
    } else {
      phase = unpaid.get(index) ? ExitView.Phase.DUE : ExitView.Phase.PAID;
    }
    return createView(exits.get(index), phase, windowClock);
  }

  ExitView getQueuedView(Dispute dispute) {
    ExitEvidence evidence = dispute.mergeInto(ExitEvidence.NONE);
    Exit exit = new Exit(dispute.channel().key(), evidence, 0, 0, Int128.ZERO);
    return createView(exit, ExitView.Phase.QUEUED, 0);
  }

  private ExitView createView(Exit exit, ExitView.Phase phase, long windowClock) {
    ExitEvidence evidence = exit.evidence;
    boolean isOpen = phase == ExitView.Phase.CHALLENGE_WINDOW;
    return new ExitView(
        new Address(zone, exit.owner),
        phase,
        new Totals(
            evidence.debitTotal(), evidence.creditTotal(), records.getDepositTotal(exit.owner)),
        evidence.openedSequence(),
        evidence.getProvenSequence(),
        exit.includedAt,
        exit.dueAt == 0 ? null : (isOpen ? getDueAt(exit) - windowClock : 0),
        evidence.isHeld(),
        evidence.unopened(),
        exit.paidTotal,
        Int128.of(payouts.getAmount(PayoutQueue.Id.ofExit(exit.owner))));
  }

  private long getDueAt(Exit exit) {
    return Math.max(exit.dueAt, minDueAt);
  }

  /** Keeps a waiting payout equal to what is owed, so a late challenge still lowers it. */
  private void updatePayout(int index) {
    if (index >= dueCount) {
      return;
    }
    Exit exit = exits.get(index);
    boolean held = exit.evidence.isHeld();
    Int128 owed = records.computeBalance(exit.owner, exit.evidence).subtract(exit.paidTotal);
    // Only a stolen key signs a total above the supply. The cap keeps sums of payouts in range.
    long amount = held ? 0 : owed.max(Int128.ZERO).min(MAX_PAYOUT).toLongExact();
    payouts.setAmount(PayoutQueue.Id.ofExit(exit.owner), amount);
    unpaid.set(index, held || amount > 0);
  }
}
