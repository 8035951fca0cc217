package io.nereid.client.rpc;

import io.nereid.client.rpc.Chain.Page;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a chain's elements in order, verified, with no gap or duplicate, across leader changes.
 * From a replica it reads pages while it is behind, and a stream at the head. A gateway's stream
 * catches up by itself. Its requests have their own timeouts and continue between polls, until the
 * buffer holds a page. Owned by the event loop.
 */
public final class ChainFeed<R> implements AutoCloseable {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Backoff RECONNECT_BACKOFF = new Backoff(50, 1_000);
  private static final int PAGE_SIZE = ChannelReader.MAX_PAGE_SIZE;
  private static final int PREFETCHED_PAGES = 3;

  /**
   * A replica's stream catches up one small page at a time, which a busy channel outruns. After a
   * page of older records than this, the feed turns to prefetched pages.
   */
  private static final long MAX_STREAM_LAG_MILLIS = 500;

  /** Verification continues while the consumer works on a few pages. */
  private static final int MAX_BUFFERED_RECORDS = 4 * PAGE_SIZE;

  /** Few streams are busy, and many payments wait for each. */
  private static final long BUSY_RESUME_DELAY_MILLIS = 100;

  private static final long FIRST_RESUME_DELAY_MILLIS = 2_000;
  private static final long MAX_RESUME_DELAY_MILLIS = 5_000;
  private static final Duration MIN_REPORTED_OUTAGE = Duration.ofSeconds(4);

  /** After this, a page tells whether the zone was sealed. */
  private static final Duration MAX_RESUMED_OUTAGE = Duration.ofSeconds(30);

  private final EventLoop loop;
  private final ChannelReader reader;
  private final Chain<R> chain;

  /** Verified elements, from {@link #nextSequence}. */
  private final List<R> buffer = new ArrayList<>();

  private final StreamBuffer<R> unverified;
  private final Deque<CompletableFuture<List<R>>> prefetchedPages = new ArrayDeque<>();
  private final StreamLag lag = new StreamLag();
  private long nextSequence;
  private long headSequence;
  private @Nullable Hash priorHash;
  private @Nullable Cancellable stream;
  private @Nullable CompletableFuture<List<R>> waiter;

  /** The failure of the latest read. No read starts until a poll has reported it. */
  private @Nullable Throwable failure;

  private boolean isFailureReported;

  /** When a gateway's open stream last ended. */
  private @Nullable Long lossTime;

  private int emptyStreamCount;
  private int malformedStreamCount;
  private int laggingRecordCount;
  private boolean isBusy;
  private boolean isClosed;

  ChainFeed(EventLoop loop, ChannelReader reader, Chain<R> chain, long fromSequence) {
    this.loop = loop;
    this.reader = reader;
    this.chain = chain;
    this.unverified = new StreamBuffer<>(chain);
    this.nextSequence = fromSequence;
    // A page would take a second connection, and a busy gateway refuses pages.
    this.headSequence = reader.usesGateways() ? 0 : Long.MAX_VALUE;
  }

  /** Returns the cursor: a feed opened at this sequence continues where this one is. */
  public long getNextSequence() {
    return nextSequence;
  }

  /**
   * Returns the next elements, or none if the chain does not grow within {@code wait}. Fails with
   * {@code UNAVAILABLE} while the connection is lost; the feed stays usable.
   */
  public CompletableFuture<List<R>> poll(Duration wait) {
    return peek(nextSequence, wait)
        .thenApply(
            records -> {
              discardBefore(nextSequence + records.size());
              return records;
            });
  }

  /**
   * Like {@link #poll}, but moves the cursor only to {@code fromSequence}, which earlier results
   * have reached. It ends an earlier wait with no elements.
   */
  public CompletableFuture<List<R>> peek(long fromSequence, Duration wait) {
    discardBefore(fromSequence);
    completeWaiter(List.of());
    CompletableFuture<List<R>> result = new CompletableFuture<>();
    waiter = result;
    Cancellable timer = loop.schedule(wait, () -> endWait(result));
    if (!buffer.isEmpty()) {
      completeWaiter(List.copyOf(buffer));
    } else if (failure != null && !isFailureReported) {
      reportFailure(failure);
    }
    fillBuffer();
    return result.whenComplete((unused, ignored) -> timer.cancel());
  }

