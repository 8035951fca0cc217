package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An append-only map from a key and a sequence to a location: a log-structured merge tree without
 * updates, deletions or a log of its own. The sequences of each key must be added in ascending
 * order. Owned by the event loop.
 *
 * <p>A flush stores the owner's checkpoint with the records. After a crash the index holds exactly
 * the records of one flush, and the owner adds the later ones again. Each run also keeps the
 * owner's boundary of its last flush, from which the owner can add the records of a damaged run
 * again. See journal/history-index.md.
 */
public final class HistoryIndex {
  static final int MERGE_WIDTH = 8;

  /** Runs of this level, about 100 GiB each, are not merged, which bounds a merge's disk space. */
  private static final int MAX_LEVEL = 4;

  /**
   * A local run takes at most this fraction of the local space. The runs of its level then fill
   * half of that space at most, which leaves room for the newer ones.
   */
  private static final int LOCAL_RUN_DIVISOR = 2 * MERGE_WIDTH;

  private final EventLoop loop;
  private final IndexStorage storage;

  private final Hash salt;

  /** Oldest first, so levels descend. */
  private final List<SortedRun> runs = new ArrayList<>();

  private final List<SortedRun> obsoleteRuns = new ArrayList<>();
  private final Set<SortedRun> mergingRuns = new HashSet<>();
  private Bytes checkpoint;
  private MemoryTable activeTable = new MemoryTable(0);
  private @Nullable MemoryTable frozenTable;
  private long manifestSequence;
  private boolean rebuilding;
  private long rebuiltCount;

  /** Counts a local run from before it is written until it is deleted. */
  private long localBytes;

  private boolean manifestChanged;
  private boolean writingManifest;

  /**
   * Opens the index in {@code storage}. Without a valid manifest it opens empty, without a
   * checkpoint.
   */
  public HistoryIndex(EventLoop loop, IndexStorage storage) {
    this.loop = loop;
    this.storage = storage;
    Manifest manifest =
        Manifest.readNewest(storage)
            .orElseGet(
                () -> new Manifest(0, Hash.generate(loop.getRandom()), List.of(), Bytes.EMPTY));
    this.salt = manifest.salt();
    this.checkpoint = manifest.checkpoint();
    this.manifestSequence = manifest.sequence();
    for (SortedRun.Descriptor descriptor : manifest.runs()) {
      runs.add(new SortedRun(storage.getDirectory(descriptor.isArchived()), descriptor));
      localBytes += descriptor.countLocalBytes();
    }
    createManifest().write(storage); // Repairs a copy that is old, damaged or missing.
    deleteUnusedFiles(manifest, false);
    deleteUnusedFiles(manifest, true);
  }

  private void deleteUnusedFiles(Manifest manifest, boolean isArchived) {
    Set<String> liveNames = new HashSet<>(List.of(Manifest.FILE_NAME));
    manifest.runs().stream()
        .filter(descriptor -> descriptor.isArchived() == isArchived)
        .forEach(descriptor -> liveNames.add(descriptor.getFileName()));
    Disk directory = storage.getDirectory(isArchived);
    directory.listFiles().stream()
        .filter(name -> !liveNames.contains(name))
        .forEach(directory::delete);
  }

  /** Returns the secret to hash into every key, so that nobody can choose colliding keys. */
  public Hash getSalt() {
    return salt;
  }

  /** Returns the checkpoint of the last flush, which is empty if there was none. */
  public Bytes getCheckpoint() {
    return checkpoint;
  }

  public void addAll(RecordArray records) {
    activeTable.addAll(records);
  }

  public int getUnflushedCount() {
    return activeTable.size();
  }

  public int getRunCount() {
    return runs.size();
  }

  public long getLocalBytes() {
    return localBytes;
  }

  public long countArchivedBytes() {
    return runs.stream()
        .filter(run -> run.getDescriptor().isArchived())
        .mapToLong(run -> run.getPageCount() * SortedRun.PAGE_BYTES)
        .sum();
  }

