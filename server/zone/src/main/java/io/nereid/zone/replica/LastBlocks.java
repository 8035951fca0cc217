package io.nereid.zone.replica;

import io.nereid.peer.watchtower.BlockReleaser;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.ScopedLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.function.Consumer;

/**
 * Stores the unreleased blocks of a zone that leaves the group, in place of a {@link Leader}. Its
 * successor pushes nothing of them: peers and clients recover as after an election. Owned by the
 * event loop.
 */
final class LastBlocks {
  private final ScopedLoop loop;
  private final BlockReleaser releaser;
  private final long lastHeight;

  LastBlocks(
      ZoneContext context,
      ScopedLoop loop,
      SigningKey key,
      ZoneStateMachine machine,
      Consumer<Runnable> leadershipBarrier) {
    this.loop = loop;
    lastHeight = machine.getState().getHead().height();
    releaser =
        context
            .watchtowers()
            .startReleasing(
                context.getZone(),
                machine.getGeneration(),
                machine.getReleasedHeight(),
                _ -> {},
                leadershipBarrier);
    machine.getUnreleasedBlocks().forEach(block -> releaser.append(block.sign(key).getBlock()));
  }

  /** Runs {@code onStored} once the blocks are released and journaled, and this has stopped. */
  void runWhenStored(Runnable onStored) {
    if (releaser.getDiscardableHeight() < lastHeight) {
      loop.schedule(ZoneLimits.LAST_BLOCK_POLL_PERIOD, () -> runWhenStored(onStored));
    } else {
      stop();
      onStored.run();
    }
  }

  void stop() {
    releaser.stop();
  }
}
