package io.nereid.zone.replica;

import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.state.StateSnapshot;
import io.nereid.zone.state.ZoneStateMachine;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copy of a zone that moves into the group. The log's steps are its replicated state. A worker
 * replays them, since loading a zone on the event loop would stall the group's other zones. Owned
 * by the event loop.
 */
final class ZoneCopy {
  static final Codec<List<SignedBlock>> BLOCKS = Codec.of(SignedBlock.class).toListCodec();

  private static final Logger LOG = LoggerFactory.getLogger(ZoneCopy.class);
  private static final Codec<MoveStep> STEP = Codec.of(MoveStep.class);

  private final EventLoop loop;
  private final Function<StateSnapshot, ZoneStateMachine> createMachine;
  private final MoveStep.StartCopy start;
  private final List<MoveStep> steps = new ArrayList<>();
  private final Queue<MoveStep> unreplayed = new ConcurrentLinkedQueue<>();

  private int chunkCount;
  private long height;
  private long blockByteCount;
  private boolean isReplaying;

  // Guarded by this.
  private final List<byte[]> chunks = new ArrayList<>();
  private final ByteArrayOutputStream blockParts = new ByteArrayOutputStream();
  private @Nullable ZoneStateMachine machine;

  private volatile boolean hasFailed;

  /** {@code createMachine} runs on any thread. */
  ZoneCopy(
      EventLoop loop,
      MoveStep.StartCopy start,
      Function<StateSnapshot, ZoneStateMachine> createMachine) {
    this.loop = loop;
    this.createMachine = createMachine;
    this.start = start;
    height = start.height();
    steps.add(start);
  }

  static ZoneCopy fromChunks(
      EventLoop loop,
      List<byte[]> chunks,
      Function<StateSnapshot, ZoneStateMachine> createMachine) {
    ZoneCopy copy =
        new ZoneCopy(loop, (MoveStep.StartCopy) STEP.decode(chunks.getFirst()), createMachine);
    chunks.stream().skip(1).map(STEP::decode).forEach(copy::addStep);
    return copy;
  }

  /** Returns a view that encodes a step each time that it is read, on any thread. */
  List<byte[]> toChunks() {
    List<MoveStep> current = List.copyOf(steps);
    return StateSnapshot.createLazyList(current.size(), index -> STEP.encode(current.get(index)));
  }

  Hash computeDigest() {
    return new Hash(steps.size(), chunkCount, height, blockByteCount);
  }

  /** Returns whether the log holds the whole state, and no replay has failed so far. */
  boolean isUsable() {
    return chunkCount == start.chunkCount() && !hasFailed;
  }

  boolean isReplayed() {
    return !isReplaying;
  }

  /** Returns the last block that the log holds. */
  long getHeight() {
    return height;
  }

  long getBlockByteCount() {
    return blockByteCount;
  }

  void addStep(MoveStep step) {
    if (step instanceof MoveStep.BlockPart part) {
      blockByteCount += part.part().size();
      height = part.index() + 1 == part.count() ? part.lastHeight() : height;
    } else if (step instanceof MoveStep.StateChunk) {
      chunkCount++;
    }
    steps.add(step);
    unreplayed.add(step);
    startReplay();
  }

  /**
   * Waits for the replay, and gives up the machine if its chain ends in the last block of {@code
   * adoption}. A failed one becomes a step, so the result depends on the steps alone.
   */
  synchronized @Nullable ZoneStateMachine takeMachine(MoveStep.Adopt adoption) {
    replaySteps();
    ZoneStateMachine result = machine;
    machine = null;
    if (result != null
        && result.getState().getHead().hash().equals(adoption.handover().lastBlock().hash())) {
      return result;
    }
    addStep(adoption);
    replaySteps();
    return null;
  }

  private void startReplay() {
    if (!isReplaying && !unreplayed.isEmpty()) {
      isReplaying = true;
      loop.compute(
          this::replaySteps,
          _ -> {
            isReplaying = false;
            startReplay();
          });
    }
  }

  /** Returns false after a failure. A wrong block must not halt the group's replicas. */
  private synchronized boolean replaySteps() {
    while (!unreplayed.isEmpty()) {
      MoveStep next = unreplayed.remove();
      Optional<String> failure =
          hasFailed ? Optional.empty() : Rebuilder.findFailure(() -> replayStep(next));
      if (failure.isPresent()) {
        LOG.warn("The copy of a moving zone does not replay: {}", failure.get());
        hasFailed = true;
        machine = null;
      }
    }
    return !hasFailed;
  }

  private void replayStep(MoveStep step) {
    if (step instanceof MoveStep.StateChunk(Bytes chunk)) {
      // The machine writes to its pages, and the log's snapshots read the original.
      chunks.add(chunk.array().clone());
      if (chunks.size() == start.chunkCount()) {
        machine = createMachine.apply(StateSnapshot.fromChunks(chunks.iterator()));
        chunks.clear();
      }
    } else if (step instanceof MoveStep.BlockPart part) {
      if (part.index() == 0) {
        blockParts.reset();
      }
      blockParts.writeBytes(part.part().array());
      if (part.index() + 1 == part.count()) {
        BLOCKS.decode(blockParts.toByteArray()).forEach(Objects.requireNonNull(machine)::replay);
      }
    } else if (step instanceof MoveStep.Adopt adoption) {
      throw new IllegalStateException(
          "the copy does not end in the source's last block " + adoption.handover().lastBlock());
    }
    // The first checkpoint would otherwise hash every channel on the event loop.
    while (machine != null) {
      List<Runnable> tasks = machine.takeDeferredWork();
      if (tasks.isEmpty()) {
        return;
      }
      tasks.forEach(Runnable::run);
    }
  }
}
