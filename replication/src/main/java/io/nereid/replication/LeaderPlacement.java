package io.nereid.replication;

import io.nereid.runtime.net.NodeId;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a working leader should hand over. Every payment passes through the leader
 * several times, and through only the faster of its followers, so a host that loses CPU time to
 * other virtual machines matters only if it leads (journal/tail-latency.md).
 */
final class LeaderPlacement {
  /** Below this, a handover and its cold code cost more latency than the host does. */
  private static final int SLOW_STEAL_PERCENT = 30;

  /** A follower that has kept up with the log, and the last steal figure of its host. */
  record Candidate(NodeId node, int stealPercent) {}

  private LeaderPlacement() {}

  /** Returns the candidate that should lead, or null if the leader should stay. */
  static @Nullable Candidate selectSuccessor(
      int leaderStealPercent, @Nullable NodeId preferredLeader, List<Candidate> candidates) {
    // The factor of 2 between leaving a host and returning to it prevents oscillation.
    boolean isSlow = leaderStealPercent >= SLOW_STEAL_PERCENT;
    return candidates.stream()
        .filter(
            candidate ->
                (isSlow && candidate.stealPercent <= leaderStealPercent / 2)
                    || (candidate.node.equals(preferredLeader)
                        && candidate.stealPercent
                            <= Math.max(leaderStealPercent, SLOW_STEAL_PERCENT / 2)))
        .min(Comparator.comparingInt(Candidate::stealPercent))
        .orElse(null);
  }
}
