package io.nereid.watchtower.history.trim;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.block.ZoneHead;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.history.log.IndexBoundary;
import io.nereid.watchtower.history.read.BlockReader;
import io.nereid.watchtower.history.read.RetentionPolicy;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.index.IndexArchiver;
import io.nereid.watchtower.index.IndexKey;
import io.nereid.watchtower.index.IndexView;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the oldest segment of the block log once its blocks are in the archive, and what must
 * stay local is synced at the log's end. Owned by the event loop.
 */
public final class LogTrimmer {
  private static final Logger LOG = LoggerFactory.getLogger(LogTrimmer.class);

  private final StoreContext context;
  private final EventLoop loop;
  private final HistoryStore store;
  private final int localSegments;
  private final Supplier<@Nullable Map<Integer, Long>> retainedHeights;
  private final Runnable onDamagedSegmentDeleted;

  /** The tasks whose last step failed, with the reason. */
  private final Map<TrimTask, String> failures = new LinkedHashMap<>();

  /** No trim starts before the log has reached this position. */
  private long resumePosition;

  /**
   * {@code retainedHeights} supplies the first height of each zone that must stay local, or null
   * while that is unknown.
   */
  public LogTrimmer(
      StoreContext context,
      int localSegments,
      Supplier<@Nullable Map<Integer, Long>> retainedHeights,
      Runnable onDamagedSegmentDeleted) {
    this.context = context;
    this.loop = context.environment().loop();
    this.store = context.store();
    this.localSegments = localSegments;
    this.retainedHeights = retainedHeights;
    this.onDamagedSegmentDeleted = onDamagedSegmentDeleted;
  }

