package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.watchtower.archive.ArchiveUnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the records of a damaged or outdated run into its replacement, in bounded memory. Calls
 * block, and one thread at a time makes them.
 */
public final class RunBuilder {
  /**
   * The rebuild of run {@code runId} has written its records up to {@code boundary} to {@code
   * parts}.
   */
  record Progress(
      long runId, List<Run.Descriptor> parts, Bytes boundary, List<LostBlock> lostBlocks) {}

  private final IndexStorage storage;
  private final Run damagedRun;
  private final Bytes startBoundary;
  private final int maxTableRecords;
  private final RandomGenerator random;

  /** Oldest first, so levels descend. */
  private final List<Run> parts = new ArrayList<>();

  private MemoryTable table = new MemoryTable(0);
  private boolean hasFailedWrite;

  /** The merged parts. The stored manifest may still name them, so the index deletes them. */
  private final List<Run> obsoleteParts = new ArrayList<>();

  private final List<LostBlock> lostBlocks;
  private boolean hasNewParts;
  private @Nullable Progress unsavedProgress;

  RunBuilder(IndexStorage storage, Run damagedRun, Progress start, int maxTableRecords, long seed) {
    this.storage = storage;
    this.damagedRun = damagedRun;
    this.startBoundary = start.boundary();
    this.lostBlocks = new ArrayList<>(start.lostBlocks());
    start.parts().forEach(part -> parts.add(storage.openRun(part)));
    this.maxTableRecords = maxTableRecords;
    this.random = new SplittableRandom(seed);
  }

  /** Returns the boundary before the first record to add; empty at the start of the oldest run. */
  public Bytes getStartBoundary() {
    return startBoundary;
  }

  public Bytes getEndBoundary() {
    return damagedRun.getDescriptor().boundary();
  }

  Run getDamagedRun() {
    return damagedRun;
  }

  /**
   * Returns the blocks without one of which a rebuild would change nothing; empty if it must start.
   */
  public List<LostBlock> listAwaitedBlocks() {
    return damagedRun.isDamaged() ? List.of() : damagedRun.getDescriptor().lostBlocks();
  }

  /** Omits the zone of {@code block} from the new run. */
  public void omitZone(LostBlock block) {
    lostBlocks.add(block);
  }

  /** Returns whether the new run omits a zone for which the old one has any use. */
  boolean isPartial() {
    Run.Descriptor old = damagedRun.getDescriptor();
    return !old.isPlaceholder() && lostBlocks.stream().anyMatch(it -> !old.lacksZone(it.zone()));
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

  /**
   * If a part was written since the last call, writes the remaining records too, so that a restart
   * can resume at the boundary of the records added so far.
   *
   * @throws ArchiveUnavailableException and loses nothing
   */
  public void recordProgress(Supplier<Bytes> boundarySupplier) {
    if (hasNewParts) {
      if (table.size() > 0) {
        writeTable();
      }
      writeDueParts();
      hasNewParts = false;
      unsavedProgress =
          new Progress(
              damagedRun.getDescriptor().id(),
              parts.stream().map(Run::getDescriptor).toList(),
              boundarySupplier.get(),
              List.copyOf(lostBlocks));
    }
  }

  /** Returns whether {@link HistoryIndex#saveRebuildProgress} is due. */
  public boolean hasUnsavedProgress() {
    return unsavedProgress != null;
  }

  Progress takeProgress() {
    Progress progress = Objects.requireNonNull(unsavedProgress);
    unsavedProgress = null;
    return progress;
  }

  List<Run> takeObsoleteParts() {
    List<Run> taken = List.copyOf(obsoleteParts);
    obsoleteParts.clear();
    return taken;
  }

  /** Returns the new run, or null if it has no record. It can be repeated after an outage. */
  @Nullable Run finishRun() {
    if (table.size() > 0) {
      writeTable();
    }
    if (parts.isEmpty() && lostBlocks.isEmpty()) {
      return null;
    }
    mergeParts(0, damagedRun.getDescriptor().level());
    return parts.removeFirst();
  }

  /** Makes all parts obsolete. */
  void discard() {
    obsoleteParts.addAll(parts);
    parts.clear();
  }

  private int getLevel(int partIndex) {
    return parts.get(partIndex).getDescriptor().level();
  }

  private void writeTable() {
    parts.add(storage.writeRun(describePart(0), table::writeSorted));
    table = new MemoryTable(0);
    hasNewParts = true;
  }

  private void mergeParts(int fromIndex, int level) {
    List<Run> inputs = parts.subList(fromIndex, parts.size());
    Run merged = storage.writeRun(describePart(level), writer -> writer.mergeRuns(inputs));
    obsoleteParts.addAll(inputs);
    inputs.clear();
    parts.add(merged);
  }

  private Run.Descriptor describePart(int level) {
    return Run.Descriptor.createEmpty(
            random.nextLong(Long.MAX_VALUE),
            level,
            damagedRun.getDescriptor().isArchived(),
            getEndBoundary())
        .withLostBlocks(lostBlocks);
  }
}
