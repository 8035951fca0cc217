package io.nereid.runtime.netty;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs the key exchanges and signatures of one server's TLS handshakes, behind the input and output
 * of its established connections. A burst goes to the workers, so the loop spends at most about 0.3
 * ms on them between two polls. A connection has at most one task here. Owned by the event loop.
 */
final class HandshakeQueue implements ServerTlsContext.Offloader {

  private final NettyEventLoop loop;
  private final int maxBatchCount;
  private final Deque<Supplier<Runnable>> waiting = new ArrayDeque<>();
  private int batchCount;
  private boolean isRunScheduled;
  private volatile boolean isBacklogged;

  /** It takes half of the workers, which leaves the others to another listener or to payments. */
  HandshakeQueue(NettyEventLoop loop) {
    this.loop = loop;
    this.maxBatchCount = Math.ceilDiv(loop.getWorkerCount(), 2);
  }

  /** Thread-safe. */
  boolean isBacklogged() {
    return isBacklogged;
  }

  @Override
  public void offload(Supplier<Runnable> work) {
    waiting.add(work);
    if (!isRunScheduled) {
      isRunScheduled = true;
      loop.executeAfterIteration(this::runWaiting);
    }
  }

  private void runWaiting() {
    isRunScheduled = false;
    if (waiting.size() > EdgeLimits.MAX_INLINE_HANDSHAKES) {
      startBatches();
      return;
    }
    for (int count = waiting.size(); count > 0; count--) {
      waiting.remove().get().run();
    }
  }

  private void startBatches() {
    // Another worker starts only for a full batch, since one that is awake has warm caches.
    while (batchCount < maxBatchCount
        && waiting.size() >= (batchCount == 0 ? 1 : EdgeLimits.MAX_HANDSHAKE_BATCH_SIZE)) {
      List<Supplier<Runnable>> batch = new ArrayList<>();
      while (batch.size() < EdgeLimits.MAX_HANDSHAKE_BATCH_SIZE && !waiting.isEmpty()) {
        batch.add(waiting.remove());
      }
      batchCount++;
      loop.compute(() -> runBatch(batch), this::completeBatch);
    }
    isBacklogged = waiting.size() > EdgeLimits.MAX_WAITING_HANDSHAKES_PER_WORKER * maxBatchCount;
  }

  private static List<Runnable> runBatch(List<Supplier<Runnable>> batch) {
    List<Runnable> completions = new ArrayList<>(batch.size());
    batch.forEach(work -> completions.add(work.get()));
    return completions;
  }

  private void completeBatch(List<Runnable> completions) {
    batchCount--;
    startBatches();
    loop.executeAfterIteration(() -> completions.forEach(Runnable::run));
  }
}
