package io.nereid.peer.gateway;

import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Gives the gateways' reads a time budget for each turn of the event loop, as the HTTP server does
 * for its input. One packet holds hundreds of them, and they would otherwise all run before any
 * timer. Owned by the event loop.
 */
final class ReadQueue {
  private static final long MIN_BUDGET_NANOS = Duration.ofMillis(4).toNanos();
  private static final long MAX_BUDGET_NANOS = Duration.ofMillis(64).toNanos();

  /** Below a gateway's timeouts. The gateways' limits on open requests bound the length. */
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final ApiError OVERLOADED =
      ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many reads are waiting", 500);

  private record Read(Runnable task, Reply<?> reply, long arrivalTime) {}

  private final EventLoop loop;

  private final Deque<Read> waiting = new ArrayDeque<>();
  private long spentNanos;
  private boolean isTurnScheduled;

  ReadQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code task}, or fails {@code reply} if it has waited too long. */
  void add(Runnable task, Reply<?> reply) {
    waiting.add(new Read(task, reply, loop.nanoTime()));
    runReads(MIN_BUDGET_NANOS);
  }

  private void runReads(long budgetNanos) {
    while (spentNanos < budgetNanos && !waiting.isEmpty()) {
      Read read = waiting.remove();
      long startTime = loop.nanoTime();
      if (startTime - read.arrivalTime > MAX_WAIT_NANOS) {
        read.reply.fail(OVERLOADED);
      } else {
        read.task.run();
      }
      spentNanos += loop.nanoTime() - startTime;
    }
    if (spentNanos > 0 && !isTurnScheduled) {
      isTurnScheduled = true;
      long endTime = loop.nanoTime();
      loop.execute(() -> startTurn(loop.nanoTime() - endTime));
    }
  }

  /** Reads get as much time as other work took, so a busy node does not starve them. */
  private void startTurn(long otherNanos) {
    isTurnScheduled = false;
    spentNanos = 0;
    runReads(Math.clamp(otherNanos, MIN_BUDGET_NANOS, MAX_BUDGET_NANOS));
  }
}
