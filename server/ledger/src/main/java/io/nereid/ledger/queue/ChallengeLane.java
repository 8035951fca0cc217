package io.nereid.ledger.queue;

import io.nereid.ledger.LedgerLimits;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.ledger.contract.Instruction.Payments;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The claims that lower an exit before its deadline, and what keeps them from being late.
 *
 * <p>Those of watchtowers and the first of each exit go first. Their senders may have more than
 * they have submitted, so they pause every window, and their number is bounded. An owner can repeat
 * challenges at will, so a repeated one that must wait holds only its own exit.
 */
final class ChallengeLane implements Lane {
  private static final class Tier {
    final FairLane<Address, Dispute> disputes;

    /** Grouped by the payer of each claim's first payment. */
    final FairLane<Instruction, Payments> payments =
        new FairLane<>(
            claim -> claim.payments().getFirst().debit().sender(),
            claim -> claim,
            LedgerLimits.PAYMENT_CAPACITY);

    final Lane lane;

    Tier(int disputeCapacity) {
      disputes = new FairLane<>(Instruction::zone, Dispute::channel, disputeCapacity);
      lane = new AlternatingLane(disputes, payments);
    }
  }

  private final ContractReader reader;
  private final Tier preferred;
  private final Tier repeated;

  /** By zone, the indices of the exits that have had their first challenge. */
  private final Map<Integer, BitSet> challengedExits = new HashMap<>();

  /** The exits of the repeated challenges since the last block, refused ones too. */
  private final SequencedSet<Address> recentExits = new LinkedHashSet<>();

  /** The exits that the next blocks hold, if they still need that. The most urgent is first. */
  private final SequencedSet<Address> pendingHolds = new LinkedHashSet<>();

  /** By zone, the indices of the exits that watchtowers have asked to hold. */
  private final SequencedMap<Integer, BitSet> requestedHolds = new LinkedHashMap<>();

  private long blockCount;

  // A tier with more than a block's claims may have refused one, even if it drops all the others.
  private boolean preferredExceedsBlock;
  private boolean repeatedExceedsBlock;
  private boolean hasPolledRepeated;

  ChallengeLane(ContractReader reader, int disputeCapacity) {
    this.reader = reader;
    this.preferred = new Tier(disputeCapacity);
    this.repeated = new Tier(disputeCapacity);
  }

  /** Returns the queued challenge of the channel of {@code challenge}. */
  @Nullable Dispute find(Dispute challenge) {
    Dispute queued = preferred.disputes.find(challenge);
    return queued != null ? queued : repeated.disputes.find(challenge);
  }

  /** Adds {@code challenge} or replaces its channel's. Returns false if the lane is full. */
  boolean offer(Dispute challenge, boolean fromWatchtower) {
    boolean isFirst = markChallenged(challenge.channel());
    if ((fromWatchtower || isFirst || preferred.disputes.find(challenge) != null)
        && preferred.disputes.offer(challenge)) {
      repeated.disputes.remove(challenge);
      return true;
    }
    recentExits.add(challenge.channel());
    return repeated.disputes.offer(challenge);
  }

  boolean offer(Payments claim, boolean fromWatchtower) {
    List<Address> payers = listPayers(claim);
    boolean isFirst = false;
    for (Address payer : payers) {
      isFirst |= markChallenged(payer);
    }
    if (fromWatchtower || isFirst || preferred.payments.find(claim) != null) {
      return preferred.payments.offer(claim);
    }
    recentExits.addAll(payers);
    return repeated.payments.offer(claim);
  }

  /** Holds those of a zone's exits whose deadlines are near, in the next blocks. */
  void requestHolds(int zone, BitSet exitIndices) {
    requestedHolds.computeIfAbsent(zone, _ -> new BitSet()).or(exitIndices);
  }

  /** Starts a block, and returns whether it must keep room for {@link #takeHolds}. */
  boolean startBlock() {
    preferredExceedsBlock = preferred.lane.size() > Genesis.CLAIMS_PER_BLOCK;
    repeatedExceedsBlock = repeated.lane.size() > Genesis.CLAIMS_PER_BLOCK;
    hasPolledRepeated = false;
    // A hold is renewed when half of it remains, so no claim that stays queued outlasts one.
    if (++blockCount % Math.max(1, reader.getChallengeWindow() / 4) == 0) {
      Stream.concat(
              repeated.disputes.streamAll().map(Dispute::channel),
              repeated.payments.streamAll().flatMap(claim -> listPayers(claim).stream()))
          .filter(reader::needsHold)
          .forEach(pendingHolds::add);
    }
    acceptRequestedHolds();
    recentExits.removeIf(channel -> !reader.needsHold(channel));
    return !(recentExits.isEmpty() && pendingHolds.isEmpty());
  }

  /** Returns the exits that this block holds, once it has taken its challenges. */
  List<Address> takeHolds() {
    if (repeatedExceedsBlock || repeated.lane.size() > 0) {
      recentExits.reversed().forEach(pendingHolds::addFirst);
    }
    recentExits.clear();
    List<Address> holds = new ArrayList<>();
    while (holds.size() < LedgerLimits.MAX_HOLDS_PER_BLOCK && !pendingHolds.isEmpty()) {
      Address channel = pendingHolds.removeFirst();
      if (reader.needsHold(channel)) {
        holds.add(channel);
      }
    }
    return holds;
  }

  /** Returns whether this block pauses the windows, once it has taken its holds. */
  boolean requiresPause(boolean isBlockFull) {
    return preferredExceedsBlock
        || preferred.lane.size() > 0
        || (isBlockFull && !hasPolledRepeated)
        || !pendingHolds.isEmpty();
  }

  @Override
  public @Nullable Instruction poll() {
    if (preferred.lane.size() > 0) {
      return preferred.lane.poll();
    }
    hasPolledRepeated |= repeated.lane.size() > 0;
    return repeated.lane.poll();
  }

  @Override
  public int size() {
    return preferred.lane.size() + repeated.lane.size();
  }

  /** Takes a bounded part of one zone's requests, since many watchtowers can send large ones. */
  private void acceptRequestedHolds() {
    Map.Entry<Integer, BitSet> request = requestedHolds.pollFirstEntry();
    if (request == null) {
      return;
    }
    BitSet indices = request.getValue();
    for (int index : indices.stream().limit(LedgerLimits.MAX_HOLDS_PER_BLOCK).toArray()) {
      indices.clear(index);
      Address channel = reader.findExitToHold(request.getKey(), index);
      if (channel != null) {
        pendingHolds.add(channel);
      }
    }
    if (!indices.isEmpty()) {
      requestedHolds.putLast(request.getKey(), indices);
    }
  }

  /** Returns the channels whose exits {@code claim} lowers before their deadlines. */
  private List<Address> listPayers(Payments claim) {
    return claim.payments().stream()
        .filter(reader::hasDeadline)
        .map(payment -> payment.debit().sender())
        .toList();
  }

  /** Returns true at the first call for the exit of {@code channel}. */
  private boolean markChallenged(Address channel) {
    BitSet indices = challengedExits.computeIfAbsent(channel.zone(), _ -> new BitSet());
    int index = reader.getExitIndex(channel);
    boolean isFirst = !indices.get(index);
    indices.set(index);
    return isFirst;
  }
}
