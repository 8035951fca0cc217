package io.nereid.zone.api;

import io.nereid.protocol.core.PublicKey;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/moves/ZONE?generation=N}: what a group replica knows of a zone that
 * may move into or out of its group.
 *
 * @param caughtUp whether the replica has caught up with its group's log
 * @param rulesVersion the newest execution rules that the group's three replicas support
 * @param watchtowers those of the zone, as the replica read them at its start
 * @param movedKey the key of that generation that it holds for a move into its current log
 * @param number that of the log's last move of the zone, or 0
 * @param phase that move's, such as {@code copying} or {@code handed_over}
 * @param serving whether this replica leads the zone
 * @param entryCount the entries in all of the zone's blocks, or 0 without its state
 * @param journaled whether its journal holds the recent blocks of the zone, which has moved in
 */
public record MoveStatus(
    boolean caughtUp,
    int rulesVersion,
    List<NodeId> watchtowers,
    @Nullable PublicKey movedKey,
    long number,
    @Nullable String phase,
    boolean serving,
    long entryCount,
    boolean journaled) {
  /** Returns whether the {@code statuses} of a target's replicas show that it needs no source. */
  public static boolean hasArrived(List<MoveStatus> statuses) {
    return statuses.stream().anyMatch(MoveStatus::serving)
        && statuses.stream().filter(MoveStatus::journaled).count() >= 2;
  }
}
