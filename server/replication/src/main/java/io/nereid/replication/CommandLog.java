package io.nereid.replication;

import io.nereid.runtime.net.NodeId;
import org.jspecify.annotations.Nullable;

/** What a log offers whether it has one member or three. Owned by the event loop. */
public interface CommandLog {
  /**
   * Appends a non-empty {@code command} of at most 4 MiB. Between gaining and losing leadership,
   * the applied commands are exactly this replica's proposals, in order and as the same arrays.
   */
  void propose(byte[] command);

  /** Returns the replica that this one believes to be the leader. */
  @Nullable NodeId getLeader();

  /**
   * Returns true once the start-up guard has passed, unless this replica lags or its sync hangs.
   */
  boolean isCaughtUp();

  /**
   * Reports, about every second, how much the state machine could serve if it led; 0 means nothing.
   * A leader hands over to a follower whose {@code readiness} has lately been higher.
   */
  void reportReadiness(int readiness);

  /**
   * If this replica leads, hands over to another. It then leaves the group, so that it is not
   * elected again. Its next start waits for only one peer.
   */
  void prepareShutdown(Runnable onDone);
}
