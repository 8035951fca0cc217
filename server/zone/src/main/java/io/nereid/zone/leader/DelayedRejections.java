package io.nereid.zone.leader;

import io.nereid.peer.api.Reply;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Withholds {@code overloaded} until the zone can accept more, so that a client that ignores the
 * retry hint cannot spend the zone's time on its retries. All waiting requests fail together and in
 * order, because only the oldest of a client's pipelined transfers can be admitted. Owned by the
 * event loop.
 */
final class DelayedRejections {
  private static final Duration PERIOD = Duration.ofMillis(125);
  private static final int MAX_PERIOD_COUNT = 8;

  /** Bounds the requests that wait here. Any further one is answered at once. */
  private static final int MAX_WAITING_COUNT = 65_536;

  private final BooleanSupplier canAcceptRetries;
  private List<Reply<?>> waiting = new ArrayList<>();
  private int periodCount;

  DelayedRejections(EventLoop loop, BooleanSupplier canAcceptRetries) {
    this.canAcceptRetries = canAcceptRetries;
    loop.scheduleRepeating(PERIOD, this::rejectIfDue);
  }

  /** Fails {@code reply} within one second. */
  void reject(Reply<?> reply) {
    if (waiting.size() >= MAX_WAITING_COUNT) {
      reply.fail(Admission.OVERLOADED);
    } else {
      waiting.add(reply);
    }
  }

  int size() {
    return waiting.size();
  }

  private void rejectIfDue() {
    if (waiting.isEmpty()
        || (++periodCount < MAX_PERIOD_COUNT && !canAcceptRetries.getAsBoolean())) {
      return;
    }
    List<Reply<?>> due = waiting;
    waiting = new ArrayList<>();
    periodCount = 0;
    due.forEach(reply -> reply.fail(Admission.OVERLOADED));
  }
}