  @Override
  public void close() {
    isClosed = true;
    closeStream();
    prefetchedPages.clear();
    completeWaiter(List.of());
  }

  private void discardBefore(long sequence) {
    Ranges.require("from", sequence, nextSequence, getReadSequence());
    buffer.subList(0, (int) (sequence - nextSequence)).clear();
    nextSequence = sequence;
  }

  private long getReadSequence() {
    return nextSequence + buffer.size();
  }

  private void fillBuffer() {
    if (isBusy || isClosed || (failure != null && !isFailureReported)) {
      return;
    }
    if (!unverified.isEmpty()) {
      if (buffer.size() < MAX_BUFFERED_RECORDS) {
        verifyStreamed();
      }
    } else if (stream == null && buffer.size() < PAGE_SIZE) {
      if (getReadSequence() > headSequence) {
        openStream();
      } else {
        observeRead(readPage());
      }
    }
  }

  /** Keeps several pages in flight while that many full ones are known to exist. */
  private CompletableFuture<List<R>> readPage() {
    long from = getReadSequence();
    long pageCount = headSequence == Long.MAX_VALUE ? 0 : (headSequence - from) / PAGE_SIZE;
    while (prefetchedPages.size() < Math.min(PREFETCHED_PAGES, pageCount)) {
      prefetchedPages.add(
          new ChainSearch<>(reader, chain)
              .readRange(
                  from + (long) prefetchedPages.size() * PAGE_SIZE,
                  PAGE_SIZE,
                  Deadline.after(loop, READ_TIMEOUT.multipliedBy(PREFETCHED_PAGES))));
    }
    return !prefetchedPages.isEmpty()
        ? prefetchedPages.removeFirst()
        : reader
            .readPage(chain, from, PAGE_SIZE, READ_TIMEOUT)
            .thenCompose(this::confirmConnection)
            .thenApply(
                page -> {
                  headSequence = page.headSequence();
                  return page.records();
                });
  }

  /** During an outage a gateway serves pages from the watchtowers, but never the view. */
  private CompletableFuture<Page<R>> confirmConnection(Page<R> page) {
    return page.records().isEmpty() && reader.usesGateways()
        ? reader.getView(READ_TIMEOUT).thenApply(unused -> page)
        : CompletableFuture.completedFuture(page);
  }

  private void observeRead(CompletableFuture<List<R>> read) {
    isBusy = true;
    Futures.observe(
        loop,
        read.thenApply(
            records -> {
              priorHash = reader.requireConsecutive(chain, records, getReadSequence(), priorHash);
              return records;
            }),
        records -> {
          isBusy = false;
          failure = null;
          buffer.addAll(records);
          if (!buffer.isEmpty()) {
            completeWaiter(List.copyOf(buffer));
          }
          fillBuffer();
        },
        cause -> {
          isBusy = false;
          failure = cause;
          isFailureReported = false;
          closeStream();
          unverified.clear();
          prefetchedPages.clear();
          reportFailure(cause);
        });
  }

  private void openStream() {
    emptyStreamCount++;
    lag.recordOpening(getMonotonicMillis());
    stream =
        reader.openStream(chain, getReadSequence(), this::acceptStreamed, this::reconnectLater);
  }

  private void acceptStreamed(List<StreamCall.Frame> frames) {
    emptyStreamCount = 0;
    unverified.addFrames(frames, getMonotonicMillis());
    if (unverified.isFull()) {
      suspendStream();
    }
    fillBuffer();
  }

  private void verifyStreamed() {
    StreamBuffer.Batch<R> batch;
    try {
      batch = unverified.takeBatch(PAGE_SIZE);
    } catch (MalformedException unused) {
      unverified.clear();
      closeStream();
      scheduleRead(RECONNECT_BACKOFF.computeDelay(++malformedStreamCount, 0, loop.getRandom()));
      return;
    }
    malformedStreamCount = 0;
    leaveIfLagging(batch);
    observeRead(
        reader
            .verifyRecords(chain, batch.records(), Deadline.after(loop, READ_TIMEOUT))
            .thenApply(unused -> batch.records()));
  }

