package io.nereid.watchtower.history.repair;

import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the restorers read the archived blocks, newest first, with the zones in turn. Owned by the
 * event loop.
 */
final class ArchiveScrubber {
  static final int STEP_HEIGHTS = 1_024;

  private final EventLoop loop;
  private final HistoryStore store;
  private final Map<Integer, BlockRestorer> restorers;

  /** The zones of this pass, in the order of their turns, each with its highest unread height. */
  private final SequencedMap<Integer, Long> unreadHeights = new LinkedHashMap<>();

  /** In the order of their turns. */
  private final Deque<EvidenceRestorer> evidenceRestorers = new ArrayDeque<>();

  private @Nullable BooleanSupplier isStepComplete;

  /** The two kinds of step alternate, so that the second finds its blocks in the cache. */
  private boolean isEvidenceTurn;

  private long stepStartNanos;
  private long nextPassNanos;

  ArchiveScrubber(
      StoreContext context,
      Map<Integer, BlockRestorer> restorers,
      Supplier<@Nullable Map<Integer, Long>> retainedHeights) {
    this.loop = context.environment().loop();
    this.store = context.store();
    this.restorers = restorers;
    restorers
        .keySet()
        .forEach(
            zone -> evidenceRestorers.add(new EvidenceRestorer(context, zone, retainedHeights)));
    this.nextPassNanos = loop.nanoTime();
    this.stepStartNanos = nextPassNanos;
  }

  /** Checks the retained evidence of every zone again, after damage to the log. */
  void requestEvidencePass() {
    evidenceRestorers.forEach(EvidenceRestorer::requestPass);
  }

  void tick() {
    long nowNanos = loop.nanoTime();
    if (isStepComplete != null) {
      long elapsedNanos = nowNanos - stepStartNanos;
      // A block that no node can supply must not hold up the other zones.
      if (isStepComplete.getAsBoolean()
          || elapsedNanos > WatchtowerLimits.MAX_ARCHIVE_SCRUB_PAUSE.toNanos()) {
        isStepComplete = null;
        stepStartNanos =
            nowNanos
                + Math.min(
                    WatchtowerLimits.ARCHIVE_SCRUB_PAUSE_FACTOR * elapsedNanos,
                    WatchtowerLimits.MAX_ARCHIVE_SCRUB_PAUSE.toNanos());
      }
    } else if (unreadHeights.isEmpty() && nowNanos - nextPassNanos >= 0) {
      nextPassNanos = nowNanos + WatchtowerLimits.ARCHIVE_SCRUB_INTERVAL.toNanos();
      restorers.keySet().forEach(zone -> addZone(zone, store.getTrimPoint().getHeight(zone)));
      requestEvidencePass();
    } else if (nowNanos - stepStartNanos >= 0) {
      stepStartNanos = nowNanos;
      if (isEvidenceTurn || unreadHeights.isEmpty()) {
        startEvidenceStep();
      } else {
        startBlockStep();
      }
    }
  }

  private void startBlockStep() {
    Map.Entry<Integer, Long> next = unreadHeights.pollFirstEntry();
    long fromHeight = Math.max(1, next.getValue() - STEP_HEIGHTS + 1);
    BlockRestorer restorer = Objects.requireNonNull(restorers.get(next.getKey()));
    restorer.addArchivedRange(fromHeight, next.getValue());
    addZone(next.getKey(), fromHeight - 1);
    isStepComplete = restorer::isIdle;
    isEvidenceTurn = true;
  }

  private void startEvidenceStep() {
    isEvidenceTurn = false;
    if (!evidenceRestorers.stream().allMatch(EvidenceRestorer::isIdle)) {
      return; // A mount that hangs must not take a thread for each zone.
    }
    for (int count = 0; count < evidenceRestorers.size() && isStepComplete == null; count++) {
      EvidenceRestorer restorer = evidenceRestorers.removeFirst();
      evidenceRestorers.add(restorer);
      if (restorer.tryStartStep()) {
        isStepComplete = restorer::isIdle;
      }
    }
  }

  private void addZone(int zone, long unreadHeight) {
    if (unreadHeight > 0) {
      unreadHeights.put(zone, unreadHeight);
    }
  }
}
