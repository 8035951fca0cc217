package io.nereid.zone.leader;

import io.nereid.peer.api.Reply;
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
  private static final int MAX_TICK_COUNT = 10;

  /** Bounds the requests that wait here. Any further one is answered at once. */
  private static final int MAX_WAITING_COUNT = 65_536;

  private final BooleanSupplier canAcceptRetries;
  private List<Reply<?>> waiting = new ArrayList<>();
  private int tickCount;

  DelayedRejections(BooleanSupplier canAcceptRetries) {
    this.canAcceptRetries = canAcceptRetries;
  }

  /** Fails {@code reply} within {@value #MAX_TICK_COUNT} ticks. */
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

  void tick() {
    if (waiting.isEmpty() || (++tickCount < MAX_TICK_COUNT && !canAcceptRetries.getAsBoolean())) {
      return;
    }
    List<Reply<?>> due = waiting;
    waiting = new ArrayList<>();
    tickCount = 0;
    due.forEach(reply -> reply.fail(Admission.OVERLOADED));
  }
}
