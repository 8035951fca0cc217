package io.nereid.watchtower.history.repair;

import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.QueryTopics.PutChunk;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.watchtower.history.log.SnapshotStore;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.function.Consumer;

/**
 * Copies a zone's missing snapshot from a peer. Without one every block stays in the local log, and
 * a quiet zone's next upload may be years away. Owned by the event loop.
 */
public final class SnapshotRepair {
  private final StoreContext context;
  private final WatchtowerClient watchtowers;
  private final SnapshotStore snapshots;
  private final int zone;

  public SnapshotRepair(
      StoreContext context, WatchtowerClient watchtowers, SnapshotStore snapshots, int zone) {
    this.context = context;
    this.watchtowers = watchtowers;
    this.snapshots = snapshots;
    this.zone = zone;
  }

  public void scheduleCheck() {
    context
        .environment()
        .loop()
        .schedule(WatchtowerLimits.SNAPSHOT_CHECK_PERIOD, this::copyIfMissing);
  }

  private void copyIfMissing() {
    if (snapshots.getHeight() == 0 && context.store().getTrimPoint().position() > 0) {
      watchtowers.copySnapshot(
          zone, context.listPeers(zone), this::storeChunk, this::scheduleCheck);
    } else {
      scheduleCheck();
    }
  }

  /** The copy ends if a leader's upload has taken over. */
  private void storeChunk(PutChunk put, Consumer<Boolean> onStored) {
    snapshots.putChunk(
        put,
        next ->
            onStored.accept(
                next != null && QueryTopics.CHUNK_INDEX.decode(next.array()) == put.index() + 1));
  }
}