  public boolean isFlushing() {
    return frozenTable != null;
  }

  public IndexView openView() {
    return new IndexView(
        frozenTable == null ? List.of(activeTable) : List.of(activeTable, frozenTable), runs);
  }

  /**
   * Writes the records added so far in the background, once {@code barrier} has run its argument.
   * There must be at least one, and no flush in progress.
   */
  public void startFlush(Bytes newCheckpoint, Bytes boundary, Consumer<Runnable> barrier) {
    MemoryTable table = activeTable;
    frozenTable = table;
    activeTable = new MemoryTable(table.size());
    barrier.accept(
        () ->
            startRun(
                allocateRun(0, table.size(), boundary),
                table::writeSorted,
                run -> {
                  runs.add(Objects.requireNonNull(run));
                  frozenTable = null;
                  checkpoint = newCheckpoint;
                }));
  }

  /**
   * Like {@link #startFlush}, but blocks. Only for a start, before any background work.
   *
   * @param isComplete if false, records are missing, so the run gets no file and opens as damaged
   */
  public void flushBlocking(Bytes newCheckpoint, Bytes boundary, boolean isComplete) {
    SortedRun.Descriptor descriptor = allocateRun(0, Math.max(1, activeTable.size()), boundary);
    runs.add(
        isComplete
            ? RunWriter.writeRun(storage, descriptor, activeTable::writeSorted)
            : new SortedRun(storage.getDirectory(descriptor.isArchived()), descriptor));
    activeTable = new MemoryTable(activeTable.size());
    checkpoint = newCheckpoint;
    createManifest().write(storage);
  }

  /** Makes {@link #verifyPages} start over. No verification may be in flight. */
  public void resetVerification() {
    runs.forEach(SortedRun::resetVerification);
  }

  /** Reads up to {@code maxPageCount} unverified pages in the background, to find damaged runs. */
  public void verifyPages(int maxPageCount, Runnable onDone) {
    SortedRun run =
        runs.reversed().stream().filter(it -> !it.isVerified()).findFirst().orElse(null);
    if (run == null) {
      onDone.run();
      return;
    }
    run.retain();
    loop.runBlocking(
        () -> run.verifyPages(maxPageCount),
        () -> {
          run.release();
          onDone.run();
        });
  }

  /** Returns the path of a run that awaits its rebuild, if any. */
  public @Nullable String findDamagedFile() {
    return runs.stream()
        .filter(SortedRun::isDamaged)
        .map(SortedRun::getPath)
        .findFirst()
        .orElse(null);
  }

  public long getRebuiltCount() {
    return rebuiltCount;
  }

  /**
   * Returns the builder of a damaged run's replacement, or null if there is none or a rebuild is in
   * progress. {@link #finishRebuild} or {@link #cancelRebuild} must follow.
   */
  public @Nullable RunBuilder startRebuild(int maxTableRecords) {
    for (int i = runs.size() - 1; i >= 0 && !rebuilding; i--) {
      SortedRun run = runs.get(i);
      if (run.isDamaged() && !mergingRuns.contains(run)) {
        rebuilding = true;
        Bytes startBoundary = i == 0 ? Bytes.EMPTY : runs.get(i - 1).getDescriptor().boundary();
        return new RunBuilder(
            storage, run, startBoundary, maxTableRecords, loop.getRandom().nextLong());
      }
    }
    return null;
  }

  public void cancelRebuild() {
    rebuilding = false;
  }

  /** Replaces the damaged run in the background. */
  public void finishRebuild(RunBuilder builder) {
    List<@Nullable SortedRun> result = new ArrayList<>(1);
    loop.runBlocking(
        () -> {
          try {
            result.add(builder.finishRun());
          } catch (CorruptDataException e) {
            builder.discard(); // The run stays damaged, so another rebuild starts.
          }
        },
        () -> {
          rebuilding = false;
          if (!result.isEmpty()) {
            SortedRun run = result.getFirst();
            localBytes += run == null ? 0 : run.getDescriptor().countLocalBytes();
            rebuiltCount++;
            replaceRuns(List.of(builder.getDamagedRun()), run);
            commitRuns();
          }
        });
  }

