package io.nereid.watchtower.store.read;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** The reads of one priority, with an estimate of their cost. Owned by the event loop. */
final class ReadLane<R> {
  private static final int MAX_QUEUED_READS = 16_384;
  private static final int MAX_BATCH_READS = 16;

  /** A read is answered only when its batch ends, and no other lane has that thread until then. */
  private static final long TARGET_BATCH_NANOS = Duration.ofMillis(5).toNanos();

  final Deque<R> queue = new ArrayDeque<>();
  int runningCount;
  long droppedCount;
  private long meanReadNanos = TARGET_BATCH_NANOS;

  /**
   * Returns whether a new read is likely to start within {@code timeout} on {@code threadCount}.
   */
  boolean canStartWithin(Duration timeout, int threadCount) {
    return queue.size() < MAX_QUEUED_READS
        && queue.size() / threadCount * meanReadNanos <= timeout.toNanos();
  }

  int getBatchSize(int threadCount) {
    long maxSize =
        Math.min(TARGET_BATCH_NANOS / meanReadNanos, Math.ceilDiv(queue.size(), threadCount));
    return Math.clamp(maxSize, 1, MAX_BATCH_READS);
  }

  void recordBatch(int readCount, long elapsedNanos) {
    meanReadNanos = Math.max(1, meanReadNanos + (elapsedNanos / readCount - meanReadNanos) / 8);
  }
}
