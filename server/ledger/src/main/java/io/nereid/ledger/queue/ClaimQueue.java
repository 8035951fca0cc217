package io.nereid.ledger.queue;

import io.nereid.ledger.LedgerLimits;
import io.nereid.ledger.contract.ClaimRejectedException;
import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.DepositLimit;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.DepositOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The verified claims that wait for a block, and the division of a block's room between them. It
 * holds only claims that improve something, and at most one for each zone's books, each link and
 * each channel. It is not durable. The thread that owns the contract owns it.
 */
public final class ClaimQueue {
  /** The instructions that took effect in a block, in order. */
  public record Selection(List<Instruction> instructions, boolean windowsPaused) {}

  /** When a lane gets the room that no lane has reserved. */
  private enum Priority {
    CHALLENGE,
    EXIT,
    /** After the exits, in equal parts. */
    SHARED,
    NEVER
  }

  /** A lane gets {@code reservedRoom} claims of each block, whatever waits in the others. */
  private record Allocation(String name, Lane lane, int reservedRoom, Priority priority) {}

  private final Contract contract;
  private final ContractReader reader;
  private final DepositLimit depositLimit;
  private final FairLane<Class<?>, Instruction> books =
      new FairLane<>(Instruction::zone, Instruction::getClass, LedgerLimits.BOOKS_CAPACITY);
  private final FairLane<Object, Instruction> approvals =
      new FairLane<>(Instruction::zone, ClaimQueue::getApprover, LedgerLimits.APPROVAL_CAPACITY);
  private final FairLane<Instruction, Instruction> unsettledPayments =
      new FairLane<>(Instruction::zone, claim -> claim, LedgerLimits.PAYMENT_CAPACITY);
  private final FairLane<Instruction, Instruction> settledPayments =
      new FairLane<>(Instruction::zone, claim -> claim, LedgerLimits.PAYMENT_CAPACITY);
  private final FairLane<Instruction, Instruction> withdrawals =
      new FairLane<>(Instruction::zone, withdrawal -> withdrawal, LedgerLimits.WITHDRAWAL_CAPACITY);
  private final FairLane<Hash, Instruction.Deposit> deposits =
      new FairLane<>(
          Instruction.Deposit::account, Instruction.Deposit::id, LedgerLimits.DEPOSIT_CAPACITY);
  private final FairLane<Instruction, Instruction.Deposits> depositBatches =
      new FairLane<>(
          Instruction.Deposits::getAccount, batch -> batch, LedgerLimits.DEPOSIT_BATCH_CAPACITY);
  private final FairLane<Hash, Instruction.TopUpBond> bonds =
      new FairLane<>(Instruction::zone, Instruction.TopUpBond::id, LedgerLimits.BOND_CAPACITY);
  private final ChallengeLane challenges;
  private final ExitLane exits;
  private final FairLane<Address, Dispute> topUps;
  private final List<Allocation> allocations;
  private final Map<Lane, Long> includedCounts = new HashMap<>();

  /** For the open block. */
  private final Map<Lane, Integer> droppedCounts = new HashMap<>();

  private int blockCapacity;

  /** The instructions that are applied to the open block. */
  private final List<Instruction> openBlock = new ArrayList<>();

