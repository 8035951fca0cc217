package io.nereid.zone.leader;

import io.nereid.peer.api.Reply;
import io.nereid.zone.ZoneLimits;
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
  private final BooleanSupplier canAcceptRetries;
  private List<Reply<?>> waiting = new ArrayList<>();
  private int tickCount;

  DelayedRejections(BooleanSupplier canAcceptRetries) {
    this.canAcceptRetries = canAcceptRetries;
  }

  /** Fails {@code reply} within {@value ZoneLimits#MAX_REJECTION_TICKS} ticks. */
  void reject(Reply<?> reply) {
    if (waiting.size() >= ZoneLimits.MAX_DELAYED_REJECTIONS) {
      reply.fail(Admission.OVERLOADED);
    } else {
      waiting.add(reply);
    }
  }

  int size() {
    return waiting.size();
  }

  void tick() {
    if (waiting.isEmpty()
        || (++tickCount < ZoneLimits.MAX_REJECTION_TICKS && !canAcceptRetries.getAsBoolean())) {
      return;
    }
    List<Reply<?>> due = waiting;
    waiting = new ArrayList<>();
    tickCount = 0;
    due.forEach(reply -> reply.fail(Admission.OVERLOADED));
  }
}