  private void leaveIfLagging(StreamBuffer.Batch<R> batch) {
    List<R> records = batch.records();
    if (reader.usesGateways()) {
      if (lag.recordArrival(chain.getTime(records.get(records.size() - 1)), batch.arrivalMillis())
          && stream instanceof StreamCall call
          && call.tryLeaveGateway()) {
        stream = null;
      }
      return;
    }
    long arrivalTime = loop.currentTimeMillis() - (getMonotonicMillis() - batch.arrivalMillis());
    for (R record : records) {
      boolean isLagging = arrivalTime - chain.getTime(record) > MAX_STREAM_LAG_MILLIS;
      laggingRecordCount = isLagging ? laggingRecordCount + 1 : 0;
    }
    if (laggingRecordCount >= PAGE_SIZE) {
      laggingRecordCount = 0;
      closeStream();
    }
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
  }

  private void reconnectLater() {
    if (!(stream instanceof StreamCall ended && reader.usesGateways() && tryResume(ended))) {
      headSequence = Long.MAX_VALUE;
      int retryAfterMillis = stream instanceof StreamCall call ? call.getRetryAfterMillis() : 0;
      scheduleRead(
          RECONNECT_BACKOFF.computeDelay(emptyStreamCount, retryAfterMillis, loop.getRandom()));
    }
  }

  /**
   * Reopens a gateway's stream, or returns false if a page must find out why it ended. All of a
   * gateway's merchants come back at once. Pages would double their handshakes, and take them to
   * the payers' listener (journal/gateways.md).
   */
  private boolean tryResume(StreamCall ended) {
    if (ended.wasOpened()) {
      failure = null;
      lossTime = loop.nanoTime();
    }
    if (ended.getEndReason() == StreamCall.EndReason.EXPIRED) {
      stream = null;
      emptyStreamCount = 0;
      fillBuffer();
      return true;
    }
    if (lossTime == null || ended.getEndReason() == StreamCall.EndReason.OTHER) {
      return false;
    }
    Duration outage = Duration.ofNanos(loop.nanoTime() - lossTime);
    if (ended.getEndReason() == StreamCall.EndReason.UNAVAILABLE
        && outage.compareTo(MAX_RESUMED_OUTAGE) > 0) {
      return false;
    }
    ended.reportFailure();
    long minDelayMillis = ended.getRetryAfterMillis();
    long maxDelayMillis =
        ended.wasBusy()
            ? BUSY_RESUME_DELAY_MILLIS
            : ended.wasOpened() ? FIRST_RESUME_DELAY_MILLIS : MAX_RESUME_DELAY_MILLIS;
    scheduleRead(
        Duration.ofMillis(
            minDelayMillis
                + loop.getRandom()
                    .nextLong(Math.max(minDelayMillis, maxDelayMillis - minDelayMillis))));
    if (outage.compareTo(MIN_REPORTED_OUTAGE) >= 0) {
      failure =
          new ApiException(
              ErrorCode.UNAVAILABLE,
              "no gateway has served the stream of %s for %d ms"
                  .formatted(reader.getChannel(), outage.toMillis()));
      isFailureReported = false;
      reportFailure(failure);
    }
    return true;
  }

  private void scheduleRead(Duration delay) {
    stream =
        loop.schedule(
            delay,
            () -> {
              stream = null;
              fillBuffer();
            });
  }

  /** Stops the input until the consumer has caught up. */
  private void suspendStream() {
    closeStream();
    if (reader.usesGateways()) {
      headSequence = 0;
    }
  }

  /** The next read is a page, which finds the head, the leader and the server's time again. */
  private void closeStream() {
    headSequence = Long.MAX_VALUE;
    if (stream != null) {
      stream.cancel();
      stream = null;
    }
  }

  private void endWait(CompletableFuture<List<R>> expired) {
    if (failure == null || (stream instanceof StreamCall call && call.wasOpened())) {
      expired.complete(List.of());
    } else {
      expired.completeExceptionally(failure);
    }
  }

  private void completeWaiter(List<R> records) {
    if (waiter != null) {
      waiter.complete(records);
    }
  }

  private void reportFailure(Throwable cause) {
    if (waiter != null && !waiter.isDone()) {
      isFailureReported = true;
      waiter.completeExceptionally(cause);
    }
  }
}
