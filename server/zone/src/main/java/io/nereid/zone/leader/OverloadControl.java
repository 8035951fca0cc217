package io.nereid.zone.leader;

import io.nereid.protocol.core.Hash;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the submissions in progress by the rate at which they complete, and keeps the work that
 * follows from shedding cheap. See journal/overload.md. Owned by the event loop.
 */
final class OverloadControl {
  /** The queue may hold what the zone took from it in one such interval. */
  static final Duration INTERVAL = Duration.ofMillis(500);

  /** Two full batches, so that an idle zone accepts a burst. */
  static final int MIN_QUEUE_LENGTH = 2_048;

  /** A longer time from arrival to release is congestion. */
  static final Duration CONGESTED_LATENCY = Duration.ofMillis(250);

  /** One full batch, which amortizes the fixed cost however slow the zone is. */
  static final int MIN_CONGESTED_WINDOW = 1_024;

  private int verifyingCount;
  private int unreleasedCount;
  private int releasedCount;
  private int priorReleasedCount;
  private boolean isCongested;
  private int takenCount;
  private int priorTakenCount;
  private boolean hasShed;
  private boolean hadShed;

  /**
   * While shedding, the next states of the transfers that were queued in the last two intervals.
   */
  private Set<Hash> queuedStates = new HashSet<>();

  private Set<Hash> priorQueuedStates = new HashSet<>();

  void startInterval() {
    priorTakenCount = takenCount;
    takenCount = 0;
    priorReleasedCount = releasedCount;
    releasedCount = 0;
    isCongested &= priorReleasedCount > 0 || isShedding();
    hadShed = hasShed;
    hasShed = false;
    priorQueuedStates = queuedStates;
    queuedStates = new HashSet<>();
  }

  int getMaxQueueLength() {
    return Math.max(MIN_QUEUE_LENGTH, Math.max(takenCount, priorTakenCount));
  }

  /**
   * Returns whether the zone is congested, and the submissions that it has not released are one
   * interval of work. More would outlast the finality timeout and return as resubmissions.
   */
  boolean isWindowFull(int queueLength) {
    return isCongested && countInProgress(queueLength) >= getWindow();
  }

  /** Returns whether at least half of both the queue and the window is free. */
  boolean isHalfEmpty(int queueLength) {
    return queueLength <= getMaxQueueLength() / 2
        && (!isCongested || countInProgress(queueLength) <= getWindow() / 2);
  }

  /** Returns whether a request was shed recently, so that pipelines have gaps. */
  boolean isShedding() {
    return hasShed || hadShed;
  }

  boolean isQueued(Hash stateHash) {
    return queuedStates.contains(stateHash) || priorQueuedStates.contains(stateHash);
  }

  void onQueued(Hash nextStateHash) {
    if (isShedding()) {
      queuedStates.add(nextStateHash);
    }
  }

  void onTaken() {
    takenCount++;
    verifyingCount++;
  }

  /** Ends the verification of the taken submissions, and counts those that enter the log. */
  void onProposed(int submissionCount) {
    verifyingCount = 0;
    unreleasedCount += submissionCount;
  }

  /** Congestion lasts while the zone sheds, since the window is what keeps the latency low. */
  void onReleased(int submissionCount, long latencyNanos) {
    unreleasedCount -= submissionCount;
    releasedCount += submissionCount;
    isCongested = latencyNanos > CONGESTED_LATENCY.toNanos() || (isCongested && isShedding());
  }

  void onShed() {
    hasShed = true;
  }

  private int countInProgress(int queueLength) {
    return queueLength + verifyingCount + unreleasedCount;
  }

  private int getWindow() {
    return Math.max(MIN_CONGESTED_WINDOW, Math.max(releasedCount, priorReleasedCount));
  }
}
