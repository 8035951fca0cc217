package io.nereid.testkit.load;

import io.nereid.client.rpc.Futures;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Runs asynchronous work on consecutive ranges, a bounded number at a time. */
final class ChunkedJob {
  /** Starts the work for the indexes {@code from} up to {@code to}. */
  interface Work {
    CompletableFuture<Void> start(int from, int to);
  }

  private static final int CHUNK_SIZE = BatchFormat.MAX_ITEMS;

  private final EventLoop loop;
  private final int size;
  private final Work work;
  private final IntConsumer progressListener;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private int startedCount;
  private int completedCount;

  private ChunkedJob(EventLoop loop, int size, Work work, IntConsumer progressListener) {
    this.loop = loop;
    this.size = size;
    this.work = work;
    this.progressListener = progressListener;
  }

  /** Covers the indexes below {@code size}, and stops at the first failure. */
  static CompletableFuture<Void> run(
      EventLoop loop, int size, Work work, IntConsumer progressListener) {
    ChunkedJob job = new ChunkedJob(loop, size, work, progressListener);
    job.completeChunk(0);
    for (int i = 0; i < loop.getWorkerCount(); i++) {
      job.startChunk();
    }
    return job.result;
  }

  private void startChunk() {
    if (startedCount < size && !result.isDone()) {
      int from = startedCount;
      int to = Math.min(size, from + CHUNK_SIZE);
      startedCount = to;
      Futures.observe(
          loop, work.start(from, to), _ -> completeChunk(to - from), result::completeExceptionally);
    }
  }

  private void completeChunk(int count) {
    completedCount += count;
    progressListener.accept(completedCount);
    if (completedCount == size) {
      result.complete(null);
    }
    startChunk();
  }
}
