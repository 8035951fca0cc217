package io.nereid.zone.replica;

import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneKey;
import io.nereid.runtime.ScopedLoop;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.state.ChainHead;
import io.nereid.zone.state.ZoneSnapshot;
import io.nereid.zone.state.ZoneStateMachine;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reconstructs a zone's state at a cut from its watchtowers: their snapshot, then the blocks after
 * it.
 */
final class Rebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final ZoneContext context;
  private final ScopedLoop loop;
  private final int generation;
  private final ZoneKey cut;
  private final Consumer<ZoneSnapshot> onRebuilt;

  Rebuilder(
      ZoneContext context,
      ScopedLoop loop,
      int generation,
      LedgerHead head,
      Consumer<ZoneSnapshot> onRebuilt) {
    this.context = context;
    this.loop = loop;
    this.generation = generation;
    this.cut = head.getZone(context.getZone()).keys().get(generation);
    this.onRebuilt = onRebuilt;
  }

  void start() {
    LOG.info("Rebuilding generation {} up to height {}", generation, cut.cutHeight());
    context
        .watchtowers()
        .downloadSnapshot(
            context.getZone(),
            cut.cutHeight(),
            loop.bind(
                download -> {
                  if (download == null) {
                    loop.schedule(RETRY_DELAY, this::start);
                  } else {
                    onSnapshot(download.chunks());
                  }
                }));
  }

  private void onSnapshot(List<byte[]> chunks) {
    ZoneSnapshot snapshot =
        chunks.isEmpty()
            ? ZoneSnapshot.createInitial(context.genesis(), context.getZone())
            : ZoneSnapshot.fromChunks(chunks.iterator());
    ZoneStateMachine machine =
        new ZoneStateMachine(
            context.genesis(),
            context.getZone(),
            generation,
            snapshot,
            loop.getRandom().nextLong());
    machine.markReleased(snapshot.getHeight());
    fetchBlocks(machine);
  }

  private void fetchBlocks(ZoneStateMachine machine) {
    ChainHead head = machine.getState().getHead();
    if (head.height() == cut.cutHeight()) {
      if (!head.hash().equals(cut.cutHash())) {
        throw new IllegalStateException(
            "block "
                + head.height()
                + " has hash "
                + head.hash()
                + ", but the ledger's cut is "
                + cut.cutHash());
      }
      onRebuilt.accept(machine.takeSnapshot());
      return;
    }
    context
        .watchtowers()
        .queryBlocks(
            context.getZone(),
            head.height() + 1,
            loop.bind(
                blocks -> {
                  if (blocks == null || blocks.isEmpty()) {
                    loop.schedule(RETRY_DELAY, () -> fetchBlocks(machine));
                  } else {
                    // The machine is not shared yet, so a worker may own it while the loop sends
                    // heartbeats.
                    loop.compute(() -> replayBlocks(machine, blocks), this::fetchBlocks);
                  }
                }));
  }

  /** The hash chain, which ends in the cut's hash, authenticates the headers. */
  private ZoneStateMachine replayBlocks(ZoneStateMachine machine, List<SignedBlock> blocks) {
    for (SignedBlock block : blocks) {
      if (block.header().height() <= cut.cutHeight()) {
        machine.replay(block);
      }
    }
    return machine;
  }
}