  private void replaceRuns(List<SortedRun> inputs, @Nullable SortedRun output) {
    if (output != null) {
      runs.add(runs.indexOf(inputs.getFirst()), output);
    }
    runs.removeAll(inputs);
    obsoleteRuns.addAll(inputs);
  }

  private void commitRuns() {
    manifestChanged = true;
    writeManifest();
    startMerges();
  }

  /** Merges the oldest runs of each level that has enough of them. */
  public void startMerges() {
    for (int level = 0; level < MAX_LEVEL; level++) {
      startMerge(level);
    }
  }

  private void startMerge(int level) {
    List<SortedRun> inputs =
        runs.stream()
            .filter(run -> run.getDescriptor().level() == level)
            .limit(MERGE_WIDTH)
            .toList();
    if (inputs.size() < MERGE_WIDTH
        || inputs.stream().anyMatch(run -> run.isDamaged() || mergingRuns.contains(run))) {
      return;
    }
    mergingRuns.addAll(inputs);
    startRun(
        allocateRun(
            level + 1, SortedRun.countRecords(inputs), inputs.getLast().getDescriptor().boundary()),
        writer -> writer.mergeRuns(inputs),
        run -> {
          inputs.forEach(mergingRuns::remove);
          if (run != null) {
            replaceRuns(inputs, run);
          }
        });
  }

  /**
   * Names a new run, and reserves its local space or assigns it to the archive. No run ever moves:
   * merges replace the local ones, so only those that are never merged must be archived.
   */
  private SortedRun.Descriptor allocateRun(int level, long recordCount, Bytes boundary) {
    long byteCount = SortedRun.computeBytes(recordCount);
    boolean isArchived =
        level == MAX_LEVEL
            || byteCount > storage.maxLocalBytes() / LOCAL_RUN_DIVISOR
            || byteCount > storage.maxLocalBytes() - localBytes;
    SortedRun.Descriptor descriptor =
        new SortedRun.Descriptor(
            loop.getRandom().nextLong(Long.MAX_VALUE), level, recordCount, isArchived, boundary);
    localBytes += descriptor.countLocalBytes();
    return descriptor;
  }

  /** {@code installer} receives null if an input turned out to be damaged. */
  private void startRun(
      SortedRun.Descriptor descriptor,
      Consumer<RunWriter> producer,
      Consumer<@Nullable SortedRun> installer) {
    List<@Nullable SortedRun> result = new ArrayList<>(1);
    loop.runBlocking(
        () -> {
          try {
            result.add(RunWriter.writeRun(storage, descriptor, producer));
          } catch (CorruptDataException e) {
            result.add(null);
          }
        },
        () -> {
          localBytes -= result.getFirst() == null ? descriptor.countLocalBytes() : 0;
          installer.accept(result.getFirst());
          commitRuns();
        });
  }

  private void writeManifest() {
    if (writingManifest || !manifestChanged) {
      return;
    }
    writingManifest = true;
    manifestChanged = false;
    Manifest manifest = createManifest();
    List<SortedRun> deletions = List.copyOf(obsoleteRuns);
    obsoleteRuns.clear();
    loop.runBlocking(
        () -> {
          manifest.write(storage);
          deletions.forEach(run -> storage.deleteRun(run.getDescriptor()));
        },
        () -> {
          for (SortedRun run : deletions) {
            run.release();
            localBytes -= run.getDescriptor().countLocalBytes();
          }
          writingManifest = false;
          writeManifest();
        });
  }

  private Manifest createManifest() {
    return new Manifest(
        ++manifestSequence, salt, runs.stream().map(SortedRun::getDescriptor).toList(), checkpoint);
  }

  /** Closes the files. No background work may be in flight. */
  public void close() {
    runs.forEach(SortedRun::release);
    runs.clear();
  }
}
