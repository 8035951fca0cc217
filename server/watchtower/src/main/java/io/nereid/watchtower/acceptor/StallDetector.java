package io.nereid.watchtower.acceptor;

import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Halts the process if the other loop stops answering. The acceptor may hold a final block that no
 * duty has seen, and the ledger waits for duties only for a limited time. A restart replays the log
 * into history. Owned by the loop that it runs on. See journal/bugs/bug-stale-history-view.md.
 */
final class StallDetector {
  private static final Duration TICK_PERIOD = Duration.ofSeconds(1);

  /**
   * Far above the seconds that a full feed takes, and far below a challenge window. Ticks are
   * counted instead of time, so that a pause of the whole process is no stall.
   */
  private static final int MAX_UNANSWERED_TICKS = 90;

  private final String otherLoopName;
  private final Consumer<Runnable> probe;
  private int unansweredTickCount;

  private StallDetector(String otherLoopName, Consumer<Runnable> probe) {
    this.otherLoopName = otherLoopName;
    this.probe = probe;
  }

  /** {@code probe} runs its argument on {@code loop}, after a round trip through the feed. */
  static void start(EventLoop loop, String otherLoopName, Consumer<Runnable> probe) {
    loop.scheduleRepeating(TICK_PERIOD, new StallDetector(otherLoopName, probe)::tick);
  }

  private void tick() {
    if (unansweredTickCount++ == 0) {
      probe.accept(() -> unansweredTickCount = 0);
    } else if (unansweredTickCount > MAX_UNANSWERED_TICKS) {
      throw new IllegalStateException(
          "the loop of %s has not answered for %d s"
              .formatted(
                  otherLoopName, TICK_PERIOD.multipliedBy(MAX_UNANSWERED_TICKS).toSeconds()));
    }
  }
}
