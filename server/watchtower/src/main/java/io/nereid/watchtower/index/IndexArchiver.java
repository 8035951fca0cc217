package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.watchtower.archive.ArchiveUnavailableException;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the oldest runs of an index to the archive, merges them there, and keeps their summary
 * current. It runs one job at a time, and repeats a failed one. Owned by the event loop.
 */
public final class IndexArchiver {
  /** Archived runs of this level are not merged, which bounds the duration of a job. */
  static final int MAX_LEVEL = 2;

  private static final Logger LOG = LoggerFactory.getLogger(IndexArchiver.class);

  private final EventLoop loop;
  private final HistoryIndex index;
  private final IndexStorage storage;
  private final Predicate<Bytes> isArchivable;
  private final Function<IndexView, Map<IndexKey, Long>> suffixStartFinder;
  private boolean hasUnusedObjects;
  private long rebuiltCount;
  private @Nullable String failure;

  /**
   * @param isArchivable whether the run with a given boundary may lose its records of {@link
   *     IndexKey.Retention#NONE}
   * @param suffixStartFinder returns the keys of which more than the last entry stays local, each
   *     with the lowest sequence that lookups need. It may block.
   */
  public IndexArchiver(
      EventLoop loop,
      HistoryIndex index,
      Predicate<Bytes> isArchivable,
      Function<IndexView, Map<IndexKey, Long>> suffixStartFinder) {
    this.loop = loop;
    this.index = index;
    this.storage = index.getStorage();
    this.isArchivable = isArchivable;
    this.suffixStartFinder = suffixStartFinder;
    this.hasUnusedObjects = !index.listRuns(true).isEmpty();
    loop.schedule(WatchtowerLimits.INDEX_ARCHIVE_CHECK_PERIOD, this::startNextJob);
  }

  /** Returns why the last job could not use the archive, or null. */
  public @Nullable String describeFailure() {
    return failure;
  }

  private void startNextJob() {
    if (!tryStartSummary() && !tryStartMove() && !tryStartMerge()) {
      if (hasUnusedObjects || rebuiltCount != index.getRebuiltCount()) {
        deleteUnusedObjects();
      } else {
        failure = null;
        loop.schedule(WatchtowerLimits.INDEX_ARCHIVE_CHECK_PERIOD, this::startNextJob);
      }
    }
  }

  private boolean tryStartSummary() {
    List<Run> inputs = index.listRuns(true);
    if (inputs.isEmpty() || index.findSummary() != null || !index.tryLockRuns(inputs)) {
      return false;
    }
    Run.Descriptor descriptor = index.describeSummary(index.getArchivedBoundary());
    runJob(
        inputs,
        view -> writeSummary(descriptor, inputs, suffixStartFinder.apply(view)),
        index::replaceSummary);
    return true;
  }

  private boolean tryStartMove() {
    List<Run> localRuns = index.listRuns(false);
    Run summary = index.findSummary();
    if (localRuns.isEmpty()
        || index.countBytes(false) <= storage.maxLocalBytes()
        || (summary == null && !index.listRuns(true).isEmpty())) {
      return false;
    }
    List<Run> moved = List.of(localRuns.getFirst());
    Bytes boundary = moved.getFirst().getDescriptor().boundary();
    if (!isArchivable.test(boundary) || !index.tryLockRuns(moved)) {
      return false;
    }
    List<Run> summarized = Stream.concat(Stream.ofNullable(summary), moved.stream()).toList();
    Run.Descriptor copyDescriptor = index.describeRun(0, true, boundary).withInputs(moved);
    Run.Descriptor summaryDescriptor = index.describeSummary(boundary);
    runJob(
        moved,
        view ->
            List.of(
                storage.writeRun(copyDescriptor, sink -> sink.mergeRuns(moved)),
                writeSummary(summaryDescriptor, summarized, suffixStartFinder.apply(view))),
        outputs -> {
          index.replaceRuns(moved, outputs.getFirst());
          index.replaceSummary(outputs.getLast());
        });
    return true;
  }

  private boolean tryStartMerge() {
    for (List<Run> inputs : index.listMergeCandidates(true)) {
      if (inputs.getFirst().getDescriptor().level() < MAX_LEVEL && index.tryLockRuns(inputs)) {
        Run.Descriptor descriptor = index.describeMerge(inputs);
        runJob(
            inputs,
            _ -> storage.writeRun(descriptor, sink -> sink.mergeRuns(inputs)),
            output -> index.replaceRuns(inputs, output));
        return true;
      }
    }
    return false;
  }

  private Run writeSummary(
      Run.Descriptor descriptor, List<Run> inputs, Map<IndexKey, Long> suffixStarts) {
    return storage.writeRun(
        descriptor, sink -> SummaryFilter.summarizeRuns(inputs, suffixStarts, sink));
  }

  private <T> void runJob(
      List<Run> lockedRuns, Function<IndexView, T> work, Consumer<T> installer) {
    IndexView view = index.openView();
    hasUnusedObjects = true;
    runBlocking(
        () -> work.apply(view),
        result -> {
          view.close();
          index.unlockRuns(lockedRuns);
          if (result == null) {
            loop.schedule(WatchtowerLimits.INDEX_ARCHIVE_CHECK_PERIOD, this::deleteUnusedObjects);
          } else {
            failure = null;
            installer.accept(result);
            index.commitRuns();
            startNextJob();
          }
        });
  }

  /** Deletes what merges, rebuilds, failed jobs and earlier processes have left. */
  private void deleteUnusedObjects() {
    runBlocking(
        () -> storage.archive().listNames(storage.archiveDirectory()),
        names -> {
          // After the listing, so that a rebuild that has written a listed object is not missed.
          Set<String> usedIds = index.listUsedArchivedIds();
          if (names == null || usedIds == null) {
            loop.schedule(WatchtowerLimits.INDEX_ARCHIVE_CHECK_PERIOD, this::startNextJob);
            return;
          }
          rebuiltCount = index.getRebuiltCount();
          boolean isLastPass = usedIds.size() == index.listRuns(true).size();
          List<String> unused =
              names.stream().filter(name -> !usedIds.contains(name.split("-", 2)[0])).toList();
          runBlocking(
              () -> {
                unused.forEach(
                    name ->
                        storage.archive().deleteObject(storage.archiveDirectory() + "/" + name));
                return unused;
              },
              deleted -> {
                hasUnusedObjects = deleted == null || !isLastPass;
                loop.schedule(WatchtowerLimits.INDEX_ARCHIVE_CHECK_PERIOD, this::startNextJob);
              });
        });
  }

  /** {@code callback} receives null if an input is damaged or the archive is unavailable. */
  private <T> void runBlocking(Supplier<T> work, Consumer<@Nullable T> callback) {
    AtomicReference<@Nullable T> result = new AtomicReference<>();
    AtomicReference<@Nullable String> error = new AtomicReference<>();
    loop.runBlocking(
        () -> {
          try {
            result.set(work.get());
          } catch (CorruptDataException | ArchiveUnavailableException e) {
            error.set(e.getMessage());
          }
        },
        () -> {
          if (error.get() != null) {
            if (failure == null) {
              LOG.warn("Cannot archive the index yet: {}", error.get());
            }
            failure = error.get();
          }
          callback.accept(result.get());
        });
  }
}
