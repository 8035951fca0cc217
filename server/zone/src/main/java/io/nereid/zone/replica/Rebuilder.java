package io.nereid.zone.replica;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.runtime.ScopedLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.state.ChainHead;
import io.nereid.zone.state.StateSnapshot;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reconstructs a zone's state at a block from its watchtowers: their snapshot, then the blocks
 * after it. The hash chain, which ends in the target's hash, authenticates the blocks. A snapshot
 * counts only if the replay reproduces a state digest in one of them. Otherwise the next older
 * snapshot is tried, and finally a replay from block 1.
 */
final class Rebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);

  /**
   * A cut includes blocks that the previous key's leader had not released or journaled yet, and
   * restored watchtowers need them. This covers its unreleased blocks and a sync of its journal.
   */
  private static final int JOURNALED_BLOCK_COUNT = 512;

  private final ZoneContext context;
  private final ScopedLoop loop;
  private final int generation;
  private final BlockId target;
  private final Consumer<ZoneStateMachine> onRebuilt;
  private final Consumer<String> onFailure;

  /** {@code onFailure} receives why even the blocks from 1 on do not lead to {@code target}. */
  Rebuilder(
      ZoneContext context,
      ScopedLoop loop,
      int generation,
      BlockId target,
      Consumer<ZoneStateMachine> onRebuilt,
      Consumer<String> onFailure) {
    this.context = context;
    this.loop = loop;
    this.generation = generation;
    this.target = target;
    this.onRebuilt = onRebuilt;
    this.onFailure = onFailure;
  }

  void start() {
    LOG.info("Replaying the watchtowers' blocks up to height {}", target.height());
    downloadSnapshot(target.height());
  }

  private void downloadSnapshot(long maxHeight) {
    context
        .watchtowers()
        .downloadSnapshot(
            context.getZone(),
            maxHeight,
            loop.bind(
                download -> {
                  if (download == null) {
                    loop.schedule(
                        ZoneLimits.REBUILD_RETRY_DELAY, () -> downloadSnapshot(maxHeight));
                  } else {
                    new Attempt(download.height()).start(download.chunks());
                  }
                }));
  }

  /** A replay from one snapshot. Each step runs on a worker, while the loop sends heartbeats. */
  private final class Attempt {
    private final long snapshotHeight;
    private @Nullable ZoneStateMachine machine;
    private boolean isVerified;

    Attempt(long snapshotHeight) {
      this.snapshotHeight = snapshotHeight;
      isVerified = snapshotHeight == 0;
    }

    void start(List<byte[]> chunks) {
      long slotSeed = loop.getRandom().nextLong();
      runStep(
          () -> {
            StateSnapshot snapshot =
                snapshotHeight == 0
                    ? StateSnapshot.createInitial(context.genesis(), context.getZone())
                    : StateSnapshot.fromChunks(chunks.iterator());
            machine =
                new ZoneStateMachine(
                    context.genesis(), context.getZone(), generation, snapshot, slotSeed);
            machine.markReleased(Long.MAX_VALUE);
          });
    }

    private void runStep(Runnable step) {
      loop.compute(
          () -> findFailure(step), failure -> failure.ifPresentOrElse(this::fail, this::advance));
    }

    private void advance() {
      ZoneStateMachine current = Objects.requireNonNull(machine);
      ChainHead head = current.getState().getHead();
      if (head.height() < target.height()) {
        context
            .watchtowers()
            .queryBlocks(
                context.getZone(),
                head.height() + 1,
                loop.bind(
                    blocks -> {
                      if (blocks == null || blocks.isEmpty()) {
                        loop.schedule(ZoneLimits.REBUILD_RETRY_DELAY, this::advance);
                      } else {
                        journalAndReplay(current, blocks);
                      }
                    }));
      } else if (!head.hash().equals(target.hash())) {
        fail("block " + head.height() + " has the hash " + head.hash() + ", expected " + target);
      } else if (isVerified) {
        onRebuilt.accept(current);
      } else {
        fail("no signed state digest follows it");
      }
    }

    private void journalAndReplay(ZoneStateMachine current, List<SignedBlock> blocks) {
      List<SignedBlock> replayed =
          blocks.stream().filter(block -> block.header().height() <= target.height()).toList();
      context
          .watchtowers()
          .journalBlocks(
              replayed.stream()
                  .filter(it -> it.header().height() > target.height() - JOURNALED_BLOCK_COUNT)
                  .toList(),
              () -> loop.execute(() -> runStep(() -> replayBlocks(current, replayed))));
    }

    private void replayBlocks(ZoneStateMachine current, List<SignedBlock> blocks) {
      for (SignedBlock block : blocks) {
        current.replay(block);
        isVerified |= block.entries().getFirst() instanceof Entry.StateDigest;
      }
    }

    private void fail(String reason) {
      if (snapshotHeight == 0) {
        onFailure.accept("the replay of the watchtowers' blocks failed: " + reason);
      } else {
        LOG.warn("Rejected the watchtowers' snapshot at height {}: {}", snapshotHeight, reason);
        downloadSnapshot(snapshotHeight - 1);
      }
    }
  }

  /** A wrong snapshot can break any invariant of the state machine, or any decoder. */
  static Optional<String> findFailure(Runnable step) {
    try {
      step.run();
      return Optional.empty();
    } catch (NewerVersionException e) {
      throw e;
    } catch (RuntimeException e) {
      return Optional.of(e.toString());
    }
  }
}
