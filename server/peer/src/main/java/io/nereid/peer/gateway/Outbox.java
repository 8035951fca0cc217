package io.nereid.peer.gateway;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Collects the items for each peer into one frame. An urgent item leaves after the loop's current
 * tasks, with all that wait for its peer. Under load the others wait for that, or for {@link
 * #MAX_WAIT}, since a packet costs more than the work of a read (journal/gateway-calls.md). Owned
 * by the event loop.
 */
public final class Outbox<T> {
  static final Duration MAX_WAIT = Duration.ofMillis(10);

  /** Frames that are due within this time share a wake-up. */
  private static final Duration TIMER_SLACK = Duration.ofMillis(1);

  /** Below this rate, waiting would add latency and save little. */
  static final int MIN_ITEMS_PER_WAIT = 5;

  private static final Duration RATE_WINDOW = Duration.ofMillis(100);

  /** A larger item has a frame of its own. */
  private static final int MAX_FRAME_BYTES = 1 << 20;

  private static final int ITEM_OVERHEAD_BYTES = 32;

  private final EventLoop loop;
  private final BiConsumer<NodeId, List<T>> sender;

  /** Oldest first. */
  private final SequencedMap<NodeId, Frame> frames = new LinkedHashMap<>();

  private List<Runnable> producers = new ArrayList<>();
  private boolean isFlushScheduled;
  private boolean isTimerScheduled;
  private long windowStartTime;
  private long windowItemCount;
  private boolean isBusy;

  public Outbox(EventLoop loop, BiConsumer<NodeId, List<T>> sender) {
    this.loop = loop;
    this.sender = sender;
    this.windowStartTime = loop.nanoTime();
  }

  /** Queues {@code item}, whose variable parts have about {@code byteCount} bytes. */
  public void add(NodeId peer, T item, int byteCount, boolean isUrgent) {
    countItem();
    Frame frame = frames.computeIfAbsent(peer, _ -> new Frame());
    if (frame.byteCount + byteCount > MAX_FRAME_BYTES && !frame.items.isEmpty()) {
      sender.accept(peer, frame.items);
      frame = new Frame();
      frames.putLast(peer, frame);
    }
    frame.items.add(item);
    frame.byteCount += byteCount + ITEM_OVERHEAD_BYTES;
    if (isUrgent || !isBusy) {
      frame.isUrgent = true;
      scheduleFlush();
    } else {
      scheduleTimer();
    }
  }

  /**
   * Runs {@code producer} just before the next urgent frames leave, so that its items join them.
   */
  public void addProducer(Runnable producer) {
    producers.add(producer);
    scheduleFlush();
  }

  public long getQueuedBytes(NodeId peer) {
    Frame frame = frames.get(peer);
    return frame == null ? 0 : frame.byteCount;
  }

  private void countItem() {
    long elapsedNanos = loop.nanoTime() - windowStartTime;
    if (elapsedNanos >= RATE_WINDOW.toNanos()) {
      isBusy = windowItemCount * MAX_WAIT.toNanos() >= MIN_ITEMS_PER_WAIT * elapsedNanos;
      windowStartTime += elapsedNanos;
      windowItemCount = 0;
    }
    windowItemCount++;
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(this::flushUrgentFrames);
    }
  }

  private void flushUrgentFrames() {
    while (!producers.isEmpty()) {
      List<Runnable> current = producers;
      producers = new ArrayList<>();
      current.forEach(Runnable::run);
    }
    isFlushScheduled = false;
    sendFrames(frame -> frame.isUrgent);
  }

  private void scheduleTimer() {
    if (!isTimerScheduled && !frames.isEmpty()) {
      isTimerScheduled = true;
      long delayNanos = frames.firstEntry().getValue().dueTime - loop.nanoTime();
      loop.schedule(Duration.ofNanos(Math.max(0, delayNanos)), this::flushDueFrames);
    }
  }

  /** A common tick would send each frame after half the time, and so a third more of them. */
  private void flushDueFrames() {
    long endTime = loop.nanoTime() + TIMER_SLACK.toNanos();
    sendFrames(frame -> frame.dueTime - endTime <= 0);
    isTimerScheduled = false;
    scheduleTimer();
  }

  private void sendFrames(Predicate<Frame> isDue) {
    for (var entries = frames.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<NodeId, Frame> entry = entries.next();
      if (isDue.test(entry.getValue())) {
        sender.accept(entry.getKey(), entry.getValue().items);
        entries.remove();
      }
    }
  }

  private final class Frame {
    final List<T> items = new ArrayList<>();
    final long dueTime = loop.nanoTime() + MAX_WAIT.toNanos();
    long byteCount;
    boolean isUrgent;
  }
}
