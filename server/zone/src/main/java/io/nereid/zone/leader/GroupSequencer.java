package io.nereid.zone.leader;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.Inbox;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.ZoneBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rounds of one term for all of a group's zones: collect, verify, propose as one entry.
 * Inputs are verified while their round is still open, and while earlier rounds are verified,
 * commit and are stored. Owned by the event loop.
 *
 * <p>A round starts once there is input and the last one is 1.5 commit latencies old, within
 * bounds, or a zone has a full batch. That is the whole pacing rule: where commits are slow, fewer
 * messages and syncs shorten the tail by more than the wait adds (journal/client-loop.md).
 */
final class GroupSequencer {
  private enum Phase {
    IDLE,
    /** The round's end is scheduled, and it takes inputs. */
    OPEN,
    /** It waits for its last signatures, and the next round takes transfers. */
    CLOSED
  }

  private static final int SMOOTHING_DIVISOR = 16;

  private final EventLoop loop;
  private final BatchLog log;
  private final Inbox calls;
  private final RoundVerifier verifier;
  private final List<Sequencer> zones = new ArrayList<>();
  private long nextStartNanos;
  private long meanCommitNanos;
  private int uncommittedRoundCount;
  private int uncommittedConfirmationCount;

  private Phase phase = Phase.IDLE;
  private @Nullable Cancellable closeTimer;
  private boolean isCollectionScheduled;

  /** {@code calls} are the clients'. An open round collects them when it ends. */
  GroupSequencer(EventLoop loop, BatchLog log, Inbox calls) {
    this.calls = calls;
    this.loop = loop;
    this.log = log;
    verifier = new RoundVerifier(loop);
    nextStartNanos = loop.nanoTime();
    loop.scheduleRepeating(ZoneLimits.CONFIRMATION_DELAY, () -> zones.forEach(this::wake));
  }

  void stop() {
    calls.resumeLater();
  }

  BatchLog getLog() {
    return log;
  }

  void addZone(Sequencer zone) {
    zones.add(zone);
  }

  void removeZone(Sequencer zone) {
    zones.remove(zone);
  }

  /**
   * Runs {@code callback} when an empty entry commits, or never if the log is stalled. It does not
   * wait for room, because a recovering watchtower needs it before any block can be released.
   */
  void confirmLeadership(Runnable callback) {
    if (uncommittedConfirmationCount < ZoneLimits.MAX_UNCOMMITTED_CONFIRMATIONS) {
      uncommittedConfirmationCount++;
      log.propose(
          List.of(),
          () -> {
            uncommittedConfirmationCount--;
            callback.run();
          });
    }
  }

  /**
   * Opens a round if {@code zone} has input and there is room, or adds the input to the open one.
   */
  void wake(Sequencer zone) {
    if (isCollectionScheduled
        || uncommittedRoundCount >= ZoneLimits.MAX_UNCOMMITTED_ROUNDS
        || !needsCollection(zone)) {
      return;
    }
    // In a later task, which takes all the inputs that were read together.
    isCollectionScheduled = true;
    loop.execute(this::collectInputs);
  }

  /** Any other input may still leave with the closed round. */
  private boolean needsCollection(Sequencer zone) {
    return phase == Phase.CLOSED ? zone.hasTransfers() : zone.isReady();
  }

  private void collectInputs() {
    isCollectionScheduled = false;
    if (uncommittedRoundCount >= ZoneLimits.MAX_UNCOMMITTED_ROUNDS) {
      return;
    }
    long delayNanos = nextStartNanos - loop.nanoTime();
    boolean isDue = delayNanos <= 0;
    for (Sequencer zone : zones) {
      if (needsCollection(zone)) {
        zone.collectInputs(verifier);
        isDue |= zone.hasFullBatch();
      }
    }
    if (isDue && phase != Phase.CLOSED) {
      closeRound();
      return;
    }
    verifier.verifyFullBatches();
    if (phase == Phase.IDLE) {
      phase = Phase.OPEN;
      calls.defer();
      closeTimer = loop.schedule(Duration.ofNanos(delayNanos), this::closeRound);
    }
  }

  private void closeRound() {
    if (closeTimer != null) {
      closeTimer.cancel();
      closeTimer = null;
    }
    phase = Phase.CLOSED;
    calls.resume();
    nextStartNanos =
        loop.nanoTime()
            + Math.clamp(
                meanCommitNanos * 3 / 2,
                ZoneLimits.MIN_ROUND_INTERVAL_NANOS,
                ZoneLimits.MAX_ROUND_INTERVAL_NANOS);
    List<Sequencer> readyZones = zones.stream().filter(Sequencer::isReady).toList();
    readyZones.forEach(zone -> zone.closeRound(verifier));
    verifier.verify(() -> proposeRound(readyZones));
  }

  private void proposeRound(List<Sequencer> readyZones) {
    List<ZoneBatch> batches = new ArrayList<>();
    for (Sequencer zone : readyZones) {
      ZoneBatch batch = zones.contains(zone) ? zone.finishRound() : null;
      if (batch != null) {
        batches.add(batch);
      }
    }
    if (!batches.isEmpty()) {
      uncommittedRoundCount++;
      long proposedNanos = loop.nanoTime();
      log.propose(
          batches,
          () -> {
            uncommittedRoundCount--;
            meanCommitNanos +=
                (loop.nanoTime() - proposedNanos - meanCommitNanos) / SMOOTHING_DIVISOR;
            zones.forEach(this::wake);
          });
    }
    phase = Phase.IDLE;
    zones.forEach(this::wake);
  }
}
