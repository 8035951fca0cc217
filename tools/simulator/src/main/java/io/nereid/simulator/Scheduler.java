package io.nereid.simulator;

import io.nereid.runtime.Cancellable;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The virtual clock and its event queue. Events with equal times run in the order of scheduling.
 */
final class Scheduler {
  /** Turns a livelock that never lets time advance into a failure. */
  private static final int MAX_EVENTS_PER_INSTANT = 5_000_000;

  private static final class Event implements Comparable<Event>, Cancellable {
    private final long nanos;
    private final long sequence;
    private @Nullable Runnable task;

    Event(long nanos, long sequence, Runnable task) {
      this.nanos = nanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(sequence, other.sequence);
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nanos;
  private long nextSequence;
  private int eventsAtThisInstant;
  private long traceHash;

  long getNanos() {
    return nanos;
  }

  Cancellable schedule(long delayNanos, Runnable task) {
    long dueNanos = nanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE - nanos);
    Event event = new Event(dueNanos, nextSequence++, task);
    events.add(event);
    return event;
  }

  /**
   * Runs the next event if it is due by {@code deadlineNanos}, or else advances to the deadline.
   */
  boolean runNextEvent(long deadlineNanos) {
    while (!events.isEmpty() && events.element().nanos <= deadlineNanos) {
      Event event = events.remove();
      Runnable task = event.task;
      if (task != null) {
        advanceTo(event.nanos);
        if (++eventsAtThisInstant > MAX_EVENTS_PER_INSTANT) {
          throw new IllegalStateException(
              "livelock: " + MAX_EVENTS_PER_INSTANT + " events ran without time advancing");
        }
        task.run();
        return true;
      }
    }
    advanceTo(deadlineNanos);
    return false;
  }

  private void advanceTo(long targetNanos) {
    if (targetNanos > nanos) {
      nanos = targetNanos;
      eventsAtThisInstant = 0;
    }
  }

  /** Mixes {@code value} and the current time into the trace hash. */
  void trace(long value) {
    traceHash = Long.rotateLeft((traceHash ^ nanos) * 0x9e3779b97f4a7c15L, 29) + value;
  }

  long getTraceHash() {
    return traceHash;
  }
}