  /** Activates the current rules at once, so that they judge every claim that is offered. */
  public ClaimQueue(Contract contract, int disputeCapacity, long fallbackWindow) {
    Instruction activation = new Instruction.ActivateRules(Contract.RULES_VERSION, fallbackWindow);
    if (contract.tryApply(activation)) {
      openBlock.add(activation);
    }
    this.contract = contract;
    this.reader = new ContractReader(contract);
    this.depositLimit = new DepositLimit(contract);
    this.challenges = new ChallengeLane(reader, disputeCapacity);
    this.exits = new ExitLane(reader, disputeCapacity);
    this.topUps = new FairLane<>(Instruction::zone, Dispute::channel, disputeCapacity);
    this.allocations =
        List.of(
            new Allocation("books", books, 10, Priority.SHARED),
            new Allocation("approvals", approvals, 10, Priority.SHARED),
            new Allocation(
                "payments",
                new AlternatingLane(unsettledPayments, settledPayments),
                10,
                Priority.SHARED),
            new Allocation("withdrawals", withdrawals, 10, Priority.SHARED),
            new Allocation("challenges", challenges, 0, Priority.CHALLENGE),
            new Allocation("exits", exits, 16, Priority.EXIT),
            new Allocation("top_ups", topUps, 4, Priority.SHARED),
            new Allocation("deposits", deposits, 44, Priority.SHARED),
            new Allocation(
                "deposit_batches",
                depositBatches,
                LedgerLimits.MAX_DEPOSIT_BATCHES_PER_BLOCK,
                Priority.NEVER),
            new Allocation("bonds", bonds, 2, Priority.SHARED));
  }

  /** Sets the {@link DepositLimit} of every zone. */
  public void setMaxChannels(int maxChannels) {
    depositLimit.setMaxChannels(maxChannels);
  }

  public ClaimResult offer(Instruction instruction) {
    return offer(instruction, false);
  }

  /**
   * Queues {@code instruction} if it improves anything.
   *
   * @param fromWatchtower true if a watchtower has sent it, and so has read it from a zone's chain
   */
  public ClaimResult offer(Instruction instruction, boolean fromWatchtower) {
    try {
      if (instruction instanceof Dispute dispute && !reader.hasExit(dispute.channel())) {
        return offerExit(dispute);
      }
      if (fromWatchtower && instruction instanceof Instruction.Payments claim) {
        // The watchtower repeats its claim until it is done, which files the other payments.
        List<Instruction.Payment> witnessed = reader.listAwaitingWitness(claim);
        if (!witnessed.isEmpty()) {
          return toResult(
              unsettledPayments.offer(
                  new Instruction.Witnessed(new Instruction.Payments(witnessed))));
        }
      }
      if (!contract.check(instruction)) {
        return ClaimResult.DONE;
      }
      ClaimRejectedException rejection = depositLimit.findRejection(instruction);
      if (rejection != null) {
        throw rejection;
      }
      return toResult(enqueue(instruction, fromWatchtower));
    } catch (ClaimRejectedException e) {
      // The precondition may hold again when the queued copy's turn comes.
      return isQueued(instruction) ? ClaimResult.QUEUED : ClaimResult.ofRejection(e);
    }
  }

  /** Like {@link #offer} for an order whose signature is void, which queues nothing. */
  public ClaimResult lookUp(Instruction instruction) {
    if (isQueued(instruction)) {
      return ClaimResult.QUEUED;
    }
    try {
      return contract.check(instruction) ? ClaimResult.EXPIRED : ClaimResult.DONE;
    } catch (ClaimRejectedException e) {
      return ClaimResult.ofRejection(e);
    }
  }

  /**
   * Keeps the fallback from paying the exits of {@code zone} that a watchtower has not checked yet.
   */
  public void requestHolds(int zone, BitSet exitIndices) {
    challenges.requestHolds(zone, exitIndices.get(0, reader.getExitCount(zone)));
  }

  /** Applies the next block's instructions to the contract. The caller finishes the block. */
  public Selection fillBlock() {
    List<Instruction> block = new ArrayList<>(openBlock);
    openBlock.clear();
    droppedCounts.clear();
    blockCapacity = Genesis.CLAIMS_PER_BLOCK - (challenges.startBlock() ? 1 : 0);
    for (Allocation allocation : allocations) {
      takeFrom(allocation.lane, block, allocation.reservedRoom);
    }
    shareRoom(Priority.CHALLENGE, block);
    boolean isFull = block.size() == blockCapacity;
    blockCapacity = Genesis.CLAIMS_PER_BLOCK;
    Instruction holds = new Instruction.HoldExits(challenges.takeHolds());
    if (contract.tryApply(holds)) {
      block.add(holds);
    }
    boolean windowsPaused = challenges.requiresPause(isFull);
    shareRoom(Priority.EXIT, block);
    shareRoom(Priority.SHARED, block);
    return new Selection(block, windowsPaused);
  }

