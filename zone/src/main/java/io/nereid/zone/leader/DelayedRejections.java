package io.nereid.zone.leader;

import io.nereid.peer.api.Reply;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends {@code overloaded} a little late, so that a client that ignores the retry hint cannot spend
 * the zone's time on its retries. Owned by the event loop.
 */
final class DelayedRejections {
  private static final Duration PERIOD = Duration.ofMillis(125);

  /** Bounds the requests that wait here. Any further one is answered at once. */
  private static final long MAX_BYTES = 64 << 20;

  private static final int OVERHEAD_BYTES = 1_024;

  private List<Reply<?>> older = new ArrayList<>();
  private List<Reply<?>> newer = new ArrayList<>();
  private long olderBytes;
  private long newerBytes;

  DelayedRejections(EventLoop loop) {
    loop.scheduleRepeating(PERIOD, this::rejectOlder);
  }

  /** Fails {@code reply} after one to two periods. It keeps {@code bodyBytes} in memory. */
  void reject(Reply<?> reply, int bodyBytes) {
    if (olderBytes + newerBytes > MAX_BYTES) {
      reply.fail(Admission.OVERLOADED);
    } else {
      newer.add(reply);
      newerBytes += bodyBytes + OVERHEAD_BYTES;
    }
  }

  int size() {
    return older.size() + newer.size();
  }

  private void rejectOlder() {
    List<Reply<?>> due = older;
    older = newer;
    olderBytes = newerBytes;
    newer = new ArrayList<>();
    newerBytes = 0;
    due.forEach(reply -> reply.fail(Admission.OVERLOADED));
  }
}