  public void start() {
    Metrics metrics = context.environment().metrics();
    metrics.registerGauge(
        "nereid_watchtower_trimmed_log_bytes",
        "The part of the block log that was archived and deleted.",
        () -> store.getTrimPoint().position());
    metrics.registerCounter(
        "nereid_watchtower_archived_block_bytes_total",
        "Bytes of blocks that this process wrote to the archive.",
        store.getArchive()::getWrittenBytes);
    IndexArchiver indexArchiver =
        new IndexArchiver(
            loop,
            store.getIndex(),
            boundary ->
                IndexBoundary.decode(boundary).position() <= store.getTrimPoint().position(),
            this::findUnconfirmedLinkStarts);
    metrics.registerHealthCheck(
        HealthCheck.ARCHIVE_FAILING,
        () ->
            Stream.of(
                    store.getObjects().describeReadFailure(),
                    failures.values().stream().findFirst().orElse(null),
                    indexArchiver.describeFailure())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null));
    loop.schedule(WatchtowerLimits.TRIM_CHECK_PERIOD, this::startTrimIfDue);
    probeArchive();
  }

  private Map<IndexKey, Long> findUnconfirmedLinkStarts(IndexView view) {
    Map<IndexKey, Long> starts = new HashMap<>();
    for (int zone : context.topology().listAssignedZones(context.getNetwork().getLocalNode())) {
      if (!view.lacksZone(zone)) {
        starts.putAll(
            new RetentionPolicy(context.reads().openReader(zone, view), context, 0)
                .findUnconfirmedLinkStarts());
      }
    }
    return starts;
  }

  private void probeArchive() {
    Runnable repeat = () -> loop.schedule(WatchtowerLimits.TRIM_CHECK_PERIOD, this::probeArchive);
    if (store.getObjects().describeReadFailure() == null) {
      repeat.run();
    } else {
      loop.runBlocking(store.getObjects()::probeStore, repeat);
    }
  }

  private void startTrimIfDue() {
    List<Long> laterSegments =
        store.getLog().listSegmentStarts().stream()
            .filter(start -> start > store.getTrimPoint().position())
            .toList();
    Map<Integer, Long> heights = retainedHeights.get();
    if (heights != null
        && laterSegments.size() >= localSegments
        && store.getLog().getEndPosition() >= resumePosition) {
      long endPosition = laterSegments.getFirst();
      if (endPosition
          <= IndexBoundary.decode(store.getIndex().getDurableBoundary()).unindexedPosition()) {
        int threadCount =
            Math.min(
                WatchtowerLimits.MAX_TRIM_THREAD_COUNT,
                WatchtowerLimits.MIN_TRIM_THREAD_COUNT + laterSegments.size() - localSegments);
        new Trim(endPosition, heights, threadCount).startTasks();
        return;
      }
      store.getAcceptor().moveUnreleasedBlocks(endPosition);
    }
    loop.schedule(WatchtowerLimits.TRIM_CHECK_PERIOD, this::startTrimIfDue);
  }

  /** The removal of the log below {@code endPosition}. */
  private final class Trim {
    private final long endPosition;
    private final Map<Integer, Long> firstRetainedHeights;
    private final List<ZoneTrimTask> zoneTasks;
    private final NoteTrimTask noteTask;
    private final Deque<TrimTask> queue;
    private final int threadCount;
    private int runningCount;
    private long retainedBytes;

    Trim(long endPosition, Map<Integer, Long> firstRetainedHeights, int threadCount) {
      this.endPosition = endPosition;
      this.threadCount = threadCount;
      this.firstRetainedHeights = firstRetainedHeights;

      this.zoneTasks =
          store.listZones().stream()
              .map(
                  zone ->
                      new ZoneTrimTask(
                          store, zone, firstRetainedHeights.containsKey(zone), endPosition))
              .toList();
      this.noteTask = new NoteTrimTask(store, endPosition);
      this.queue = new ArrayDeque<>(zoneTasks);
      // First, since its sequential scan brings the segment into the page cache.
      queue.addFirst(noteTask);
    }

    void startTasks() {
      for (; runningCount < threadCount && !queue.isEmpty(); runningCount++) {
        startStep(queue.removeFirst());
      }
      if (runningCount == 0) {
        deleteSegment();
      }
    }

    private void startStep(TrimTask task) {
      IndexView view = store.getIndex().openView();
      List<LogNote> notes = new ArrayList<>();
      List<RuntimeException> errors = new ArrayList<>(1);
      loop.runBlocking(
          () -> {
            try {
              notes.addAll(runStep(task, view));
            } catch (UncheckedIOException
                | BlockReader.CorruptBlockException
                | MalformedException
                | VerificationException e) {
              errors.add(e);
            }
          },
          () -> {
            view.close();
            if (errors.isEmpty()) {
              failures.remove(task);
              appendNotes(task, notes.iterator());
            } else {
              retryStep(task, errors.getFirst());
            }
          });
    }

    private List<LogNote> runStep(TrimTask task, IndexView view) {
      IntFunction<BlockReader> readers = zone -> context.reads().openReader(zone, view);
      Map<Integer, RetentionPolicy> policies = new HashMap<>();
      return task.runStep(
          readers,
          zone ->
              policies.computeIfAbsent(
                  zone,
                  _ ->
                      new RetentionPolicy(
                          readers.apply(zone),
                          context,
                          firstRetainedHeights.getOrDefault(zone, Long.MAX_VALUE),
                          endPosition)));
    }

    private void retryStep(TrimTask task, RuntimeException failure) {
      if (failure instanceof BlockReader.CorruptBlockException corrupt) {
        context.reads().reportCorruption(corrupt);
      }
      String reason = String.valueOf(failure.getMessage());
      if (failures.put(task, reason) == null) {
        LOG.warn("Cannot archive the log below position {} yet: {}", endPosition, reason);
      }
      loop.schedule(WatchtowerLimits.TRIM_CHECK_PERIOD, () -> startStep(task));
    }

    private void appendNotes(TrimTask task, Iterator<LogNote> notes) {

      if (notes.hasNext()) {
        long byteCount = 0;
        while (notes.hasNext() && byteCount < WatchtowerLimits.MAX_NOTE_BYTES_PER_SYNC) {
          byteCount += store.appendNote(notes.next());
        }
        retainedBytes += byteCount;
        store.flushLog(() -> appendNotes(task, notes));
      } else if (task.isComplete()) {
        runningCount--;
        startTasks();
      } else {
        startStep(task);
      }
    }

    private void deleteSegment() {
      // If the retained data exceeds the local segments, it must not circulate without new blocks.
      if (2 * retainedBytes > endPosition - store.getTrimPoint().position()) {
        resumePosition = store.getLog().getEndPosition() + retainedBytes / 2;
      }
      List<ZoneHead> heads =
          zoneTasks.stream().flatMap(task -> Stream.ofNullable(task.getHead())).toList();
      store.trimLog(
          endPosition,
          heads,
          () -> {
            if (noteTask.hasFoundDamage()) {
              onDamagedSegmentDeleted.run();
            }
            startTrimIfDue();
          });
    }
  }
}
