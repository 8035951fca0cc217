package io.nereid.ledger.queue;

import io.nereid.ledger.contract.Instruction;
import io.nereid.protocol.core.Hash;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Deposits, withdrawals, reclaims and bond top-ups: round-robin by zone, then oldest first. */
final class TransferLane implements Lane {
  /** Deposits need no zone's signature, so they cannot take the space that the others need. */
  static final int MAX_DEPOSITS_PER_ZONE = 4_096;

  static final int MAX_CLAIMS_PER_ZONE = 8_192;

  /** By zone; the last element holds the transfers between ledger accounts. */
  private final List<FifoLane<Hash, Instruction>> zones;

  private final RoundRobin rotation;

  TransferLane(int zoneCount) {
    zones = Stream.generate(FifoLane<Hash, Instruction>::new).limit(zoneCount + 1L).toList();
    rotation = new RoundRobin(zones.size());
  }

  boolean offer(Hash id, Instruction instruction) {
    int capacity =
        instruction instanceof Instruction.Deposit ? MAX_DEPOSITS_PER_ZONE : MAX_CLAIMS_PER_ZONE;
    return zones
        .get(Math.min(instruction.zone(), zones.size() - 1))
        .offer(id, instruction, capacity);
  }

  @Override
  public @Nullable Instruction poll() {
    int zone = rotation.selectNext(index -> zones.get(index).size() > 0);
    return zone < 0 ? null : zones.get(zone).poll();
  }

  @Override
  public int size() {
    return zones.stream().mapToInt(Lane::size).sum();
  }
}
