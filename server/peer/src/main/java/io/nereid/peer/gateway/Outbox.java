package io.nereid.peer.gateway;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the items for each peer into one frame. An urgent item leaves after the loop's current
 * tasks, with all that wait for its peer. A packet costs more than the work of a call, so under
 * load a peer's frames are {@link #MIN_SPACING} apart, and other items wait for an urgent one or
 * for {@link #MAX_WAIT} (journal/gateway-calls.md). Owned by the event loop.
 */
public final class Outbox<T> {
  static final Duration MAX_WAIT = Duration.ofMillis(10);
  static final Duration MIN_SPACING = Duration.ofMillis(2);

  /** Frames that are due within this time share a wake-up. */
  private static final Duration TIMER_SLACK = Duration.ofNanos(250_000);

  /** Below this rate, waiting would add latency and save little. */
  static final int MIN_ITEMS_PER_WAIT = 5;

  private static final Duration RATE_WINDOW = Duration.ofMillis(100);

  /** A larger item has a frame of its own. */
  private static final int MAX_FRAME_BYTES = 1 << 20;

  private static final int ITEM_OVERHEAD_BYTES = 32;

  private final EventLoop loop;
  private final BiConsumer<NodeId, List<T>> sender;

  private final Map<NodeId, Frame> frames = new LinkedHashMap<>();
  private final Map<NodeId, Long> sendTimes = new HashMap<>();

  private List<Runnable> producers = new ArrayList<>();
  private boolean isFlushScheduled;
  private @Nullable Cancellable timer;
  private long timerTime;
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
    long now = loop.nanoTime();
    countItem(now);
    Frame frame = frames.get(peer);
    if (frame == null || frame.byteCount + byteCount > MAX_FRAME_BYTES) {
      if (frame != null) {
        sender.accept(peer, frame.items);
      }
      frame = new Frame(now + MAX_WAIT.toNanos());
      frames.put(peer, frame);
    }
    frame.items.add(item);
    frame.byteCount += byteCount + ITEM_OVERHEAD_BYTES;
    if (!isBusy) {
      frame.dueTime = now;
    } else if (isUrgent) {
      Long sendTime = sendTimes.get(peer);
      long spacedTime = sendTime == null ? now : sendTime + MIN_SPACING.toNanos();
      frame.dueTime += Math.min(0, spacedTime - frame.dueTime);
    }
    if (frame.dueTime - now <= TIMER_SLACK.toNanos()) {
      scheduleFlush();
    } else {
      scheduleTimer(frame.dueTime);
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

  private void countItem(long now) {
    long elapsedNanos = now - windowStartTime;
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
      loop.execute(this::flush);
    }
  }

  private void flush() {
    while (!producers.isEmpty()) {
      List<Runnable> current = producers;
      producers = new ArrayList<>();
      current.forEach(Runnable::run);
    }
    isFlushScheduled = false;
    sendDueFrames();
  }

  private void scheduleTimer(long dueTime) {
    if (timer == null || timerTime - dueTime > TIMER_SLACK.toNanos()) {
      if (timer != null) {
        timer.cancel();
      }
      timerTime = dueTime;
      timer =
          loop.schedule(Duration.ofNanos(Math.max(0, dueTime - loop.nanoTime())), this::onTimer);
    }
  }

  private void onTimer() {
    timer = null;
    sendDueFrames();
    frames.values().forEach(frame -> scheduleTimer(frame.dueTime));
  }

  private void sendDueFrames() {
    long now = loop.nanoTime();
    for (var entries = frames.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<NodeId, Frame> entry = entries.next();
      if (entry.getValue().dueTime - now <= TIMER_SLACK.toNanos()) {
        sender.accept(entry.getKey(), entry.getValue().items);
        sendTimes.put(entry.getKey(), now);
        entries.remove();
      }
    }
  }

  private final class Frame {
    final List<T> items = new ArrayList<>();
    long byteCount;

    /** A tick for all frames would send each after half the time, and so a third more of them. */
    long dueTime;

    Frame(long dueTime) {
      this.dueTime = dueTime;
    }
  }
}
