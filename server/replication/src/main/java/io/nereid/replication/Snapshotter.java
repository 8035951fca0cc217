package io.nereid.replication;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Takes snapshots in the background, and then deletes the log that nobody needs any more. */
final class Snapshotter {
  // Amounts of log, in multiples of the policy's threshold.
  private static final double MIN_RETENTION = 0.25;
  private static final double MAX_RETENTION = 4;
  private static final double TRIGGER_JITTER = 0.25;

  private final RandomGenerator random;
  private final SnapshotPolicy policy;
  private final LogStore store;
  private final ReplicatedLog.StateMachine machine;
  private final Supplier<Collection<Replicator>> replicators;
  private double trigger;
  private boolean writing;
  private long snapshotCount;

  /** Describes a damaged file, until a new snapshot has made it obsolete. */
  private @Nullable String damage;

  Snapshotter(
      RandomGenerator random,
      SnapshotPolicy policy,
      LogStore store,
      ReplicatedLog.StateMachine machine,
      Supplier<Collection<Replicator>> replicators) {
    this.random = random;
    this.policy = policy;
    this.store = store;
    this.machine = machine;
    this.replicators = replicators;
    drawTrigger();
  }

  long getSnapshotCount() {
    return snapshotCount;
  }

  @Nullable String getDamage() {
    return damage;
  }

  /** The state in memory is intact, so the next snapshot replaces the last one and the log. */
  void reportDamage(String description) {
    damage = description;
  }

  void takeSnapshotIfDue(long appliedIndex) {
    boolean isRepair = damage != null;
    if (writing
        || appliedIndex < store.getBaseIndex()
        || (!isRepair
            && measureLog(
                    getSnapshotIndex(), appliedIndex, SnapshotPolicy.LOG_BYTES_PER_SNAPSHOT_BYTE)
                < trigger)) {
      return;
    }
    writing = true;
    SnapshotFile file =
        SnapshotFile.allocate(store.getPosition(appliedIndex), machine.computeDigest(), random);
    ReplicatedLog.Snapshot snapshot = machine.takeSnapshot();
    snapshot.runWhenDurable(
        () -> store.writeChunks(file, snapshot, written -> compactLog(written, isRepair)));
  }

  private void compactLog(SnapshotFile file, boolean isRepair) {
    writing = false;
    drawTrigger();
    long index = file.last().index();
    if (index < getSnapshotIndex()) {
      store.deleteSnapshot(file); // A newer one has arrived from the leader.
      return;
    }
    long requiredIndex =
        replicators.get().stream().mapToLong(Replicator::getRequiredIndex).min().orElse(index);
    long baseIndex = store.getBaseIndex();
    if (isRepair) {
      baseIndex = index;
      damage = null;
    }
    while (measureLog(baseIndex, index, 1)
        > (baseIndex < requiredIndex ? MIN_RETENTION : MAX_RETENTION)) {
      baseIndex++;
    }
    List<SnapshotFile> offered =
        replicators.get().stream()
            .map(Replicator::getOfferedSnapshot)
            .filter(Objects::nonNull)
            .toList();
    store.compact(file, baseIndex, offered);
    snapshotCount++;
  }

  /**
   * Returns the amount of log between two indexes, in multiples of the policy's threshold or of
   * {@code snapshotMultiple} snapshots, whichever is larger.
   */
  private double measureLog(long fromIndex, long toIndex, int snapshotMultiple) {
    SnapshotFile snapshot = store.getSnapshot();
    double byteThreshold =
        (double)
            Math.max(
                policy.minLogBytes(),
                snapshot == null ? 0 : snapshotMultiple * snapshot.byteCount());
    return Math.max(
        (double) (toIndex - fromIndex) / policy.logEntryCount(),
        (double) store.countBytes(fromIndex, toIndex) / byteThreshold);
  }

  private long getSnapshotIndex() {
    SnapshotFile snapshot = store.getSnapshot();
    return snapshot == null ? 0 : snapshot.last().index();
  }

  /** Keeps the replicas from writing their snapshots at the same moment. */
  private void drawTrigger() {
    trigger = random.nextDouble(1 - TRIGGER_JITTER, 1 + TRIGGER_JITTER);
  }
}
