package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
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
  private final SortedRun damagedRun;
  private final Bytes startBoundary;
  private final int maxTableRecords;
  private final RandomGenerator random;

  /** Oldest first, so levels descend. */
  private final List<SortedRun> parts = new ArrayList<>();

  private MemoryTable table = new MemoryTable(0);

  RunBuilder(
      IndexStorage storage,
      SortedRun damagedRun,
      Bytes startBoundary,
      int maxTableRecords,
      long seed) {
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

  SortedRun getDamagedRun() {
    return damagedRun;
  }

  /** The sequences of each key must ascend. */
  public void addAll(RecordArray records) {
    table.addAll(records);
    if (table.size() >= maxTableRecords) {
      writeTable();
      int width = HistoryIndex.MERGE_WIDTH;
      while (parts.size() >= width
          && getLevel(parts.size() - width) == getLevel(parts.size() - 1)) {
        mergeParts(parts.size() - width, getLevel(parts.size() - 1) + 1);
      }
    }
  }

  /** Returns the new run, or null if it has no record. */
  @Nullable SortedRun finishRun() {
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
    parts.add(RunWriter.writeRun(storage, describePart(0, table.size()), table::writeSorted));
    table = new MemoryTable(0);
  }

  private void mergeParts(int fromIndex, int level) {
    List<SortedRun> inputs = parts.subList(fromIndex, parts.size());
    SortedRun merged =
        RunWriter.writeRun(
            storage,
            describePart(level, SortedRun.countRecords(inputs)),
            writer -> writer.mergeRuns(inputs));
    deleteParts(inputs);
    parts.add(merged);
  }

  private void deleteParts(List<SortedRun> obsolete) {
    for (SortedRun part : obsolete) {
      storage.deleteRun(part.getDescriptor());
      part.release();
    }
    obsolete.clear();
  }

  private SortedRun.Descriptor describePart(int level, long recordCount) {
    return new SortedRun.Descriptor(
        random.nextLong(Long.MAX_VALUE),
        level,
        recordCount,
        damagedRun.getDescriptor().isArchived(),
        getEndBoundary());
  }
}
