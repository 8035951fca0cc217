package io.nereid.zone.replica;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.ZoneContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a zone into the log of the group that takes it: a state replayed from the watchtowers,
 * then their later blocks in rounds. After a short round it asks the source to stop, and adopts the
 * zone at the source's last block. A new leader continues from the log. Owned by the event loop.
 */
final class MoveTarget {
  private static final Logger LOG = LoggerFactory.getLogger(MoveTarget.class);

  private final ZoneContext context;
  private final ScopedLoop loop;
  private final ZoneMove move;
  private final BlockId cut;
  private final Supplier<@Nullable ZoneCopy> currentCopy;
  private final BiConsumer<MoveStep, Runnable> log;

  private MoveRecord.@Nullable Handover handover;
  private int roundCount;
  private boolean isReady;

  /** {@code log} proposes a step, and runs the callback once that is applied. */
  MoveTarget(
      ZoneContext context,
      ScopedLoop loop,
      ZoneMove move,
      BlockId cut,
      Supplier<@Nullable ZoneCopy> currentCopy,
      BiConsumer<MoveStep, Runnable> log) {
    this.context = context;
    this.loop = loop;
    this.move = move;
    this.cut = cut;
    this.currentCopy = currentCopy;
    this.log = log;
  }

  ZoneMove getMove() {
    return move;
  }

  /** {@code sendRequest} reaches the source's three replicas. */
  void start(Consumer<MoveMessage> sendRequest) {
    loop.scheduleRepeating(
        ZoneLimits.MOVE_POLL_PERIOD,
        () -> {
          if (handover == null) {
            sendRequest.accept(new MoveMessage.Request(move.zone(), move.number(), isReady));
          } else {
            // The source's notice may be lost, and the watchtowers serve only released blocks.
            SigningGuard.announceRelease(context, handover.lastBlock());
          }
        });
    startRound();
  }

  void onHandover(MoveRecord.Handover received) {
    if (handover == null) {
      handover = received;
      SigningGuard.announceRelease(context, received.lastBlock());
    }
  }

  private void startRound() {
    long startNanos = loop.nanoTime();
    MoveRecord.Handover last = handover;
    if (last != null) {
      copyUpTo(last.lastBlock(), () -> propose(new MoveStep.Adopt(last), this::retryLater));
      return;
    }
    context
        .watchtowers()
        .queryRecoveredHeads(
            move.zone(),
            move.generation(),
            loop.bind(
                heads -> {
                  BlockId head =
                      heads == null
                          ? null
                          : Collections.max(heads, Comparator.comparingLong(BlockId::height));
                  if (head == null || head.height() <= cut.height()) {
                    isReady = false;
                    loop.schedule(ZoneLimits.MOVE_POLL_PERIOD, this::startRound);
                  } else {
                    copyUpTo(head, () -> finishRound(startNanos));
                  }
                }));
  }

  private void finishRound(long startNanos) {
    isReady =
        loop.nanoTime() - startNanos <= ZoneLimits.MAX_READY_MOVE_ROUND.toNanos()
            || ++roundCount > ZoneLimits.MAX_SLOW_MOVE_ROUNDS;
    loop.schedule(handover == null ? ZoneLimits.MOVE_POLL_PERIOD : Duration.ZERO, this::startRound);
  }

  /** Runs {@code onCopied} once this replica has replayed {@code target}. */
  private void copyUpTo(BlockId target, Runnable onCopied) {
    ZoneCopy copy = currentCopy.get();
    if (copy == null
        || !copy.isUsable()
        || (handover == null && copy.getBlockByteCount() > ZoneLimits.MAX_MOVE_BLOCK_BYTES)) {
      copyState(target);
    } else if (copy.getHeight() < target.height()) {
      copyBlocks(copy.getHeight() + 1, () -> copyUpTo(target, onCopied));
    } else if (copy.isReplayed()) {
      onCopied.run();
    } else {
      loop.schedule(Duration.ofMillis(1), () -> copyUpTo(target, onCopied));
    }
  }

  private void copyState(BlockId target) {
    isReady = false;
    roundCount = 0;
    new Rebuilder(
            context,
            loop,
            move.generation(),
            target,
            rebuilt -> {
              rebuilt.seedTitles(Hash.generate(loop.getRandom()));
              List<byte[]> chunks = rebuilt.takeSnapshot().toChunks();
              LOG.info(
                  "Copying zone {} at block {}, in {} chunks",
                  move.zone(),
                  target.height(),
                  chunks.size());
              propose(
                  new MoveStep.StartCopy(move.generation(), target.height(), chunks.size()),
                  () ->
                      proposeAll(
                          chunks.size(),
                          index -> new MoveStep.StateChunk(new Bytes(chunks.get(index))),
                          0,
                          this::startRound));
            },
            failure -> {
              LOG.warn("Could not copy zone {}: {}", move.zone(), failure);
              retryLater();
            })
        .start();
  }

  private void copyBlocks(long fromHeight, Runnable onDone) {
    context
        .watchtowers()
        .queryBlocks(
            move.zone(),
            fromHeight,
            loop.bind(
                found -> {
                  long maxHeight =
                      handover == null ? Long.MAX_VALUE : handover.lastBlock().height();
                  List<SignedBlock> blocks =
                      found == null
                          ? List.of()
                          : found.stream().filter(it -> it.header().height() <= maxHeight).toList();
                  if (blocks.isEmpty()) {
                    loop.schedule(ZoneLimits.MOVE_POLL_PERIOD, onDone);
                  } else {
                    loop.compute(
                        () -> ZoneCopy.BLOCKS.encode(blocks),
                        encoded ->
                            proposeBlocks(blocks.getLast().header().height(), encoded, onDone));
                  }
                }));
  }

  private void proposeBlocks(long lastHeight, byte[] encoded, Runnable onDone) {
    int count = Math.ceilDiv(encoded.length, ZoneLimits.MAX_MOVE_PART_BYTES);
    proposeAll(
        count,
        index -> {
          int offset = index * ZoneLimits.MAX_MOVE_PART_BYTES;
          byte[] part =
              Arrays.copyOfRange(
                  encoded,
                  offset,
                  Math.min(encoded.length, offset + ZoneLimits.MAX_MOVE_PART_BYTES));
          return new MoveStep.BlockPart(lastHeight, index, count, new Bytes(part));
        },
        0,
        onDone);
  }

  /** One step is in flight at a time, so that the other zones' batches pass between them. */
  private void proposeAll(
      int count, IntFunction<MoveStep> stepOfIndex, int index, Runnable onDone) {
    if (index == count) {
      onDone.run();
    } else {
      propose(stepOfIndex.apply(index), () -> proposeAll(count, stepOfIndex, index + 1, onDone));
    }
  }

  private void propose(MoveStep step, Runnable onApplied) {
    log.accept(step, () -> loop.execute(onApplied));
  }

  /** An adoption cancels the loop, so this follows only a failure. */
  private void retryLater() {
    loop.schedule(ZoneLimits.MOVE_RETRY_DELAY, this::startRound);
  }
}