  public @Nullable ExitView findQueuedExit(Address channel) {
    Dispute exit = exits.find(channel);
    return exit == null ? null : reader.getQueuedExit(exit);
  }

  /**
   * Returns the result of {@code order} if the same deposit to its key in another zone is queued or
   * executed, and otherwise null. Wallets deposit once in all zones, but an id names one.
   */
  public @Nullable ClaimResult findDepositInOtherZone(DepositOrder order) {
    Address recipient = order.recipient();
    Hash id = order.computeId();
    if (recipient.isLedgerAccount()
        || reader.findDeposit(id) != null
        || hasDeposit(order.account(), id)) {
      return null;
    }
    for (int zone = 0; zone < reader.getZoneCount(); zone++) {
      Hash otherId = order.withZone(zone).computeId();
      if (reader.findDeposit(otherId) != null) {
        return new ClaimResult(
            ClaimResult.Status.REJECTED,
            "deposit %s to zone %d has the same account, key, amount and nonce"
                .formatted(otherId, zone));
      }
      if (hasDeposit(order.account(), otherId)) {
        return ClaimResult.QUEUED;
      }
    }
    return null;
  }

  public boolean hasDeposit(PublicKey account, Hash id) {
    return deposits.find(account, id) != null;
  }

  public List<LedgerStatus.Lane> describeLanes() {
    return allocations.stream()
        .map(
            it ->
                new LedgerStatus.Lane(
                    it.name, it.lane.size(), includedCounts.getOrDefault(it.lane, 0L)))
        .toList();
  }

  private boolean isQueued(Instruction instruction) {
    if (instruction instanceof Dispute exit && exit.signedByOwner()) {
      // The queued exit may have other evidence, but it closes the same channel.
      return exits.find(exit.channel()) != null;
    }
    return instruction.equals(
        switch (instruction) {
          case Instruction.Deposit deposit -> deposits.find(deposit);
          case Instruction.Deposits batch -> depositBatches.find(batch);
          case Instruction.TopUpBond topUp -> bonds.find(topUp);
          case Instruction.Withdrawal _ -> withdrawals.find(instruction);
          case Instruction.SetSlot _ -> approvals.find(instruction);
          default -> books.find(instruction);
        });
  }

  private boolean enqueue(Instruction instruction, boolean fromWatchtower) {
    return switch (instruction) {
      case Instruction.Deposit deposit -> deposits.offer(deposit);
      case Instruction.Deposits batch -> depositBatches.offer(batch);
      case Instruction.TopUpBond topUp -> bonds.offer(topUp);
      case Instruction.Withdrawal _ -> withdrawals.offer(instruction);
      case Instruction.Closing _, Instruction.Attested _, Instruction.SetSlot _ ->
          approvals.offer(instruction);
      case Instruction.Payments claim -> enqueuePayments(claim, fromWatchtower);
      case Instruction.ActivateRules _,
          Instruction.HoldExits _,
          Instruction.Witnessed _,
          Instruction.ReclaimV1 _,
          Instruction.ReceiptV1 _,
          Instruction.DisputeV1 _ ->
          throw new IllegalArgumentException("no claim yields " + instruction);
      case Dispute challenge -> enqueueChallenge(challenge, fromWatchtower);
      case Instruction.Settlement _,
          Instruction.LastBooks _,
          Instruction.Close _,
          Instruction.RetireKey _,
          Instruction.RegisterKey _,
          Instruction.AddZone _ ->
          enqueueForZone(instruction);
    };
  }

