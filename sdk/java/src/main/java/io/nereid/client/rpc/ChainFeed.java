package io.nereid.client.rpc;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a chain's elements in order, verified, with no gap or duplicate, across leader changes.
 * It reads pages while it is behind and a stream at the head. A consumer that stops polling closes
 * the stream, so the buffer is bounded. Owned by the event loop.
 */
public final class ChainFeed<R> implements AutoCloseable {
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(50);

  private static final int PREFETCHED_PAGES = 3;

  private final EventLoop loop;
  private final ChannelReader reader;
  private final Chain<R> chain;
  private final List<R> buffer = new ArrayList<>();
  private final Deque<CompletableFuture<List<R>>> prefetchedPages = new ArrayDeque<>();
  private long knownHeadSequence;
  private long nextSequence;
  private @Nullable Hash priorHash;
  private @Nullable CompletableFuture<Long> stream;
  private CompletableFuture<Void> streamActivity = new CompletableFuture<>();
  private boolean closed;

  ChainFeed(EventLoop loop, ChannelReader reader, Chain<R> chain, long fromSequence) {
    this.loop = loop;
    this.reader = reader;
    this.chain = chain;
    this.nextSequence = fromSequence;
  }

  /** Returns the cursor: a feed opened at this sequence continues where this one is. */
  public long getNextSequence() {
    return nextSequence;
  }

  /**
   * Returns the next elements, or none if the chain does not grow within {@code timeout}. Fails
   * with {@code UNAVAILABLE} if no server answers; the feed stays usable. One poll may run at a
   * time.
   */
  public CompletableFuture<List<R>> poll(Duration timeout) {
    Deadline deadline = Deadline.after(loop, timeout);
    if (!buffer.isEmpty()) {
      return drainBuffer(deadline);
    }
    if (stream != null) {
      return waitForStream(deadline);
    }
    if (knownHeadSequence - nextSequence >= ChannelReader.MAX_PAGE_SIZE) {
      return takePrefetchedPage(deadline);
    }
    return reader
        .readPage(chain, nextSequence, ChannelReader.MAX_PAGE_SIZE, timeout)
        .thenCompose(
            page -> {
              knownHeadSequence = page.headSequence();
              List<R> records = advanceCursor(page.records());
              if (nextSequence > page.headSequence() && !closed) {
                openStream();
              }
              return records.isEmpty()
                  ? waitForStream(deadline)
                  : CompletableFuture.completedFuture(records);
            });
  }

  @Override
  public void close() {
    closed = true;
    closeStream();
  }

  /** Keeps several full pages in flight. After a failure, the next poll reads a single page. */
  private CompletableFuture<List<R>> takePrefetchedPage(Deadline deadline) {
    int pageSize = ChannelReader.MAX_PAGE_SIZE;
    long pageCount = Math.min(PREFETCHED_PAGES, (knownHeadSequence - nextSequence) / pageSize);
    while (prefetchedPages.size() < pageCount) {
      long from = nextSequence + (long) prefetchedPages.size() * pageSize;
      prefetchedPages.add(new ChainSearch<>(reader, chain).readRange(from, pageSize, deadline));
    }
    // An earlier poll may have started the page with a later deadline than this one.
    CompletableFuture<List<R>> page = prefetchedPages.removeFirst().copy();
    Cancellable timer =
        loop.schedule(
            deadline.getRemaining(),
            () ->
                page.completeExceptionally(
                    new ApiException(
                        ErrorCode.UNAVAILABLE, "no server sent the page at " + nextSequence)));
    return page.thenApply(this::advanceCursor)
        .whenComplete(
            (_, failure) -> {
              timer.cancel();
              if (failure != null) {
                prefetchedPages.clear();
                knownHeadSequence = 0;
              }
            });
  }

  private CompletableFuture<List<R>> waitForStream(Deadline deadline) {
    CompletableFuture<Void> activity = new CompletableFuture<>();
    streamActivity = activity;
    Duration wait = stream == null ? deadline.clamp(RECONNECT_DELAY) : deadline.getRemaining();
    Cancellable timer = loop.schedule(wait, () -> activity.complete(null));
    return activity.thenCompose(
        _ -> {
          timer.cancel();
          if (!buffer.isEmpty()) {
            return drainBuffer(deadline);
          }
          if (deadline.isExpired() || closed) {
            return CompletableFuture.completedFuture(List.of());
          }
          return Futures.emptyOn(ErrorCode.UNAVAILABLE, poll(deadline.getRemaining()))
              .thenApply(records -> records.orElse(List.of()));
        });
  }

  private CompletableFuture<List<R>> drainBuffer(Deadline deadline) {
    List<R> records = List.copyOf(buffer);
    // The records stay in the buffer until the cursor moves, since their sum is the stream's
    // position.
    return reader
        .verifyRecords(chain, records, deadline)
        .thenApply(_ -> advanceCursor(records))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                buffer.subList(0, records.size()).clear();
              } else {
                buffer.clear();
                closeStream();
              }
            });
  }

  private List<R> advanceCursor(List<R> records) {
    priorHash = reader.requireConsecutive(chain, records, nextSequence, priorHash);
    nextSequence += records.size();
    return records;
  }

  private void openStream() {
    CompletableFuture<Long> opened = reader.openStream(chain, nextSequence, this::bufferRecords);
    stream = opened;
    Runnable onEnd =
        () ->
            loop.schedule(
                RECONNECT_DELAY,
                () -> {
                  if (stream != null && stream.isDone()) {
                    closeStream();
                  }
                });
    Futures.observe(loop, opened, _ -> onEnd.run(), _ -> onEnd.run());
  }

  private void bufferRecords(List<R> records) {
    for (R record : records) {
      if (chain.getLink(record).sequence() >= nextSequence + buffer.size()) {
        buffer.add(record);
      }
    }
    if (buffer.size() >= ChannelReader.MAX_PAGE_SIZE) {
      closeStream();
    } else if (!buffer.isEmpty()) {
      streamActivity.complete(null);
    }
  }

  private void closeStream() {
    if (stream != null) {
      stream.cancel(false);
      stream = null;
    }
    streamActivity.complete(null);
  }
}
