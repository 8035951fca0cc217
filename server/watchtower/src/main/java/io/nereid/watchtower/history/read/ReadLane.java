package io.nereid.watchtower.history.read;

import io.nereid.protocol.core.Address;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one priority, with an estimate of their cost. Channels take turns, so one owner's
 * flood delays another's read by one read. Owned by the event loop.
 */
final class ReadLane<R> {
  private static final int MAX_BATCH_READS = 16;

  /** A read is answered only when its batch ends, and no other lane has that thread until then. */
  private static final long TARGET_BATCH_NANOS = Duration.ofMillis(5).toNanos();

  /** By channel, in the order of their turns. Reads of no channel share one queue. */
  private final SequencedMap<Optional<Address>, Deque<R>> queues = new LinkedHashMap<>();

  private int queuedCount;
  int runningCount;
  long droppedCount;
  private long meanReadNanos = TARGET_BATCH_NANOS;

  /**
   * Returns whether a new read is likely to start within {@code timeout} on {@code threadCount}.
   */
  boolean canStartWithin(@Nullable Address channel, Duration timeout, int threadCount) {
    Deque<R> own = queues.get(Optional.ofNullable(channel));
    long turnCount = own == null ? 1 : own.size() + 1;
    long precedingCount = Math.min(queuedCount, turnCount * queues.size());
    return queuedCount < WatchtowerLimits.MAX_QUEUED_READS
        && precedingCount / threadCount * meanReadNanos <= timeout.toNanos();
  }

  void add(@Nullable Address channel, R read) {
    queues.computeIfAbsent(Optional.ofNullable(channel), _ -> new ArrayDeque<>(2)).add(read);
    queuedCount++;
  }

  R removeNext() {
    Map.Entry<Optional<Address>, Deque<R>> first = queues.pollFirstEntry();
    R read = first.getValue().remove();
    if (!first.getValue().isEmpty()) {
      queues.put(first.getKey(), first.getValue());
    }
    queuedCount--;
    return read;
  }

  int getQueuedCount() {
    return queuedCount;
  }

  int getBatchSize(int threadCount) {
    long maxSize =
        Math.min(TARGET_BATCH_NANOS / meanReadNanos, Math.ceilDiv(queuedCount, threadCount));
    return Math.clamp(maxSize, 1, MAX_BATCH_READS);
  }

  void recordBatch(int readCount, long elapsedNanos) {
    meanReadNanos = Math.max(1, meanReadNanos + (elapsedNanos / readCount - meanReadNanos) / 8);
  }
}
