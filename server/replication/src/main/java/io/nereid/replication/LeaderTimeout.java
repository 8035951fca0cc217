package io.nereid.replication;

/**
 * How many ticks of silence, of a leader or of both its followers, depose that leader. An election
 * makes every client resubmit, so replacing a leader that is only slow adds to the overload that
 * slowed it (journal/overload.md).
 *
 * <p>One stall of a live replica only adds its own length. Repeated stalls indicate overload, and
 * raise the timeout to a multiple, usually before one is long enough to cause an election. It then
 * decays. Only liveness depends on it.
 */
final class LeaderTimeout {
  static final int MIN_TICKS = 8;
  static final int MAX_TICKS = 30;

  /** A healthy leader is silent for up to this long between an entry and the next heartbeat. */
  private static final int HEARTBEAT_GAP_TICKS = 2;

  /** A single late tick is jitter, such as a short garbage collection. */
  private static final int MIN_STALL_TICKS = 2;

  private static final int TIMEOUT_PER_STALL = 8;

  /** The timeout falls from its maximum to its minimum in 11 s. */
  private static final int TICKS_PER_DECREMENT = 10;

  /** A stall within 10 s of another is a repeated one. */
  private static final int REPETITION_WINDOW_TICKS = 200;

  private int remainingWindowTicks;
  private int timeoutTicks = MIN_TICKS;
  private int minTicks = MIN_TICKS;
  private int ticksSinceChange;

  /** The term of the last message from a leader, or -1. */
  private int leaderTerm = -1;

  private long leaderSilenceTicks;

  int getTicks() {
    return Math.max(minTicks, timeoutTicks);
  }

  void setMinTicks(int ticks) {
    minTicks = ticks;
  }

  /** Counts one tick, which ran {@code lateTicks} after it was due. */
  void tick(long lateTicks) {
    leaderSilenceTicks++;
    remainingWindowTicks = Math.max(0, remainingWindowTicks - 1);
    if (++ticksSinceChange >= TICKS_PER_DECREMENT && timeoutTicks > MIN_TICKS) {
      timeoutTicks--;
      ticksSinceChange = 0;
    }
    // The peers serve the same load, so this replica's own stall predicts theirs.
    recordStall(lateTicks);
  }

  /** Records a message from the leader of {@code term}, which was therefore alive until now. */
  void onLeaderMessage(int term) {
    if (term == leaderTerm) {
      onSilenceEnded(leaderSilenceTicks);
    }
    if (term >= leaderTerm) {
      leaderTerm = term;
      leaderSilenceTicks = 0;
    }
  }

  /** Records that a peer that exchanges heartbeats was alive after {@code silenceTicks}. */
  void onSilenceEnded(long silenceTicks) {
    recordStall(silenceTicks - HEARTBEAT_GAP_TICKS);
  }

  /** A stall longer than the largest timeout was an outage, which is no reason to wait longer. */
  private void recordStall(long stallTicks) {
    if (stallTicks < MIN_STALL_TICKS || stallTicks > MAX_TICKS) {
      return;
    }
    long neededTicks =
        remainingWindowTicks > 0 ? TIMEOUT_PER_STALL * stallTicks : MIN_TICKS + stallTicks;
    remainingWindowTicks = REPETITION_WINDOW_TICKS;
    if (neededTicks >= timeoutTicks) {
      timeoutTicks = (int) Math.min(neededTicks, MAX_TICKS);
      ticksSinceChange = 0;
    }
  }
}
