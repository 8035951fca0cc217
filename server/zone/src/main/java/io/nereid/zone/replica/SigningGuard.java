package io.nereid.zone.replica;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.ScopedLoop;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.state.Block;
import io.nereid.zone.state.ExecutionRules;
import io.nereid.zone.state.ZoneStateMachine;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a newly elected leader may sign. If all three disks were lost or rolled back, or
 * its state is wrong, it would sign heights a second time. So its chain must contain the head of
 * each recovered watchtower, by hash, which also covers every state digest that the zone has
 * signed. Every term checks, because a follower of a refused leader knows no more.
 */
final class SigningGuard {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final ZoneContext context;
  private final ScopedLoop loop;
  private final int generation;
  private final ZoneStateMachine machine;
  private final Runnable onPassed;
  private final Consumer<String> onConflict;

  SigningGuard(
      ZoneContext context,
      ScopedLoop loop,
      int generation,
      ZoneStateMachine machine,
      Runnable onPassed,
      Consumer<String> onConflict) {
    this.context = context;
    this.loop = loop;
    this.generation = generation;
    this.machine = machine;
    this.onPassed = onPassed;
    this.onConflict = onConflict;
  }

  void start() {
    context
        .watchtowers()
        .queryRecoveredHeads(context.getZone(), generation, loop.bind(this::checkHeads));
  }

  private void checkHeads(@Nullable List<BlockId> heads) {
    if (heads == null) {
      loop.schedule(RETRY_DELAY, this::start);
      return;
    }
    long releasedHeight = machine.getReleasedHeight();
    for (BlockId head : heads) {
      // A watchtower below the released height only lags.
      if (head.height() >= releasedHeight
          && !head.hash().equals(machine.findBlockHash(head.height()))) {
        onConflict.accept(
            "its chain ends at block %d, and lacks a watchtower's block %d with the hash %s"
                .formatted(machine.getState().getHead().height(), head.height(), head.hash()));
        return;
      }
    }
    if (machine.getState().getRules().isAtLeast(ExecutionRules.V2) || releasedHeight == 0) {
      onPassed.run();
    } else {
      // No digest has been signed yet, so only a replay can verify a state of the first release.
      Hash releasedHash = Objects.requireNonNull(machine.findBlockHash(releasedHeight));
      new Rebuilder(
              context,
              loop,
              generation,
              new BlockId(releasedHeight, releasedHash),
              this::compareWithReplay,
              onConflict)
          .start();
    }
  }

  private void compareWithReplay(ZoneStateMachine replayed) {
    try {
      for (Block block : machine.getUnreleasedBlocks()) {
        replayed.replay(block.header(), block.entries());
      }
    } catch (IllegalStateException e) {
      onConflict.accept(
          "its unreleased blocks do not follow from the watchtowers': " + e.getMessage());
      return;
    }
    if (replayed.getState().computeDigest().equals(machine.getState().computeDigest())) {
      onPassed.run();
    } else {
      onConflict.accept(
          "its state differs from a replay of the watchtowers' blocks up to "
              + machine.getReleasedHeight());
    }
  }
}
