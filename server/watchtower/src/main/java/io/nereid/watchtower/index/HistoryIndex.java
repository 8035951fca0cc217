package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An append-only map from a key and a sequence to a location: a log-structured merge tree without
 * updates, deletions or a log of its own. The sequences of each key must be added in ascending
 * order. Owned by the event loop.
 *
 * <p>A flush stores the owner's checkpoint with the records. After a crash the index holds exactly
 * the records of one flush, and the owner adds the later ones again. See journal/history-index.md.
 */
public final class HistoryIndex {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryIndex.class);
  private static final String MANIFEST_NAME = "manifest";
  private static final Codec<Manifest> MANIFEST_CODEC = Codec.of(Manifest.class).withVersion(1);
  private static final int MERGE_WIDTH = 8;

  /** Runs of this level, about 32 GiB each, are not merged, which bounds a merge's disk space. */
  private static final int MAX_LEVEL = 4;

  /**
   * A local run takes at most this fraction of the local space. The runs of its level then fill
   * half of that space at most, which leaves room for the newer ones.
   */
  private static final int LOCAL_RUN_DIVISOR = 2 * MERGE_WIDTH;

  private record Manifest(Hash salt, List<SortedRun.Descriptor> runs, Bytes checkpoint) {}

  private final EventLoop loop;
  private final IndexStorage storage;
  private final AtomicFile manifestFile;
  private final Hash salt;

  /** Oldest first, so levels descend. */
  private final List<SortedRun> runs = new ArrayList<>();

  private final List<SortedRun> obsoleteRuns = new ArrayList<>();
  private final BitSet mergingLevels = new BitSet();
  private Bytes checkpoint;
  private MemoryTable activeTable = new MemoryTable(0);
  private @Nullable MemoryTable frozenTable;
  private long nextRunId;

  /** Counts a local run from before it is written until it is deleted. */
  private long localBytes;

  private boolean manifestChanged;
  private boolean writingManifest;

  /** Opens the index in {@code storage}. A corrupt one opens empty, without a checkpoint. */
  public HistoryIndex(EventLoop loop, IndexStorage storage) {
    this.loop = loop;
    this.storage = storage;
    this.manifestFile = new AtomicFile(storage.local(), MANIFEST_NAME);
    Manifest manifest = new Manifest(Hash.generate(loop.getRandom()), List.of(), Bytes.EMPTY);
    try {
      Manifest stored = manifestFile.read().map(MANIFEST_CODEC::decode).orElse(manifest);
      for (SortedRun.Descriptor descriptor : stored.runs()) {
        runs.add(new SortedRun(storage.getDirectory(descriptor.isArchived()), descriptor));
      }
      manifest = stored;
    } catch (CorruptDataException e) {
      LOG.warn("Rebuilding the history index: {}", e.getMessage());
      close();
      invalidate(storage);
    }
    this.salt = manifest.salt();
    this.checkpoint = manifest.checkpoint();
    for (SortedRun.Descriptor descriptor : manifest.runs()) {
      localBytes += descriptor.countLocalBytes();
      nextRunId = Math.max(nextRunId, descriptor.id() + 1);
    }
    deleteUnusedFiles(manifest, false);
    deleteUnusedFiles(manifest, true);
  }

  private void deleteUnusedFiles(Manifest manifest, boolean isArchived) {
    Set<String> liveNames = new HashSet<>(List.of(MANIFEST_NAME));
    manifest.runs().stream()
        .filter(descriptor -> descriptor.isArchived() == isArchived)
        .forEach(descriptor -> liveNames.add(descriptor.getFileName()));
    Disk directory = storage.getDirectory(isArchived);
    directory.listFiles().stream()
        .filter(name -> !liveNames.contains(name))
        .forEach(directory::delete);
  }

  /** Makes the next start rebuild the index in {@code storage}. Blocks; any thread may call. */
  public static void invalidate(IndexStorage storage) {
    storage.local().delete(MANIFEST_NAME);
    storage.local().syncDirectory();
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
  public void startFlush(Bytes newCheckpoint, Consumer<Runnable> barrier) {
    MemoryTable table = activeTable;
    frozenTable = table;
    activeTable = new MemoryTable(table.size());
    barrier.accept(
        () ->
            startRun(
                allocateRun(0, table.size()),
                table::writeSorted,
                run -> {
                  runs.add(run);
                  frozenTable = null;
                  checkpoint = newCheckpoint;
                }));
  }

  /** Like {@link #startFlush}, but blocks. Only for a start, before any background work. */
  public void flushBlocking(Bytes newCheckpoint) {
    runs.add(
        RunWriter.writeRun(storage, allocateRun(0, activeTable.size()), activeTable::writeSorted));
    activeTable = new MemoryTable(activeTable.size());
    checkpoint = newCheckpoint;
    manifestFile.write(encodeManifest());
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
    if (inputs.size() < MERGE_WIDTH || mergingLevels.get(level)) {
      return;
    }
    mergingLevels.set(level);
    long recordCount = inputs.stream().mapToLong(run -> run.getDescriptor().recordCount()).sum();
    startRun(
        allocateRun(level + 1, recordCount),
        writer -> writer.mergeRuns(inputs),
        run -> {
          runs.add(runs.indexOf(inputs.getFirst()), run);
          runs.removeAll(inputs);
          obsoleteRuns.addAll(inputs);
          mergingLevels.clear(level);
        });
  }

  /**
   * Names a new run, and reserves its local space or assigns it to the archive. No run ever moves:
   * merges replace the local ones, so only those that are never merged must be archived.
   */
  private SortedRun.Descriptor allocateRun(int level, long recordCount) {
    long byteCount = SortedRun.computeBytes(recordCount);
    boolean isArchived =
        level == MAX_LEVEL
            || byteCount > storage.maxLocalBytes() / LOCAL_RUN_DIVISOR
            || byteCount > storage.maxLocalBytes() - localBytes;
    SortedRun.Descriptor descriptor =
        new SortedRun.Descriptor(nextRunId++, level, recordCount, isArchived);
    localBytes += descriptor.countLocalBytes();
    return descriptor;
  }

  private void startRun(
      SortedRun.Descriptor descriptor,
      Consumer<RunWriter> producer,
      Consumer<SortedRun> installer) {
    List<SortedRun> result = new ArrayList<>(1);
    loop.runBlocking(
        () -> {
          try {
            result.add(RunWriter.writeRun(storage, descriptor, producer));
          } catch (CorruptDataException e) {
            invalidate(storage);
            throw e;
          }
        },
        () -> {
          installer.accept(result.getFirst());
          manifestChanged = true;
          writeManifest();
          startMerges();
        });
  }

  private void writeManifest() {
    if (writingManifest || !manifestChanged) {
      return;
    }
    writingManifest = true;
    manifestChanged = false;
    byte[] manifest = encodeManifest();
    List<SortedRun> deletions = List.copyOf(obsoleteRuns);
    obsoleteRuns.clear();
    loop.runBlocking(
        () -> {
          manifestFile.write(manifest);
          for (SortedRun run : deletions) {
            SortedRun.Descriptor descriptor = run.getDescriptor();
            storage.getDirectory(descriptor.isArchived()).delete(descriptor.getFileName());
          }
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

  private byte[] encodeManifest() {
    return MANIFEST_CODEC.encode(
        new Manifest(salt, runs.stream().map(SortedRun::getDescriptor).toList(), checkpoint));
  }

  /** Closes the files. No background work may be in flight. */
  public void close() {
    runs.forEach(SortedRun::release);
    runs.clear();
  }
}
