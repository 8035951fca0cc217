package io.nereid.watchtower.store;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.watchtower.index.IndexView;
import io.nereid.watchtower.store.BlockReader.CorruptBlockException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs reads of the store on a few blocking threads, in batches. Owned by the event loop. */
final class ReadPool {
  private static final Logger LOG = LoggerFactory.getLogger(ReadPool.class);
  private static final int MAX_THREADS = 4;
  private static final int MAX_BATCH_READS = 16;
  private static final int MAX_QUEUED_READS = 32_768;

  /** A read that has waited this long is dropped, since its caller has tried elsewhere. */
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(3);

  /** Learns of a block that must be copied from a peer. */
  interface CorruptionListener {
    void onCorruptBlock(int zone, long height);
  }

  private final EventLoop loop;
  private final BlockStore store;
  private final BlockCache cache;
  private final CorruptionListener corruptionListener;
  private final Deque<Read<?>> queue = new ArrayDeque<>();
  private int runningCount;

  ReadPool(
      EventLoop loop, BlockStore store, long cacheBytes, CorruptionListener corruptionListener) {
    this.loop = loop;
    this.store = store;
    this.cache = new BlockCache(cacheBytes);
    this.corruptionListener = corruptionListener;
  }

  /** Passes the result of {@code query} to {@code callback}, or null if it could not run. */
  <T> void read(
      int zone, Function<BlockReader, @Nullable T> query, Consumer<@Nullable T> callback) {
    if (queue.size() >= MAX_QUEUED_READS) {
      loop.execute(() -> callback.accept(null));
      return;
    }
    queue.add(new Read<>(zone, query, callback));
    startBatches();
  }

  int getQueueLength() {
    return queue.size();
  }

  private void startBatches() {
    while (runningCount < MAX_THREADS && !queue.isEmpty()) {
      List<Read<?>> batch = new ArrayList<>();
      for (int i = Math.min(MAX_BATCH_READS, Math.ceilDiv(queue.size(), MAX_THREADS)); i > 0; i--) {
        batch.add(queue.removeFirst());
      }
      IndexView view = store.getIndex().openView();
      long nowNanos = loop.nanoTime();
      runningCount++;
      loop.runBlocking(
          () -> batch.forEach(read -> read.run(view, nowNanos)),
          () -> {
            view.close();
            runningCount--;
            startBatches();
            batch.forEach(Read::complete);
          });
    }
  }

  private final class Read<T> {
    private final int zone;
    private final Function<BlockReader, @Nullable T> query;
    private final Consumer<@Nullable T> callback;
    private final long queuedNanos = loop.nanoTime();
    private @Nullable T result;
    private long corruptHeight;

    Read(int zone, Function<BlockReader, @Nullable T> query, Consumer<@Nullable T> callback) {
      this.zone = zone;
      this.query = query;
      this.callback = callback;
    }

    void run(IndexView view, long nowNanos) {
      if (nowNanos - queuedNanos > QUEUE_TIMEOUT.toNanos()) {
        return;
      }
      try {
        result = query.apply(new BlockReader(zone, view, store.getKeys(), store.getLog(), cache));
      } catch (CorruptBlockException e) {
        corruptHeight = e.height;
      } catch (MalformedException | VerificationException e) {
        // Only a stolen key signs such a block. It must not stop the other zones' watchtower.
        LOG.error("A stored block of zone {} holds invalid evidence: {}", zone, e.getMessage());
      } catch (CorruptDataException e) {
        store.invalidateIndex();
        throw e;
      }
    }

    void complete() {
      if (corruptHeight > 0) {
        corruptionListener.onCorruptBlock(zone, corruptHeight);
      }
      callback.accept(result);
    }
  }
}
