package io.nereid.runtime.netty;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Bounds the bytes that one server has written and its sockets have not taken. It counts at each
 * write, since one task can answer every connection. Owned by the event loop.
 */
final class UnsentResponses {
  private static final long MIN_STALL_NANOS = Duration.ofMillis(500).toNanos();

  private record Backlog(long byteCount, long progressTime) {}

  private final long maxBytes;

  /** No write counts for more, so that a response above {@link #maxBytes} can be sent at all. */
  private final long maxWriteBytes;

  private final LongSupplier clock;
  private final Consumer<HttpServerConnection> closer;

  /** The connection that has stalled longest is first. */
  private final SequencedMap<HttpServerConnection, Backlog> backlogs = new LinkedHashMap<>();

  private long totalBytes;

  /** {@code closer} must call {@link #remove}. */
  UnsentResponses(long maxBytes, LongSupplier clock, Consumer<HttpServerConnection> closer) {
    this.maxBytes = maxBytes;
    this.maxWriteBytes = maxBytes / 4;
    this.clock = clock;
    this.closer = closer;
  }

  /** Returns whether a response of any size fits, after closing stalled connections if needed. */
  boolean tryMakeRoom() {
    while (totalBytes > maxBytes - maxWriteBytes) {
      if (clock.getAsLong() - backlogs.firstEntry().getValue().progressTime < MIN_STALL_NANOS) {
        return false;
      }
      closer.accept(backlogs.firstEntry().getKey());
    }
    return true;
  }

  /** Counts a write, and returns the task to run when it has completed or failed. */
  Runnable addWrite(HttpServerConnection connection, int size) {
    long byteCount = Math.min(size, maxWriteBytes);
    totalBytes += byteCount;
    backlogs.merge(
        connection,
        new Backlog(byteCount, clock.getAsLong()),
        (prior, _) -> new Backlog(prior.byteCount + byteCount, prior.progressTime));
    while (totalBytes > maxBytes) {
      closer.accept(backlogs.firstEntry().getKey());
    }
    return () -> completeWrite(connection, byteCount);
  }

  void remove(HttpServerConnection connection) {
    Backlog backlog = backlogs.remove(connection);
    totalBytes -= backlog == null ? 0 : backlog.byteCount;
  }

  private void completeWrite(HttpServerConnection connection, long byteCount) {
    Backlog backlog = backlogs.remove(connection);
    if (backlog != null) {
      totalBytes -= byteCount;
      if (backlog.byteCount > byteCount) {
        backlogs.put(connection, new Backlog(backlog.byteCount - byteCount, clock.getAsLong()));
      }
    }
  }
}
