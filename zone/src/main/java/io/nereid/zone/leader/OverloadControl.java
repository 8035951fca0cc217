package io.nereid.zone.leader;

import io.nereid.protocol.core.Hash;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Sizes the admission queue by the rate at which it drains, and keeps the work that follows from
 * shedding cheap. See journal/bugs-found-by-chaos.md. Owned by the event loop.
 */
final class OverloadControl {
  /** The queue may hold what the zone took from it in one such interval. */
  static final Duration INTERVAL = Duration.ofMillis(500);

  /** Two full batches, so that an idle zone accepts a burst. */
  static final int MIN_QUEUE_LENGTH = 2_048;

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
    hadShed = hasShed;
    hasShed = false;
    priorQueuedStates = queuedStates;
    queuedStates = new HashSet<>();
  }

  int getMaxQueueLength() {
    return Math.max(MIN_QUEUE_LENGTH, Math.max(takenCount, priorTakenCount));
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
  }

  void onShed() {
    hasShed = true;
  }
}
