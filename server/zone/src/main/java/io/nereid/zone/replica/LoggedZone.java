package io.nereid.zone.replica;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.ForeignDataException;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.replica.MoveRecord.Handover;
import io.nereid.zone.replica.MoveRecord.Phase;
import io.nereid.zone.state.Batch;
import io.nereid.zone.state.ChainHead;
import io.nereid.zone.state.StateSnapshot;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a group's log holds of one zone: its state, or the part of one that is being loaded, and the
 * record of its last move. It changes only with the log's entries and snapshots, so it is the same
 * on every replica. Owned by the event loop.
 */
final class LoggedZone {
  private static final Logger LOG = LoggerFactory.getLogger(LoggedZone.class);

  private final ZoneContext context;
  private final int firstZone;
  private final int logGeneration;
  private final List<byte[]> loadedChunks = new ArrayList<>();

  /** The key generation of {@link #machine}, or of {@link #loadedChunks}. */
  private int generation;

  /** Null until a rebuilt zone's first state is loaded. */
  private @Nullable ZoneStateMachine machine;

  /** The log's record of the zone's last move, if it has one. */
  private @Nullable MoveRecord move;

  /** Non-null while that record is {@code COPYING}. */
  private @Nullable ZoneCopy copy;

  LoggedZone(ZoneContext context, int firstZone, int logGeneration, boolean hasInitialState) {
    this.context = context;
    this.firstZone = firstZone;
    this.logGeneration = logGeneration;
    if (hasInitialState) {
      loadState(StateSnapshot.createInitial(context.genesis(), context.getZone()));
    }
  }

  int getGeneration() {
    return generation;
  }

  @Nullable ZoneStateMachine getMachine() {
    return machine;
  }

  @Nullable MoveRecord getMove() {
    return move;
  }

  @Nullable ZoneCopy getCopy() {
    return copy;
  }

  long getMoveNumber() {
    return move == null ? 0 : move.number();
  }

  void loadChunk(Command.LoadChunk chunk) {
    if (chunk.index() == 0) {
      clearState();
      generation = chunk.generation();
      move = move == null ? null : move.withPhase(Phase.VOID, null);
    }
    loadedChunks.add(chunk.chunk().array());
    if (loadedChunks.size() == chunk.count()) {
      // A snapshot of the partly loaded state may still be reading the original arrays.
      loadState(StateSnapshot.fromChunks(loadedChunks.stream().map(byte[]::clone).iterator()));
      loadedChunks.clear();
    }
  }

  /** Changes the log's state by one step of the move {@code number}; see {@link MoveRecord}. */
  void applyMoveStep(long number, MoveStep step) {
    MoveRecord current = move != null && move.number() == number ? move : null;
    switch (step) {
      case MoveStep.StartCopy start -> {
        if (acceptsCopy(number, start.generation())) {
          clearState();
          generation = start.generation();
          move = new MoveRecord(number, Phase.COPYING, firstZone, null);
          copy = new ZoneCopy(context.env().loop(), start, createMachineFactory());
        }
      }
      case MoveStep.StateChunk _, MoveStep.BlockPart _ -> {
        if (current != null && copy != null) {
          copy.addStep(step);
        }
      }
      case MoveStep.Adopt adoption -> {
        Handover handover = adoption.handover();
        ZoneStateMachine copied =
            current == null || copy == null ? null : copy.takeMachine(adoption);
        if (current != null && copied != null) {
          copied.setLedgerInputs(handover.netDebitCap(), handover.epochHeader());
          machine = copied;
          copy = null;
          enterPhase(current.withPhase(Phase.ADOPTED, handover));
        }
      }
      case MoveStep.HandOver(int keyGeneration, int targetGroup) -> {
        if (machine != null && acceptsHandOver(number, keyGeneration)) {
          int rulesVersion = machine.getState().getRules().getVersion();
          machine.execute(Batch.createFirst(rulesVersion, Hash.ZERO, machine.getNetDebitCap()));
          enterPhase(new MoveRecord(number, Phase.HANDING_OVER, targetGroup, null));
        }
      }
      case MoveStep.Finish() -> {
        if (current != null && machine != null && hasPhase(Phase.HANDING_OVER)) {
          ChainHead head = machine.getState().getHead();
          Handover handover =
              new Handover(
                  new BlockId(head.height(), head.hash()),
                  machine.getNetDebitCap(),
                  machine.getEpochHeader());
          clearState();
          enterPhase(current.withPhase(Phase.HANDED_OVER, handover));
        }
      }
      case MoveStep.Discard(int keptGeneration) -> {
        if (number == getMoveNumber() && (copy != null || generation < keptGeneration)) {
          clearState();
          enterPhase(new MoveRecord(number, Phase.VOID, firstZone, null));
        }
      }
    }
  }

