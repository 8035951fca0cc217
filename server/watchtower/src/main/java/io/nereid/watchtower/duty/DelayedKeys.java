package io.nereid.watchtower.duty;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of keys, each with a due time, on one timer. Owned by the event loop. */
final class DelayedKeys<K> {
  /** {@code dueNanos} counts from the set's creation, and {@code order} breaks ties. */
  private record Slot(long dueNanos, long order) {}

  private final EventLoop loop;
  private final Runnable dueListener;
  private final long originNanos;
  private final Map<K, Slot> slots = new HashMap<>();
  private final NavigableMap<Slot, K> keys =
      new TreeMap<>(Comparator.comparingLong(Slot::dueNanos).thenComparingLong(Slot::order));
  private long nextOrder;
  private Cancellable timer = () -> {};
  private long timerDueNanos = Long.MAX_VALUE;

  /** Runs {@code dueListener} when the first key becomes due, and again after it is removed. */
  DelayedKeys(EventLoop loop, Runnable dueListener) {
    this.loop = loop;
    this.dueListener = dueListener;
    this.originNanos = loop.nanoTime();
  }

  /** Adds {@code key}. A key that is present keeps its due time. */
  void add(K key, Duration delay) {
    Slot slot = new Slot(getElapsedNanos() + delay.toNanos(), nextOrder++);
    if (slots.putIfAbsent(key, slot) == null) {
      keys.put(slot, key);
      armTimer(slot);
    }
  }

  boolean remove(K key) {
    Slot slot = slots.remove(key);
    return slot != null && keys.remove(slot) != null;
  }

  /** Removes and returns up to {@code limit} keys that are due, earliest first. */
  List<K> removeDue(int limit) {
    List<K> due = new ArrayList<>();
    long now = getElapsedNanos();
    while (due.size() < limit && !keys.isEmpty() && keys.firstKey().dueNanos <= now) {
      due.add(keys.pollFirstEntry().getValue());
      slots.remove(due.getLast());
    }
    if (!keys.isEmpty()) {
      armTimer(keys.firstKey());
    }
    return due;
  }

  boolean contains(K key) {
    return slots.containsKey(key);
  }

  int size() {
    return slots.size();
  }

  private void armTimer(Slot slot) {
    if (slot.dueNanos < timerDueNanos) {
      timer.cancel();
      timerDueNanos = slot.dueNanos;
      timer =
          loop.schedule(
              Duration.ofNanos(Math.max(0, slot.dueNanos - getElapsedNanos())),
              () -> {
                timerDueNanos = Long.MAX_VALUE;
                dueListener.run();
              });
    }
  }

  private long getElapsedNanos() {
    return loop.nanoTime() - originNanos;
  }
}
