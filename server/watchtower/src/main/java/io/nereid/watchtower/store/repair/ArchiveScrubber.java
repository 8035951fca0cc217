package io.nereid.watchtower.store.repair;

import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.store.log.BlockStore;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes the restorers read the archived blocks, newest first, with the zones in turn. Owned by the
 * event loop.
 */
final class ArchiveScrubber {
  static final int STEP_HEIGHTS = 1_024;

  private static final Duration PASS_INTERVAL = Duration.ofDays(7);

  /** The pause after a step, as a multiple of its duration. */
  private static final int PAUSE_FACTOR = 9;

  private static final Duration MAX_PAUSE = Duration.ofMinutes(1);

  private final EventLoop loop;
  private final BlockStore store;
  private final Map<Integer, BlockRestorer> restorers;

  /** The zones of this pass, in the order of their turns, each with its highest unread height. */
  private final SequencedMap<Integer, Long> unreadHeights = new LinkedHashMap<>();

  private @Nullable BlockRestorer activeRestorer;
  private long stepStartNanos;
  private long nextPassNanos;

  ArchiveScrubber(EventLoop loop, BlockStore store, Map<Integer, BlockRestorer> restorers) {
    this.loop = loop;
    this.store = store;
    this.restorers = restorers;
    this.nextPassNanos = loop.nanoTime();
    this.stepStartNanos = nextPassNanos;
  }

  void tick() {
    long nowNanos = loop.nanoTime();
    if (activeRestorer != null) {
      long elapsedNanos = nowNanos - stepStartNanos;
      // A block that no node can supply must not hold up the other zones.
      if (activeRestorer.isIdle() || elapsedNanos > MAX_PAUSE.toNanos()) {
        activeRestorer = null;
        stepStartNanos = nowNanos + Math.min(PAUSE_FACTOR * elapsedNanos, MAX_PAUSE.toNanos());
      }
    } else if (unreadHeights.isEmpty() && nowNanos - nextPassNanos >= 0) {
      nextPassNanos = nowNanos + PASS_INTERVAL.toNanos();
      restorers.keySet().forEach(zone -> addZone(zone, store.getTrimPoint().getHeight(zone)));
    } else if (!unreadHeights.isEmpty() && nowNanos - stepStartNanos >= 0) {
      Map.Entry<Integer, Long> next = unreadHeights.pollFirstEntry();
      long fromHeight = Math.max(1, next.getValue() - STEP_HEIGHTS + 1);
      stepStartNanos = nowNanos;
      activeRestorer = Objects.requireNonNull(restorers.get(next.getKey()));
      activeRestorer.addArchivedRange(fromHeight, next.getValue());
      addZone(next.getKey(), fromHeight - 1);
    }
  }

  private void addZone(int zone, long unreadHeight) {
    if (unreadHeight > 0) {
      unreadHeights.put(zone, unreadHeight);
    }
  }
}
