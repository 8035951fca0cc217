package io.nereid.runtime.netty;

import io.nereid.runtime.Cancellable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Timers that may fire up to 1/32 of their delay late, and at most 67 ms. Those of one tick share a
 * timer of the loop, so one costs a small object and no wake-up. Owned by the event loop.
 */
final class CoarseTimers {
  private static final long MAX_TICK_NANOS = 1 << 26;
  private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

  private final NettyEventLoop loop;
  private final Map<Long, Tick> ticksByTime = new HashMap<>();

  CoarseTimers(NettyEventLoop loop) {
    this.loop = loop;
  }

  Cancellable schedule(Duration delay, Runnable task) {
    long delayNanos = Math.max(0, Math.min(MAX_DELAY_NANOS, TimeUnit.NANOSECONDS.convert(delay)));
    long tickNanos = Math.max(1, Math.min(MAX_TICK_NANOS, Long.highestOneBit(delayNanos) / 32));
    long now = loop.nanoTime();
    long time = (now + delayNanos + tickNanos - 1) & -tickNanos;
    Tick tick = ticksByTime.get(time);
    if (tick == null) {
      tick = new Tick(time);
      tick.loopTimer = loop.schedule(Duration.ofNanos(time - now), tick::fireTimers);
      ticksByTime.put(time, tick);
    }
    return tick.addTimer(task);
  }

  /** A circular list of timers, in the order of their creation. */
  private final class Tick {
    final long time;
    final Timer head = new Timer(this, null);
    Cancellable loopTimer = () -> {};

    Tick(long time) {
      this.time = time;
    }

    Timer addTimer(Runnable task) {
      Timer timer = new Timer(this, task);
      timer.previous = head.previous;
      timer.next = head;
      head.previous.next = timer;
      head.previous = timer;
      return timer;
    }

    void fireTimers() {
      for (Runnable task = head.next.task; task != null; task = head.next.task) {
        head.next.cancel();
        loop.runGuarded(task);
      }
    }

    void removeIfEmpty() {
      if (head.next.task == null) {
        ticksByTime.remove(time, this);
        loopTimer.cancel();
      }
    }
  }

  private static final class Timer implements Cancellable {
    final Tick tick;

    /** Null in a list's head, and once the timer has left its list. */
    @Nullable Runnable task;

    Timer previous = this;
    Timer next = this;

    Timer(Tick tick, @Nullable Runnable task) {
      this.tick = tick;
      this.task = task;
    }

    @Override
    public void cancel() {
      if (task != null) {
        task = null;
        previous.next = next;
        next.previous = previous;
        previous = this;
        next = this;
        tick.removeIfEmpty();
      }
    }
  }
}
