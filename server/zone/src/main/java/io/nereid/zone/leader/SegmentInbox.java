package io.nereid.zone.leader;

import io.nereid.peer.watchtower.Backoff;
import io.nereid.runtime.ScopedLoop;
import io.nereid.zone.ZoneLimits;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Puts one direction of a link in order. A peer pushes each segment once; whatever is lost, or is
 * dropped because this inbox is full, is pulled again from the peer's watchtowers.
 */
final class SegmentInbox<S> {
  /** Asks the peer's watchtowers for segments; the result is null if none answers. */
  interface Source<S> {
    void query(long fromLinkSequence, Consumer<@Nullable List<S>> callback);
  }

  private record Buffered<S>(S segment, long lastSequence) {}

  private final ScopedLoop loop;
  private final Source<S> source;
  private final ToLongFunction<S> firstSequenceOf;
  private final ToLongFunction<S> lastSequenceOf;
  private final Runnable onAvailable;
  private final TreeMap<Long, Buffered<S>> buffer = new TreeMap<>();
  private final Backoff backoff;
  private long bufferedTransfers;
  private long nextSequence;
  private long announcedSequence;
  private boolean pulling;

  SegmentInbox(
      ScopedLoop loop,
      long nextSequence,
      Source<S> source,
      ToLongFunction<S> firstSequenceOf,
      ToLongFunction<S> lastSequenceOf,
      Runnable onAvailable) {
    this.loop = loop;
    this.backoff =
        new Backoff(
            loop.getRandom(), ZoneLimits.MIN_PULL_RETRY_DELAY, ZoneLimits.MAX_PULL_RETRY_DELAY);
    this.nextSequence = nextSequence;
    this.source = source;
    this.firstSequenceOf = firstSequenceOf;
    this.lastSequenceOf = lastSequenceOf;
    this.onAvailable = onAvailable;
  }

  /**
   * Records that the peer has released {@code releasedCount} transfers, ending with {@code
   * segment}.
   */
  void receive(@Nullable S segment, long releasedCount) {
    announcedSequence = releasedCount;
    if (segment != null) {
      add(segment);
      onAvailable.run();
    }
    pullIfGap();
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns the segment that continues the link, if it is here. */
  @Nullable S peek() {
    Buffered<S> next = buffer.isEmpty() ? null : buffer.get(nextSequence);
    return next == null ? null : next.segment;
  }

  /** Removes the segment that {@link #peek} returned. */
  void advance() {
    long last = Objects.requireNonNull(buffer.get(nextSequence)).lastSequence;
    while (!buffer.isEmpty() && buffer.firstKey() <= last) {
      var removed = buffer.pollFirstEntry();
      bufferedTransfers -= removed.getValue().lastSequence - removed.getKey() + 1;
    }
    nextSequence = last + 1;
    backoff.reset();
    pullIfGap();
  }

  /**
   * Forgets everything from {@code sequence}, which failed verification, until the peer repeats its
   * count.
   */
  void rewind(long sequence) {
    nextSequence = Math.min(nextSequence, sequence);
    announcedSequence = 0;
    buffer.clear();
    bufferedTransfers = 0;
  }

  /** Asks the watchtowers without evidence of a gap, because the peer is silent. */
  void pull() {
    if (pulling || peek() != null) {
      return;
    }
    pulling = true;
    source.query(nextSequence, loop.bind(this::onPulled));
  }

  private void pullIfGap() {
    if (announcedSequence >= nextSequence) {
      pull();
    }
  }

  private void onPulled(@Nullable List<S> segments) {
    long expectedSequence = nextSequence;
    if (segments != null) {
      segments.forEach(this::add);
      onAvailable.run();
    }
    if (peek() != null || nextSequence > expectedSequence) {
      endPull();
    } else {
      loop.schedule(backoff.takeDelay(), this::endPull);
    }
  }

  private void endPull() {
    pulling = false;
    pullIfGap();
  }

  private void add(S segment) {
    long first = firstSequenceOf.applyAsLong(segment);
    long last = lastSequenceOf.applyAsLong(segment);
    if (first < nextSequence || buffer.putIfAbsent(first, new Buffered<>(segment, last)) != null) {
      return;
    }
    bufferedTransfers += last - first + 1;
    // The newest segments go first, so that the link always keeps the ones that it needs next.
    while (bufferedTransfers > ZoneLimits.MAX_BUFFERED_TRANSFERS && buffer.size() > 1) {
      var removed = buffer.pollLastEntry();
      bufferedTransfers -= removed.getValue().lastSequence - removed.getKey() + 1;
    }
  }
}
