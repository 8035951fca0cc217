package io.nereid.watchtower.acceptor;

import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.function.Consumer;

/**
 * Halts the process if the other loop stops answering. The acceptor may hold a final block that no
 * duty has seen, and the ledger waits for duties only for a limited time. A restart replays the log
 * into history. Owned by the loop that it runs on. See journal/bugs/bug-stale-history-view.md.
 */
final class StallDetector {
  private final String otherLoopName;
  private final Consumer<Runnable> probe;
  private int unansweredTickCount;

  private StallDetector(String otherLoopName, Consumer<Runnable> probe) {
    this.otherLoopName = otherLoopName;
    this.probe = probe;
  }

  /** {@code probe} runs its argument on {@code loop}, after a round trip through the feed. */
  static void start(EventLoop loop, String otherLoopName, Consumer<Runnable> probe) {
    loop.scheduleRepeating(
        WatchtowerLimits.STALL_PROBE_PERIOD, new StallDetector(otherLoopName, probe)::tick);
  }

  private void tick() {
    if (unansweredTickCount++ == 0) {
      probe.accept(() -> unansweredTickCount = 0);
    } else if (unansweredTickCount > WatchtowerLimits.MAX_UNANSWERED_STALL_TICKS) {
      throw new IllegalStateException(
          "the loop of %s has not answered for %d s"
              .formatted(
                  otherLoopName,
                  WatchtowerLimits.STALL_PROBE_PERIOD
                      .multipliedBy(WatchtowerLimits.MAX_UNANSWERED_STALL_TICKS)
                      .toSeconds()));
    }
  }
}