  /** A copy never replaces a state that may have blocks which no watchtower holds yet. */
  boolean acceptsCopy(long number, int keyGeneration) {
    return (number > getMoveNumber() || (number == getMoveNumber() && copy != null))
        && (keyGeneration > generation || (keyGeneration == generation && machine == null));
  }

  boolean acceptsHandOver(long number, int keyGeneration) {
    return number > getMoveNumber() && keyGeneration == generation && !hasPhase(Phase.HANDING_OVER);
  }

  boolean hasPhase(Phase phase) {
    return move != null && move.phase() == phase;
  }

  /** Returns whether the log's state has any part of this zone. */
  boolean hasContent() {
    return machine != null || !loadedChunks.isEmpty() || move != null;
  }

  Hash computeDigest(Function<ZoneStateMachine, Hash> digestOf) {
    Hash digest =
        machine != null
            ? digestOf.apply(machine)
            : copy != null ? copy.computeDigest() : new Hash(0, 0, 0, loadedChunks.size());
    if (move == null) {
      return digest;
    }
    Encoder out = new Encoder();
    digest.writeTo(out);
    Codec.of(MoveRecord.class).write(out, move);
    return Domain.hashEncoded(out.toByteArray());
  }

  GroupSnapshot.Part takeSnapshot() {
    int zone = context.getZone();
    Hash digest = computeDigest(ZoneStateMachine::computeDigest);
    if (machine == null) {
      return new GroupSnapshot.Part(
          zone,
          generation,
          copy == null ? GroupSnapshot.Stage.LOADING : GroupSnapshot.Stage.COPYING,
          digest,
          move,
          copy == null ? List.copyOf(loadedChunks) : copy.toChunks(),
          () -> {});
    }
    StateSnapshot snapshot = machine.takeSnapshot();
    return new GroupSnapshot.Part(
        zone,
        generation,
        GroupSnapshot.Stage.RUNNING,
        digest,
        move,
        snapshot.toChunks(),
        snapshot::close);
  }

  void clear() {
    clearState();
    generation = 0;
    move = null;
  }

  private void clearState() {
    machine = null;
    copy = null;
    loadedChunks.clear();
  }

  void restoreSnapshot(GroupSnapshot.PartHeader header, List<byte[]> chunks) {
    generation = header.generation();
    move = header.move();
    if (header.stage() == GroupSnapshot.Stage.RUNNING) {
      requireOwnNetwork(loadState(StateSnapshot.fromChunks(chunks.iterator())).getEpochHeader());
    } else if (header.stage() == GroupSnapshot.Stage.COPYING) {
      copy = ZoneCopy.fromChunks(context.env().loop(), chunks, createMachineFactory());
    } else {
      loadedChunks.addAll(chunks);
    }
    Hash digest = computeDigest(ZoneStateMachine::computeDigest);
    if (header.digest() != null && !header.digest().equals(digest)) {
      throw new CorruptDataException(
          "the snapshot of zone %d has the digest %s, expected %s"
              .formatted(header.zone(), digest, header.digest()));
    }
  }

  /** The files of the first release name no network, but the ledger headers in them do. */
  void requireOwnNetwork(@Nullable SignedLedgerHeader stored) {
    Hash expected = Objects.requireNonNull(machine).getState().getNetworkId();
    if (stored != null && !stored.header().networkId().equals(expected)) {
      throw new ForeignDataException(
          context.env().disk() + "/generation-" + logGeneration,
          stored.header().networkId(),
          expected);
    }
  }

  private ZoneStateMachine loadState(StateSnapshot snapshot) {
    machine = createMachineFactory().apply(snapshot);
    return machine;
  }

  /** The result may run on any thread. */
  private Function<StateSnapshot, ZoneStateMachine> createMachineFactory() {
    int zone = context.getZone();
    int keyGeneration = generation;
    long slotSeed = context.env().loop().getRandom().nextLong();
    return snapshot ->
        new ZoneStateMachine(context.genesis(), zone, keyGeneration, snapshot, slotSeed);
  }

  private void enterPhase(MoveRecord next) {
    LOG.info("Move {} of zone {} is now {}", next.number(), context.getZone(), next.phase());
    move = next;
  }
}
