package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.watchtower.archive.ArchiveUnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the records of a damaged run into its replacement, in bounded memory. Calls block, and one
 * thread at a time makes them.
 */
public final class RunBuilder {
  private final IndexStorage storage;
  private final Run damagedRun;
  private final Bytes startBoundary;
  private final int maxTableRecords;
  private final RandomGenerator random;

  /** Oldest first, so levels descend. */
  private final List<Run> parts = new ArrayList<>();

  private MemoryTable table = new MemoryTable(0);
  private boolean hasFailedWrite;

  RunBuilder(
      IndexStorage storage, Run damagedRun, Bytes startBoundary, int maxTableRecords, long seed) {
    this.storage = storage;
    this.damagedRun = damagedRun;
    this.startBoundary = startBoundary;
    this.maxTableRecords = maxTableRecords;
    this.random = new SplittableRandom(seed);
  }

  /** Returns the boundary of the flush before the run's first record; empty for the oldest run. */
  public Bytes getStartBoundary() {
    return startBoundary;
  }

  public Bytes getEndBoundary() {
    return damagedRun.getDescriptor().boundary();
  }

  Run getDamagedRun() {
    return damagedRun;
  }

  /** The sequences of each key must ascend. */
  public void addAll(RecordArray records) {
    table.addAll(records);
    if (!hasFailedWrite) {
      try {
        writeDueParts();
      } catch (ArchiveUnavailableException e) {
        hasFailedWrite = true;
      }
    }
  }

  /**
   * Repeats a write of {@link #addAll} that has failed. Until that succeeds, added records stay in
   * memory.
   *
   * @throws ArchiveUnavailableException and loses nothing
   */
  public void writeDueParts() {
    if (table.size() >= maxTableRecords) {
      writeTable();
    }
    int width = HistoryIndex.MERGE_WIDTH;
    while (parts.size() >= width && getLevel(parts.size() - width) == getLevel(parts.size() - 1)) {
      mergeParts(parts.size() - width, getLevel(parts.size() - 1) + 1);
    }
    hasFailedWrite = false;
  }

  /** Returns the new run, or null if it has no record. It can be repeated after an outage. */
  @Nullable Run finishRun() {
    if (table.size() > 0) {
      writeTable();
    }
    if (parts.isEmpty()) {
      return null;
    }
    mergeParts(0, damagedRun.getDescriptor().level());
    return parts.removeFirst();
  }

  /** Deletes the files written so far. */
  public void discard() {
    deleteParts(parts);
  }

  private int getLevel(int partIndex) {
    return parts.get(partIndex).getDescriptor().level();
  }

  private void writeTable() {
    parts.add(storage.writeRun(describePart(0), table::writeSorted));
    table = new MemoryTable(0);
  }

  private void mergeParts(int fromIndex, int level) {
    List<Run> inputs = parts.subList(fromIndex, parts.size());
    Run merged = storage.writeRun(describePart(level), writer -> writer.mergeRuns(inputs));
    deleteParts(inputs);
    parts.add(merged);
  }

  private void deleteParts(List<Run> obsolete) {
    for (Run part : obsolete) {
      storage.deleteRun(part.getDescriptor());
      part.release();
    }
    obsolete.clear();
  }

  private Run.Descriptor describePart(int level) {
    return new Run.Descriptor(
        random.nextLong(Long.MAX_VALUE),
        level,
        0,
        0,
        damagedRun.getDescriptor().isArchived(),
        getEndBoundary());
  }
}
