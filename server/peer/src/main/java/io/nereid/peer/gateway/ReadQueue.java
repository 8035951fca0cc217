package io.nereid.peer.gateway;

import io.nereid.peer.api.Operation;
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

  /** History waits behind the other reads, which payments need, and is refused sooner. */
  private static final long MAX_HISTORY_WAIT_NANOS = Duration.ofMillis(250).toNanos();

  private static final ApiError OVERLOADED =
      ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many reads are waiting", 500);

  private record Read(Runnable task, Reply<?> reply, long deadline) {}

  private final EventLoop loop;

  private final Deque<Read> waiting = new ArrayDeque<>();
  private final Deque<Read> waitingHistory = new ArrayDeque<>();
  private long spentNanos;
  private boolean isTurnScheduled;

  ReadQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code task}, or fails {@code reply} if it has waited too long. */
  void add(Operation.Priority priority, Runnable task, Reply<?> reply) {
    if (priority == Operation.Priority.HISTORY) {
      waitingHistory.add(new Read(task, reply, loop.nanoTime() + MAX_HISTORY_WAIT_NANOS));
    } else {
      waiting.add(new Read(task, reply, loop.nanoTime() + MAX_WAIT_NANOS));
    }
    runReads(MIN_BUDGET_NANOS);
  }

  private void runReads(long budgetNanos) {
    while (spentNanos < budgetNanos && !(waiting.isEmpty() && waitingHistory.isEmpty())) {
      long startTime = loop.nanoTime();
      boolean takesHistory =
          waiting.isEmpty()
              || (!waitingHistory.isEmpty() && startTime - waitingHistory.element().deadline > 0);
      Read read = (takesHistory ? waitingHistory : waiting).remove();
      if (startTime - read.deadline > 0) {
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