  private boolean enqueuePayments(Instruction.Payments claim, boolean fromWatchtower) {
    Instruction.Payments effective = new Instruction.Payments(reader.listEffective(claim));
    if (effective.payments().stream().anyMatch(reader::hasDeadline)) {
      return challenges.offer(effective, fromWatchtower);
    }
    boolean isSettled = effective.payments().stream().allMatch(reader::isSettled);
    return (isSettled ? settledPayments : unsettledPayments).offer(effective);
  }

  private boolean enqueueForZone(Instruction instruction) {
    Instruction queued = books.find(instruction);
    if (queued != null
        && getBooksHeight(instruction) > 0
        && getBooksHeight(queued) >= getBooksHeight(instruction)
        && contract.isEffective(queued)) {
      return true;
    }
    return books.offer(instruction);
  }

  /** Returns the zone block whose books {@code instruction} settles, or 0. */
  private static long getBooksHeight(Instruction instruction) {
    return switch (instruction) {
      case Instruction.Settlement settlement -> settlement.header().height();
      case Instruction.LastBooks last -> getBooksHeight(last.settlement());
      default -> 0;
    };
  }

  /** Returns the key of the one claim that each signer has in a zone's part of its lane. */
  private static Object getApprover(Instruction instruction) {
    return switch (instruction) {
      case Instruction.Attested attested -> attested.attestation().key();
      case Instruction.SetSlot change -> change.slot();
      default -> instruction.getClass();
    };
  }

  private boolean enqueueChallenge(Dispute challenge, boolean fromWatchtower) {
    Dispute urgent = challenges.find(challenge);
    Dispute merged = mergeUsable(urgent != null ? urgent : topUps.find(challenge), challenge);
    if (urgent == null && !reader.hasDeadline(merged)) {
      return topUps.offer(merged);
    }
    if (!challenges.offer(merged, fromWatchtower)) {
      return false;
    }
    topUps.remove(merged);
    return true;
  }

  /** Offers an exit, or a challenge of one, while that exit is not on the ledger. */
  private ClaimResult offerExit(Dispute dispute) {
    Dispute exit = dispute;
    Dispute queued = exits.find(dispute.channel());
    if (queued != null && contract.isEffective(queued)) {
      exit = mergeUsable(queued, dispute);
      if (!contract.isEffective(exit)) {
        exits.remove(dispute.channel());
        if (!dispute.signedByOwner()) {
          return ClaimResult.DONE;
        }
      }
    }
    return contract.check(exit) ? toResult(exits.offer(exit)) : ClaimResult.DONE;
  }

  private Dispute mergeUsable(@Nullable Dispute queued, Dispute offered) {
    return queued == null
        ? contract.retainUsable(offered)
        : contract.mergeDisputes(queued, offered);
  }

  /** Fills {@code block} from the lanes of {@code priority}, one claim of each in turn. */
  private void shareRoom(Priority priority, List<Instruction> block) {
    int priorSize;
    do {
      priorSize = block.size();
      for (Allocation allocation : allocations) {
        if (allocation.priority == priority) {
          takeFrom(allocation.lane, block, 1);
        }
      }
    } while (block.size() > priorSize);
  }

  /** An instruction that no longer takes effect is dropped, and takes no room. */
  private void takeFrom(Lane lane, List<Instruction> block, int maxCount) {
    int maxBlockSize = Math.min(block.size() + maxCount, blockCapacity);
    while (block.size() < maxBlockSize
        && droppedCounts.getOrDefault(lane, 0) < LedgerLimits.MAX_DROPPED_PER_BLOCK) {
      Instruction instruction = lane.poll();
      if (instruction == null) {
        return;
      }
      if (depositLimit.findRejection(instruction) == null && contract.tryApply(instruction)) {
        block.add(instruction);
        includedCounts.merge(lane, 1L, Long::sum);
      } else {
        droppedCounts.merge(lane, 1, Integer::sum);
      }
    }
  }

  private static ClaimResult toResult(boolean queued) {
    return queued
        ? ClaimResult.QUEUED
        : new ClaimResult(ClaimResult.Status.QUEUE_FULL, "the claim's lane is full");
  }
}
