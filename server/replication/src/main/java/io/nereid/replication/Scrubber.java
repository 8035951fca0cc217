package io.nereid.replication;

/**
 * Reads a replica's files in the background, so that damage is repaired while the state is still in
 * memory, and not found at the next start, when the peers may be damaged too.
 */
final class Scrubber {
  /** One minute between passes, and 1 s more for each MiB of the snapshot. */
  private static final int MIN_INTERVAL_TICKS = 1_200;

  private static final int SNAPSHOT_BYTES_PER_TICK = (1 << 20) / 20;
  private static final int ENTRIES_PER_TICK = 8;

  private final LogStore store;
  private long remainingTicks = MIN_INTERVAL_TICKS;
  private long nextIndex;
  private long endIndex;
  private boolean reading;

  Scrubber(LogStore store) {
    this.store = store;
  }

  void tick(long appliedIndex) {
    if (reading) {
      return;
    }
    nextIndex = Math.max(nextIndex, store.getBaseIndex() + 1);
    if (nextIndex <= endIndex) {
      long firstIndex = nextIndex;
      nextIndex = Math.min(endIndex + 1, firstIndex + ENTRIES_PER_TICK);
      reading = true;
      store.readStoredEntries(firstIndex, nextIndex - 1, _ -> reading = false);
    } else if (--remainingTicks <= 0) {
      startPass(appliedIndex);
    }
  }

  private void startPass(long appliedIndex) {
    nextIndex = 0;
    endIndex = appliedIndex;
    remainingTicks = MIN_INTERVAL_TICKS;
    SnapshotFile snapshot = store.getSnapshot();
    if (snapshot != null) {
      remainingTicks += snapshot.byteCount() / SNAPSHOT_BYTES_PER_TICK;
      reading = true;
      store.readChunks(snapshot, 0, 0, _ -> reading = false);
    }
  }
}
