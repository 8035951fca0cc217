package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.watchtower.archive.ArchiveUnavailableException;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /**
   * A merge takes at most this fraction of the local space, or of the local runs if they exceed it.
   * A larger run would be archived too late.
   */
  private static final int LOCAL_RUN_DIVISOR = 4;

  private final EventLoop loop;
  private final IndexStorage storage;

  private final Hash salt;

  /** Oldest first, so the archived runs precede the local ones, and levels descend in each tier. */
  private final List<Run> runs = new ArrayList<>();

  private final List<Run> obsoleteRuns = new ArrayList<>();
  private final Set<Run> lockedRuns = new HashSet<>();
  private final RunRebuilds rebuilds = new RunRebuilds();
  private final PartialRebuilds partialRebuilds = new PartialRebuilds();

  /** The archived runs that are not in use, but that a view or the stored manifest may name. */
  private final List<Run> replacedArchivedRuns = new ArrayList<>();

  /** See {@link SummaryFilter}. */
  private @Nullable Run summary;

  private Bytes checkpoint;
  private Bytes durableBoundary = Bytes.EMPTY;
  private MemoryTable activeTable = new MemoryTable(0);
  private @Nullable MemoryTable frozenTable;
  private long manifestSequence;
  private long rebuiltCount;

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
                () ->
                    new Manifest(
                        0,
                        Hash.generate(loop.getRandom()),
                        List.of(),
                        null,
                        Bytes.EMPTY,
                        List.of()));
    this.salt = manifest.salt();
    this.checkpoint = manifest.checkpoint();

    this.manifestSequence = manifest.sequence();
    manifest.runs().forEach(descriptor -> runs.add(storage.openRun(descriptor)));
    this.summary = manifest.summary() == null ? null : storage.openRun(manifest.summary());
    manifest.rebuilds().forEach(rebuilds::saveProgress);
    runs.stream()
        .filter(
            run ->
                run.getDescriptor().isPlaceholder()
                    || (rebuilds.hasProgress(run) && !run.getDescriptor().isIncomplete()))
        .forEach(run -> run.markDamaged("a restart interrupted the rebuild of " + run.getPath()));
    writeManifestBlocking(); // Repairs a copy that is old, damaged or missing.
    deleteUnusedFiles();
  }

  private void deleteUnusedFiles() {
    Set<String> liveNames = new HashSet<>(Manifest.FILE_NAMES);
    Stream.concat(streamAllRuns().map(Run::getDescriptor), rebuilds.streamSavedParts())
        .filter(descriptor -> !descriptor.isArchived())
        .forEach(descriptor -> liveNames.add(LocalRun.formatFileName(descriptor)));
    storage.local().listFiles().stream()
        .filter(name -> !liveNames.contains(name))
        .forEach(storage.local()::delete);
  }

  /** Removes every run and the checkpoint. Only for a start, before any background work. Blocks. */
  public void clear() {
    runs.forEach(rebuilds::removeProgress);
    close();
    checkpoint = Bytes.EMPTY;
    writeManifestBlocking();
    deleteUnusedFiles();
  }

  /** Returns the secret to hash into every key, so that nobody can choose colliding keys. */
  public Hash getSalt() {
    return salt;
  }

  /** Returns the checkpoint of the last flush, which is empty if there was none. */
  public Bytes getCheckpoint() {
    return checkpoint;
  }

  /** Returns the boundary of the last flush that a restart would find; empty if there is none. */
  public Bytes getDurableBoundary() {
    return durableBoundary;
  }

  public void addAll(RecordArray records) {
    activeTable.addAll(records);
  }

  public int getUnflushedCount() {
    return activeTable.size();
  }

  public int getRunCount() {
    return (int) streamAllRuns().count();
  }

  /** Returns the size of the archived runs, or of the local ones and the summary. */
  public long countBytes(boolean isArchived) {
    return streamAllRuns()
        .map(Run::getDescriptor)
        .filter(descriptor -> descriptor.isArchived() == isArchived)
        .mapToLong(Run.Descriptor::byteCount)
        .sum();
  }

  /** Returns the boundary of the newest archived run; empty if there is none. */
  public Bytes getArchivedBoundary() {
    List<Run> archived = listRuns(true);
    return archived.isEmpty() ? Bytes.EMPTY : archived.getLast().getDescriptor().boundary();
  }

  public boolean isFlushing() {
    return frozenTable != null;
  }

  public IndexView openView() {
    return new IndexView(
        frozenTable == null ? List.of(activeTable) : List.of(activeTable, frozenTable),
        runs,
        partialRebuilds.copyByOriginal(),
        findSummary(),
        storage.archive());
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
                describeRun(0, false, boundary),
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
    Run.Descriptor descriptor = describeRun(0, false, boundary);
    runs.add(
        isComplete
            ? storage.writeRun(descriptor, activeTable::writeSorted)
            : storage.openRun(descriptor.withSize(1, 0, 1)));
    activeTable = new MemoryTable(activeTable.size());
    checkpoint = newCheckpoint;
    writeManifestBlocking();
  }

  /**
   * Replaces the content with one damaged archived run, whose rebuild supplies the records up to
   * {@code boundary}. Only for a start, before any background work. Blocks.
   */
  public void resetToArchive(Bytes newCheckpoint, Bytes boundary) {
    clear();
    runs.add(
        storage.openRun(describeRun(IndexArchiver.MAX_LEVEL, true, boundary).withSize(1, 0, 0)));
    runs.getFirst().markDamaged("the index of the archived blocks is lost");
    checkpoint = newCheckpoint;
    writeManifestBlocking();
  }

  /** Makes {@link #verifyPages} start over. No verification may be in flight. */
  public void resetVerification() {
    streamAllRuns().forEach(Run::resetVerification);
  }

  /** Reads up to {@code maxPageCount} unverified pages in the background, to find damaged runs. */
  public void verifyPages(int maxPageCount, Runnable onDone) {
    Run run =
        streamAllRuns().toList().reversed().stream()
            .filter(it -> !it.isVerified())
            .findFirst()
            .orElse(null);
    if (run == null) {
      onDone.run();
      return;
    }
    run.retain();
    loop.runBlocking(
        // Each page of the archive is a request.
        () -> run.verifyPages(run.getDescriptor().isArchived() ? 1 : maxPageCount),
        () -> {
          run.release();
          onDone.run();
        });
  }

  /** Returns the path of a run that awaits its rebuild, if any. */
  public @Nullable String findDamagedFile() {
    return streamAllRuns().filter(Run::isDamaged).map(Run::getPath).findFirst().orElse(null);
  }

  /** Returns the blocks for which the index of the archive omits their zones. */
  public List<LostBlock> listLostBlocks() {
    return runs.isEmpty() ? List.of() : runs.getFirst().getDescriptor().lostBlocks();
  }

  /** Returns the blocks without which some runs could be rebuilt only for the other zones. */
  public List<LostBlock> listBlocksOfPartialRebuilds() {
    return partialRebuilds.listLostBlocks();
  }

  /** Lets {@link #startRebuild} repeat the partial rebuilds that lacked {@code block}. */
  public void markAvailable(LostBlock block) {
    partialRebuilds.markAvailable(block);
  }

  /** Returns how many runs of an earlier release await their rebuild. */
  public long countOutdatedRuns() {
    return runs.stream().filter(run -> run.getDescriptor().isOutdated()).count();
  }

  public long getRebuiltCount() {
    return rebuiltCount;
  }

  /**
   * Returns the builder of a damaged or outdated run's replacement, or null if no rebuild can
   * start. {@link #finishRebuild} or {@link #cancelRebuild} must follow.
   */
  public @Nullable RunBuilder startRebuild(int maxTableRecords) {
    Run run =
        rebuilds.selectRun(runs, it -> !lockedRuns.contains(it) && !partialRebuilds.isCurrent(it));
    if (run == null) {
      return null;
    }
    int runIndex = runs.indexOf(run);
    Bytes startBoundary =
        runIndex == 0 ? Bytes.EMPTY : runs.get(runIndex - 1).getDescriptor().boundary();
    RunBuilder builder =
        new RunBuilder(
            storage,
            run,
            rebuilds.getProgress(run, startBoundary),
            maxTableRecords,
            loop.getRandom().nextLong());
    rebuilds.addBuilder(builder);
    return builder;
  }

  /**
   * Returns false once the builder's run has been merged or archived. An outdated run is not locked
   * against that, since its rebuild may wait for a lost block.
   */
  public boolean needsRebuild(RunBuilder builder) {
    return runs.contains(builder.getDamagedRun());
  }

  /** Stores the progress that {@code builder} has recorded, in the background. */
  public void saveRebuildProgress(RunBuilder builder) {
    RunBuilder.Progress progress = builder.takeProgress();
    if (needsRebuild(builder)) {
      rebuilds.saveProgress(progress);
      obsoleteRuns.addAll(builder.takeObsoleteParts());
      commitRuns();
    }
  }

  /** Ends a rebuild, and deletes its parts. */
  public void cancelRebuild(RunBuilder builder) {
    builder.discard();
    rebuilds.removeBuilder(builder);
    obsoleteRuns.addAll(builder.takeObsoleteParts());
    commitRuns();
  }

  /** Replaces the builder's run in the background. */
  public void finishRebuild(RunBuilder builder) {
    List<@Nullable Run> result = new ArrayList<>(1);
    AtomicBoolean isArchiveUnavailable = new AtomicBoolean();
    loop.runBlocking(
        () -> {
          try {
            result.add(builder.finishRun());
          } catch (ArchiveUnavailableException e) {
            isArchiveUnavailable.set(true);
          } catch (CorruptDataException e) {
            // A part is damaged. The run stays as it is, so another rebuild starts.
          }
        },
        () -> {
          if (isArchiveUnavailable.get()) {
            loop.schedule(WatchtowerLimits.INDEX_INSTALL_RETRY_DELAY, () -> finishRebuild(builder));
          } else if (result.isEmpty()) {
            cancelRebuild(builder);
          } else {
            installRebuiltRun(builder, result.getFirst());
          }
        });
  }

  private void installRebuiltRun(RunBuilder builder, @Nullable Run output) {
    if (lockedRuns.contains(builder.getDamagedRun())) {
      loop.schedule(
          WatchtowerLimits.INDEX_INSTALL_RETRY_DELAY, () -> installRebuiltRun(builder, output));
      return;
    }
    if (needsRebuild(builder) && output != null && builder.isPartial()) {
      discardPartialRun(builder.getDamagedRun());
      partialRebuilds.addRun(builder.getDamagedRun(), output);
    } else if (needsRebuild(builder)) {
      rebuiltCount++;
      replaceRuns(List.of(builder.getDamagedRun()), output);
    } else if (output != null) {
      obsoleteRuns.add(output);
    }
    cancelRebuild(builder);
  }

  void replaceRuns(List<Run> inputs, @Nullable Run output) {
    if (output != null) {
      runs.add(runs.indexOf(inputs.getFirst()), output);
    }
    runs.removeAll(inputs);
    inputs.forEach(rebuilds::removeProgress);
    inputs.forEach(this::discardPartialRun);
    inputs.forEach(this::discardRun);
  }

  private void discardPartialRun(Run original) {
    Run partial = partialRebuilds.removeRun(original);
    if (partial != null) {
      discardRun(partial);
    }
  }

  private void discardRun(Run run) {
    obsoleteRuns.add(run);
    if (run.getDescriptor().isArchived()) {
      replacedArchivedRuns.add(run);
    }
  }

  void replaceSummary(Run newSummary) {
    if (summary != null) {
      obsoleteRuns.add(summary);
    }
    summary = newSummary;
  }

  /** Returns the summary, unless it is damaged or does not cover exactly the archived runs. */
  @Nullable Run findSummary() {
    return summary == null
            || summary.isDamaged()
            || !summary.getDescriptor().boundary().equals(getArchivedBoundary())
            || !summary.getDescriptor().lostBlocks().equals(listLostBlocks())
        ? null
        : summary;
  }

  /** Returns the runs of one tier, oldest first. */
  List<Run> listRuns(boolean isArchived) {
    return runs.stream().filter(run -> run.getDescriptor().isArchived() == isArchived).toList();
  }

  /**
   * Returns the ids of the archived runs that may still be read, or null while a rebuild adds more.
   */
  @Nullable Set<String> listUsedArchivedIds() {
    replacedArchivedRuns.removeIf(run -> !run.isReferenced());
    return rebuilds.usesArchive()
        ? null
        : Stream.concat(streamAllRuns(), replacedArchivedRuns.stream())
            .filter(run -> run.getDescriptor().isArchived())
            .map(run -> run.getDescriptor().formatId())
            .collect(Collectors.toSet());
  }

  /** Keeps merges and rebuilds from {@code inputs}, unless one is damaged or already locked. */
  boolean tryLockRuns(List<Run> inputs) {
    if (inputs.stream().anyMatch(run -> run.isDamaged() || lockedRuns.contains(run))) {
      return false;
    }
    lockedRuns.addAll(inputs);
    return true;
  }

  void unlockRuns(List<Run> inputs) {
    inputs.forEach(lockedRuns::remove);
  }

  IndexStorage getStorage() {
    return storage;
  }

  private Stream<Run> streamAllRuns() {
    return Stream.of(runs.stream(), partialRebuilds.streamRuns(), Stream.ofNullable(summary))
        .flatMap(stream -> stream);
  }

  void commitRuns() {
    manifestChanged = true;
    writeManifest();
    startMerges();
  }

  /** Merges the oldest local runs of each level that has enough of them. */
  public void startMerges() {
    for (List<Run> inputs : listMergeCandidates(false)) {
      if (inputs.stream().mapToLong(run -> run.getDescriptor().byteCount()).sum()
              <= Math.max(storage.maxLocalBytes(), countBytes(false)) / LOCAL_RUN_DIVISOR
          && tryLockRuns(inputs)) {
        startRun(
            describeMerge(inputs),
            writer -> writer.mergeRuns(inputs),
            run -> {
              unlockRuns(inputs);
              if (run != null) {
                replaceRuns(inputs, run);
              }
            });
      }
    }
  }

  /** Returns the oldest {@link #MERGE_WIDTH} runs of each level of a tier, lowest level first. */
  List<List<Run>> listMergeCandidates(boolean isArchived) {
    return listRuns(isArchived).stream()
        .collect(
            Collectors.groupingBy(
                run -> run.getDescriptor().level(), TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(level -> level.size() >= MERGE_WIDTH)
        .map(level -> level.subList(0, MERGE_WIDTH))
        .toList();
  }

  Run.Descriptor describeMerge(List<Run> inputs) {
    Run.Descriptor last = inputs.getLast().getDescriptor();
    return describeRun(last.level() + 1, last.isArchived(), last.boundary()).withInputs(inputs);
  }

  /** Names a new run, whose size is known once it is written. */
  Run.Descriptor describeRun(int level, boolean isArchived, Bytes boundary) {
    return Run.Descriptor.createEmpty(
        loop.getRandom().nextLong(Long.MAX_VALUE), level, isArchived, boundary);
  }

  /** Names the summary of the archived runs, once they end at {@code boundary}. */
  Run.Descriptor describeSummary(Bytes boundary) {
    return describeRun(0, false, boundary).withLostBlocks(listLostBlocks());
  }

  /** {@code installer} receives null if an input turned out to be damaged. */
  private void startRun(
      Run.Descriptor descriptor, Consumer<RecordSink> producer, Consumer<@Nullable Run> installer) {
    List<@Nullable Run> result = new ArrayList<>(1);
    loop.runBlocking(
        () -> {
          try {
            result.add(storage.writeRun(descriptor, producer));
          } catch (CorruptDataException e) {
            result.add(null);
          }
        },
        () -> {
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
    List<Run> deletions = List.copyOf(obsoleteRuns);
    obsoleteRuns.clear();
    loop.runBlocking(
        () -> {
          manifest.write(storage);
          deletions.forEach(run -> storage.deleteRun(run.getDescriptor()));
        },
        () -> {
          deletions.forEach(Run::release);
          durableBoundary = manifest.getLastBoundary();
          writingManifest = false;
          writeManifest();
        });
  }

  private void writeManifestBlocking() {
    Manifest manifest = createManifest();
    manifest.write(storage);
    durableBoundary = manifest.getLastBoundary();
  }

  private Manifest createManifest() {
    return new Manifest(
        ++manifestSequence,
        salt,
        runs.stream().map(Run::getDescriptor).toList(),
        summary == null ? null : summary.getDescriptor(),
        checkpoint,
        rebuilds.listProgress());
  }

  /** Closes the files. No background work may be in flight. */
  public void close() {
    streamAllRuns().forEach(Run::release);
    runs.forEach(partialRebuilds::removeRun);
    runs.clear();
    summary = null;
  }
}
