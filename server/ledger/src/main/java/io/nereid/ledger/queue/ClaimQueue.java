package io.nereid.ledger.queue;

import io.nereid.ledger.contract.ClaimRejectedException;
import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import java.util.ArrayList;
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
  /** What the books, receipt and transfer lanes each get before any challenge. */
  public static final int RESERVED_ROOM = 10;

  /** The capacity of each dispute lane: a whole zone's channels with room to spare. */
  public static final int DEFAULT_DISPUTE_CAPACITY = 400_000;

  /** Books, last books, a close request, a retirement and a registration for each zone. */
  private static final int BOOKS_CAPACITY = 5 * Genesis.MAX_ZONES;

  /** The instructions that took effect in a block, in order. */
  public record Selection(List<Instruction> instructions, boolean windowsPaused) {}

  private record ZoneSlot(int zone, Class<?> type) {}

  private record LinkSlot(int senderZone, int recipientZone) {}

  private final Contract contract;
  private final ContractReader reader;
  private final int disputeCapacity;
  private final FifoLane<ZoneSlot, Instruction> books = new FifoLane<>();
  private final FifoLane<LinkSlot, Instruction.Received> receipts = new FifoLane<>();
  private final TransferLane transfers;
  private final FifoLane<Address, Dispute> challenges = new FifoLane<>();
  private final ExitLane exits;
  private final FifoLane<Address, Dispute> topUps = new FifoLane<>();
  private final Map<Lane, Long> includedCounts = new HashMap<>();

  public ClaimQueue(Contract contract, int disputeCapacity) {
    this.contract = contract;
    this.reader = new ContractReader(contract);
    this.disputeCapacity = disputeCapacity;
    this.transfers = new TransferLane(reader.getZoneCount());
    this.exits = new ExitLane(reader, disputeCapacity);
  }

  public ClaimResult offer(Instruction instruction) {
    try {
      if (instruction instanceof Dispute dispute && !reader.hasExit(dispute.channel())) {
        return offerExit(dispute);
      }
      return contract.check(instruction) ? toResult(enqueue(instruction)) : ClaimResult.DONE;
    } catch (ClaimRejectedException e) {
      return ClaimResult.ofRejection(e);
    }
  }

  /** Applies the next block's instructions to the contract. The caller finishes the block. */
  public Selection fillBlock() {
    List<Instruction> block = new ArrayList<>();
    takeFrom(books, block, RESERVED_ROOM);
    takeFrom(receipts, block, block.size() + RESERVED_ROOM);
    takeFrom(transfers, block, block.size() + RESERVED_ROOM);
    takeFrom(challenges, block, Genesis.CLAIMS_PER_BLOCK);
    boolean windowsPaused = block.size() == Genesis.CLAIMS_PER_BLOCK;
    for (Lane lane : List.of(exits, topUps, books, transfers, receipts)) {
      takeFrom(lane, block, Genesis.CLAIMS_PER_BLOCK);
    }
    return new Selection(block, windowsPaused);
  }

  public @Nullable ExitView findQueuedExit(Address channel) {
    Dispute exit = exits.find(channel);
    return exit == null ? null : reader.getQueuedExit(exit);
  }

  public List<LedgerStatus.Lane> describeLanes() {
    return List.of(
        describeLane("books", books),
        describeLane("receipts", receipts),
        describeLane("transfers", transfers),
        describeLane("challenges", challenges),
        describeLane("exits", exits),
        describeLane("top_ups", topUps));
  }

  private boolean enqueue(Instruction instruction) {
    return switch (instruction) {
      case Instruction.Deposit deposit -> transfers.offer(deposit.id(), deposit);
      case Instruction.TopUpBond topUp -> transfers.offer(topUp.id(), topUp);
      case Instruction.Withdrawal withdrawal ->
          transfers.offer(withdrawal.debit().id(), withdrawal);
      case Instruction.Reclaim reclaim -> transfers.offer(reclaim.debit().id(), reclaim);
      case Instruction.Received received -> enqueueReceipt(received);
      case Dispute challenge -> enqueueChallenge(challenge);
      case Instruction.Settlement _,
          Instruction.LastBooks _,
          Instruction.Close _,
          Instruction.RetireKey _,
          Instruction.RegisterKey _ ->
          enqueueForZone(instruction);
    };
  }

  private boolean enqueueForZone(Instruction instruction) {
    ZoneSlot slot = new ZoneSlot(instruction.zone(), instruction.getClass());
    Instruction queued = books.find(slot);
    if (queued != null
        && getBooksHeight(instruction) > 0
        && getBooksHeight(queued) >= getBooksHeight(instruction)
        && contract.isEffective(queued)) {
      return true;
    }
    return books.offer(slot, instruction, BOOKS_CAPACITY);
  }

  /** Returns the zone block whose books {@code instruction} settles, or 0. */
  private static long getBooksHeight(Instruction instruction) {
    return switch (instruction) {
      case Instruction.Settlement settlement -> settlement.header().height();
      case Instruction.LastBooks last -> getBooksHeight(last.settlement());
      default -> 0;
    };
  }

  private boolean enqueueReceipt(Instruction.Received received) {
    LinkSlot slot = new LinkSlot(received.senderZone(), received.zone());
    Instruction.Received queued = receipts.find(slot);
    if (queued != null
        && queued.linkSequence() >= received.linkSequence()
        && contract.isEffective(queued)) {
      return true;
    }
    return receipts.offer(slot, received, Genesis.MAX_ZONES * Genesis.MAX_ZONES);
  }

  private boolean enqueueChallenge(Dispute challenge) {
    Address channel = challenge.channel();
    Dispute urgent = challenges.find(channel);
    Dispute merged = mergeUsable(urgent != null ? urgent : topUps.find(channel), challenge);
    if (urgent == null && !reader.hasDeadline(merged)) {
      return topUps.offer(channel, merged, disputeCapacity);
    }
    if (!challenges.offer(channel, merged, disputeCapacity)) {
      return false;
    }
    topUps.remove(channel);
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
    Dispute usable = contract.retainUsable(offered);
    return queued == null ? usable : contract.retainUsable(queued).merge(usable);
  }

  /** An instruction that no longer takes effect is dropped, and takes no room. */
  private void takeFrom(Lane lane, List<Instruction> block, int maxBlockSize) {
    while (block.size() < maxBlockSize) {
      Instruction instruction = lane.poll();
      if (instruction == null) {
        return;
      }
      if (contract.tryApply(instruction)) {
        block.add(instruction);
        includedCounts.merge(lane, 1L, Long::sum);
      }
    }
  }

  private LedgerStatus.Lane describeLane(String name, Lane lane) {
    return new LedgerStatus.Lane(name, lane.size(), includedCounts.getOrDefault(lane, 0L));
  }

  private static ClaimResult toResult(boolean queued) {
    return queued
        ? ClaimResult.QUEUED
        : new ClaimResult(ClaimResult.Status.QUEUE_FULL, "the claim's lane is full");
  }
}
