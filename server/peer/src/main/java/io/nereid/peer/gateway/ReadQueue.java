package io.nereid.peer.gateway;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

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

  private record Read(HttpExchange exchange, long arrivalTime) {}

  private final EventLoop loop;
  private final Consumer<HttpExchange> handler;
  private final Deque<Read> waiting = new ArrayDeque<>();
  private long spentNanos;
  private boolean isTurnScheduled;

  ReadQueue(EventLoop loop, Consumer<HttpExchange> handler) {
    this.loop = loop;
    this.handler = handler;
  }

  void add(HttpExchange exchange) {
    waiting.add(new Read(exchange, loop.nanoTime()));
    runReads(MIN_BUDGET_NANOS);
  }

  private void runReads(long budgetNanos) {
    while (spentNanos < budgetNanos && !waiting.isEmpty()) {
      Read read = waiting.remove();
      long startTime = loop.nanoTime();
      if (startTime - read.arrivalTime > MAX_WAIT_NANOS) {
        Responses.sendError(read.exchange, OVERLOADED);
      } else {
        handler.accept(read.exchange);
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
