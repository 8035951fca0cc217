package io.nereid.zone.leader;

import io.nereid.runtime.EventLoop;
import io.nereid.zone.state.ZoneBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the rounds of one term for all of a group's zones: collect, verify on the workers, propose
 * as one entry. One round is verified while earlier ones commit and are stored. Owned by the event
 * loop.
 *
 * <p>A round starts once there is input and the last one is two commit latencies old, within
 * bounds, or a zone has a full batch. That is the whole pacing rule: where commits are slow, fewer
 * messages and syncs shorten the tail by more than the wait adds (journal/groups.md).
 */
public final class GroupSequencer {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final int SMOOTHING_DIVISOR = 16;
  private static final int MAX_UNCOMMITTED_ROUNDS = 4;
  private static final int MAX_UNCOMMITTED_CONFIRMATIONS = 256;

  private final EventLoop loop;
  private final BatchLog log;
  private final Verifier verifier;
  private final List<Sequencer> zones = new ArrayList<>();
  private long nextStartNanos;
  private long meanCommitNanos;
  private int uncommittedRoundCount;
  private int uncommittedConfirmationCount;

  /** True from when a round is scheduled until it is proposed. */
  private boolean isRoundOpen;

  public GroupSequencer(EventLoop loop, BatchLog log) {
    this.loop = loop;
    this.log = log;
    verifier = new Verifier(loop);
    nextStartNanos = loop.nanoTime();
    loop.scheduleRepeating(Sequencer.CONFIRMATION_DELAY, () -> zones.forEach(this::wake));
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
    if (uncommittedConfirmationCount < MAX_UNCOMMITTED_CONFIRMATIONS) {
      uncommittedConfirmationCount++;
      log.propose(
          List.of(),
          () -> {
            uncommittedConfirmationCount--;
            callback.run();
          });
    }
  }

  /** Schedules a round if {@code zone} has input, and there is room for it. */
  void wake(Sequencer zone) {
    if (isRoundOpen || uncommittedRoundCount >= MAX_UNCOMMITTED_ROUNDS || !zone.isReady()) {
      return;
    }
    isRoundOpen = true;
    long delayNanos = nextStartNanos - loop.nanoTime();
    if (delayNanos <= 0 || zones.stream().anyMatch(Sequencer::hasFullBatch)) {
      loop.execute(this::startRound);
    } else {
      loop.schedule(Duration.ofNanos(delayNanos), this::startRound);
    }
  }

  private void startRound() {
    nextStartNanos =
        loop.nanoTime() + Math.clamp(2 * meanCommitNanos, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    List<Sequencer> readyZones = zones.stream().filter(Sequencer::isReady).toList();
    readyZones.forEach(zone -> zone.startRound(verifier));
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
    isRoundOpen = false;
    zones.forEach(this::wake);
  }
}
