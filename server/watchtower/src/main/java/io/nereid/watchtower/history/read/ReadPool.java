package io.nereid.watchtower.history.read;

import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.watchtower.archive.ArchiveUnavailableException;
import io.nereid.watchtower.archive.LruCache;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.history.read.BlockReader.CorruptBlockException;
import io.nereid.watchtower.index.IndexView;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs reads of the store on a few blocking threads, in batches. Each priority can always run one
 * batch, and the shared threads go to the highest. A read that cannot start within its timeout is
 * dropped, on arrival if that is foreseeable. Owned by the event loop.
 */
public final class ReadPool {
  private static final Logger LOG = LoggerFactory.getLogger(ReadPool.class);

  /** Learns of a block that must be copied from a peer. */
  public interface CorruptionListener {
    void onCorruptBlock(int zone, long height);
  }

  private final EventLoop loop;
  private final HistoryStore store;

  /** Blocks that were decoded as a whole: for disputes, or for lack of an outline. */
  private final LruCache<BlockReader.BlockKey, ProvenBlock> cache;

  private final SegmentCache segmentCache;
  private final CanonicalReferenceScans referenceScans;
  private final CorruptionListener corruptionListener;
  private final Map<ReadPriority, ReadLane<Read<?>>> lanes = new EnumMap<>(ReadPriority.class);
  private int runningCount;
  private long unoutlinedReadCount;

  public ReadPool(
      EventLoop loop, HistoryStore store, long cacheBytes, CorruptionListener corruptionListener) {
    this.loop = loop;
    this.store = store;
    this.cache = new LruCache<>(cacheBytes / 2);
    this.segmentCache = new SegmentCache(cacheBytes / 4);
    this.referenceScans = new CanonicalReferenceScans(loop);
    this.corruptionListener = corruptionListener;
    for (ReadPriority priority : ReadPriority.values()) {
      lanes.put(priority, new ReadLane<>());
    }
  }

  /** Runs a read of {@link ReadPriority#SETTLEMENT}. */
  public <T> void read(
      int zone, Function<BlockReader, @Nullable T> query, Consumer<@Nullable T> callback) {
    read(
        zone,
        null,
        ReadPriority.SETTLEMENT,
        WatchtowerLimits.SETTLEMENT_READ_TIMEOUT,
        query,
        callback);
  }

  /**
   * Passes the result of {@code query} to {@code callback}, or null if it could not run.
   *
   * @param channel the channel whose reader asks, if any
   */
  public <T> void read(
      int zone,
      @Nullable Address channel,
      ReadPriority priority,
      Duration timeout,
      Function<BlockReader, @Nullable T> query,
      Consumer<@Nullable T> callback) {
    ReadLane<Read<?>> lane = Objects.requireNonNull(lanes.get(priority));
    if (!lane.canStartWithin(channel, timeout, Math.max(1, lane.runningCount))) {
      lane.droppedCount++;
      loop.execute(() -> callback.accept(null));
      return;
    }
    lane.add(channel, new Read<>(zone, loop.nanoTime() + timeout.toNanos(), query, callback));
    startBatches();
  }

  /** Returns a reader for a caller that has its own thread. Thread-safe. */
  public BlockReader openReader(int zone, IndexView view) {
    return new BlockReader(zone, view, store, cache);
  }

  /** Starts the repair of a block that a reader of {@link #openReader} has found corrupt. */
  public void reportCorruption(CorruptBlockException failure) {
    corruptionListener.onCorruptBlock(failure.zone, failure.height);
  }

  SegmentCache getSegmentCache() {
    return segmentCache;
  }

  CanonicalReferenceScans getReferenceScans() {
    return referenceScans;
  }

  public void registerMetrics(Metrics metrics) {
    metrics.registerCounter(
        "nereid_watchtower_unoutlined_reads_total",
        "Reads of one entry that needed all of a local block, for lack of an intact outline.",
        () -> unoutlinedReadCount);
    lanes.forEach(
        (priority, lane) -> {
          String[] labels = {"priority", priority.name().toLowerCase(Locale.ROOT)};
          metrics.registerGauge(
              "nereid_watchtower_queued_reads",
              "Reads that wait for a thread.",
              lane::getQueuedCount,
              labels);
          metrics.registerCounter(
              "nereid_watchtower_dropped_reads_total",
              "Reads that could not start within their timeout.",
              () -> lane.droppedCount,
              labels);
        });
  }

  private void startBatches() {
    for (ReadLane<Read<?>> lane : lanes.values()) {
      while (lane.getQueuedCount() > 0
          && (lane.runningCount == 0 || runningCount < WatchtowerLimits.SHARED_READ_THREAD_COUNT)) {
        List<Read<?>> batch = takeBatch(lane);
        if (!batch.isEmpty()) {
          runBatch(lane, batch);
        }
      }
    }
  }

  private List<Read<?>> takeBatch(ReadLane<Read<?>> lane) {
    List<Read<?>> batch = new ArrayList<>();
    int batchSize = lane.getBatchSize(WatchtowerLimits.SHARED_READ_THREAD_COUNT);
    while (batch.size() < batchSize && lane.getQueuedCount() > 0) {
      Read<?> read = lane.removeNext();
      if (read.isExpired()) {
        lane.droppedCount++;
        loop.execute(read::complete);
      } else {
        batch.add(read);
      }
    }
    return batch;
  }

  private void runBatch(ReadLane<Read<?>> lane, List<Read<?>> batch) {
    IndexView view = store.getIndex().openView();
    long startNanos = loop.nanoTime();
    runningCount++;
    lane.runningCount++;
    loop.runBlocking(
        () -> batch.forEach(read -> read.run(view)),
        () -> {
          view.close();
          runningCount--;
          lane.runningCount--;
          lane.recordBatch(batch.size(), loop.nanoTime() - startNanos);
          startBatches();
          batch.forEach(Read::complete);
        });
  }

  private final class Read<T> {
    private final int zone;
    private final Function<BlockReader, @Nullable T> query;
    private final Consumer<@Nullable T> callback;
    private final long deadlineNanos;
    private @Nullable T result;
    private long corruptHeight;
    private int unoutlinedCount;

    Read(
        int zone,
        long deadlineNanos,
        Function<BlockReader, @Nullable T> query,
        Consumer<@Nullable T> callback) {
      this.zone = zone;
      this.deadlineNanos = deadlineNanos;
      this.query = query;
      this.callback = callback;
    }

    boolean isExpired() {
      return loop.nanoTime() - deadlineNanos > 0;
    }

    void run(IndexView view) {
      try {
        BlockReader reader = openReader(zone, view);
        result = query.apply(reader);
        unoutlinedCount = reader.getUnoutlinedReadCount();
      } catch (CorruptBlockException e) {
        corruptHeight = e.height;
      } catch (MalformedException | VerificationException e) {
        // Only a stolen key signs such a block. It must not stop the other zones' watchtower.
        LOG.error("A stored block of zone {} holds invalid evidence: {}", zone, e.getMessage());
      } catch (CorruptDataException e) {
        // The index run has marked itself as damaged, which starts its rebuild.
      } catch (CanonicalReferenceScans.UnfinishedScanException e) {
        // The caller repeats the read.
      } catch (ArchiveUnavailableException e) {
        // A health check reports it.
      } catch (UncheckedIOException e) {
        LOG.warn("A read of zone {} failed: {}", zone, e.getMessage());
      }
    }

    void complete() {
      unoutlinedReadCount += unoutlinedCount;
      if (corruptHeight > 0) {
        corruptionListener.onCorruptBlock(zone, corruptHeight);
      }
      callback.accept(result);
    }
  }
}
