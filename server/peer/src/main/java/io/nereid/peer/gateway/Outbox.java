package io.nereid.peer.gateway;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Collects the items for each peer into one frame. An urgent item leaves after the loop's current
 * tasks, with all that wait for its peer. Under load the others wait for that, or for the next
 * tick, since a packet costs more than the work of a read (journal/gateway-calls.md). Owned by the
 * event loop.
 */
public final class Outbox<T> {
  static final Duration TICK = Duration.ofMillis(10);

  /** Below this rate, waiting would add latency and save little. */
  static final int MIN_ITEMS_PER_TICK = 5;

  private static final Duration RATE_WINDOW = Duration.ofMillis(100);

  /** A larger item has a frame of its own. */
  private static final int MAX_FRAME_BYTES = 1 << 20;

  private static final int ITEM_OVERHEAD_BYTES = 32;

  private final EventLoop loop;
  private final BiConsumer<NodeId, List<T>> sender;
  private final Map<NodeId, Frame> frames = new LinkedHashMap<>();
  private List<Runnable> producers = new ArrayList<>();
  private boolean isFlushScheduled;
  private boolean isTickScheduled;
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
      frames.put(peer, frame);
    }
    frame.items.add(item);
    frame.byteCount += byteCount + ITEM_OVERHEAD_BYTES;
    if (isUrgent || !isBusy) {
      frame.isUrgent = true;
      scheduleFlush();
    } else if (!isTickScheduled) {
      isTickScheduled = true;
      loop.schedule(TICK, this::onTick);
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
      isBusy = windowItemCount * TICK.toNanos() >= MIN_ITEMS_PER_TICK * elapsedNanos;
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
    sendFrames(false);
  }

  private void onTick() {
    isTickScheduled = false;
    sendFrames(true);
  }

  private void sendFrames(boolean includesAll) {
    for (var entries = frames.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<NodeId, Frame> entry = entries.next();
      if (includesAll || entry.getValue().isUrgent) {
        sender.accept(entry.getKey(), entry.getValue().items);
        entries.remove();
      }
    }
  }

  private final class Frame {
    final List<T> items = new ArrayList<>();
    long byteCount;
    boolean isUrgent;
  }
}
