package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams one chain, with no gap or duplicate. It writes the records that are pushed to it, and
 * reads pages for those that it missed. Its memory is bounded, so a slow reader only delays itself.
 * Owned by the event loop.
 */
public final class ChainStream {
  public static final ApiError TOO_MANY_STREAMS =
      ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many streams are open", 1_000);

  /** Of the pages that one stream reads at a time, together. */
  private static final int MAX_FETCHED_RECORDS = 4 * PageFetch.MAX_PAGE_LIMIT;

  private static final long MIN_RETRY_MILLIS = 100;
  private static final long MAX_RETRY_MILLIS = 2_000;

  /** A keep-alive that was due during a failover follows before the client's timeout. */
  private static final Duration KEEP_ALIVE_RETRY_DELAY = Duration.ofSeconds(2);

  /** Where a stream's records come from. */
  public interface Source {
    /** Reads at most {@code limit} consecutive records. */
    void readPage(long from, int limit, Reply<List<?>> reply);

    /** Returns false if a record could be missing now. The stream then sends no keep-alive. */
    boolean isCurrent();

    void unsubscribe();
  }

  /** What the streams of one event loop share. */
  public static final class Context {
    private final EventLoop loop;
    private final Duration keepAliveInterval;
    private final PushedRecords.Pool pool = new PushedRecords.Pool();

    /** By zone, since the pages of a silent zone hold their budget until they time out. */
    private final Map<Integer, StreamBudget> budgets = new HashMap<>();

    public Context(EventLoop loop, Duration keepAliveInterval) {
      this.loop = loop;
      this.keepAliveInterval = keepAliveInterval;
    }
  }

  /** A pending {@link StateRecord} with the mark that a page has in its header. */
  record MarkedState(StateEvidence state, StateRecord.Status status, boolean finalityUnknown) {}

  private final Context context;
  private final HttpExchange exchange;
  private final long expiresAt;
  private final long deadlineNanos;
  private final Source source;
  private final StreamBudget budget;
  private final PushedRecords pushedRecords;
  private final StreamFormat format;
  private final KeepAliveSchedule keepAlives;
  private Cancellable timer = () -> {};
  private long timerTime;
  private long nextSequence;
  private long headSequence;
  private long retryMillis = MIN_RETRY_MILLIS;
  private int fetchLimit = PageFetch.MAX_PAGE_LIMIT;
  private boolean isStarted;
  private boolean isBusy;
  private boolean isClosed;

  /** The stream ends after {@code lifetime}, which this node's wall clock may not know. */
  public ChainStream(
      Context context,
      HttpExchange exchange,
      ChainName chain,
      long from,
      ReadAuthorization token,
      Duration lifetime,
      Source source) {
    this.context = context;
    this.exchange = exchange;
    this.nextSequence = from;
    this.expiresAt = token.computeExpiry();
    this.deadlineNanos = context.loop.nanoTime() + lifetime.toNanos();
    this.source = source;
    this.budget =
        context.budgets.computeIfAbsent(
            token.request().channel().zone(), _ -> new StreamBudget(context.loop));
    this.pushedRecords = new PushedRecords(context.pool);
    this.format = StreamFormat.select(exchange.getRequest(), chain);
    this.keepAlives =
        new KeepAliveSchedule(
            context.loop.nanoTime(),
            context.keepAliveInterval.toNanos(),
            format == StreamFormat.FRAMES);
  }

  /** Throws an {@link ApiException} if the server has no room for another stream. */
  public static void reserveSlot(HttpExchange exchange) {
    if (!exchange.tryReserveStreamSlot()) {
      throw new ApiException(TOO_MANY_STREAMS);
    }
  }

  public boolean isStarted() {
    return isStarted;
  }

  /**
   * Reports that the chain has reached {@code sequence}. The first call starts the response.
   *
   * @param record that element, if the caller has it. A credit may be its encoded {@code Bytes}
   */
  public void advance(long sequence, @Nullable Object record) {
    if (!checkOpen()) {
      return;
    }
    if (!isStarted) {
      isStarted = true;
      exchange.startStream(200, format.createHeaders());
      exchange.setDisconnectListener(this::checkOpen);
      keepAlives.recordKeepAlive(context.loop.nanoTime());
      scheduleKeepAlive(keepAlives.getDueTime());
    }
    headSequence = Math.max(headSequence, sequence);
    if (record != null && sequence >= nextSequence) {
      pushedRecords.add(sequence, record);
    }
    if (!isBusy && nextSequence <= headSequence) {
      isBusy = true;
      context.loop.execute(this::resume); // The records of one block share a write.
    }
  }

  /** Ends the stream, or answers with {@code error} if it has not started. */
  public void close(ApiError error) {
    if (!isClosed) {
      isClosed = true;
      timer.cancel();
      pushedRecords.clear();
      source.unsubscribe();
      if (isStarted) {
        exchange.end();
      } else {
        Responses.sendError(exchange, error);
      }
    }
  }

  private boolean checkOpen() {
    if (!exchange.isOpen() || context.loop.nanoTime() - deadlineNanos >= 0) {
      close(ApiError.of(ErrorCode.UNAUTHORIZED, "the token expired at " + expiresAt));
    }
    return !isClosed;
  }

  private void scheduleKeepAlive(long dueTime) {
    timerTime = dueTime - deadlineNanos < 0 ? dueTime : deadlineNanos;
    timer.cancel();
    timer =
        context.loop.schedule(
            Duration.ofNanos(Math.max(1, timerTime - context.loop.nanoTime())),
            this::sendKeepAliveIfDue);
  }

  /** A record shows as well as a keep-alive that the stream works. */
  private void sendKeepAliveIfDue() {
    if (!checkOpen()) {
      return;
    }
    long now = context.loop.nanoTime();
    if (now - keepAlives.getDueTime() >= 0) {
      // A retry delay above its minimum shows that a page cannot be read.
      if (source.isCurrent() && retryMillis == MIN_RETRY_MILLIS) {
        keepAlives.recordKeepAlive(now);
      } else if (!keepAlives.tryExtendInterval(now)) {
        scheduleKeepAlive(now + KEEP_ALIVE_RETRY_DELAY.toNanos());
        return;
      }
      exchange.write(format.encode(List.of(), headSequence, keepAlives.getIntervalSeconds(now)));
    }
    scheduleKeepAlive(keepAlives.getDueTime());
  }

  private void sendRecords() {
    if (isBusy || nextSequence > headSequence || !checkOpen()) {
      return;
    }
    isBusy = true;
    List<Object> records = pushedRecords.takeFrom(nextSequence);
    if (!records.isEmpty()) {
      writeRecords(records, () -> pushedRecords.release(records.size()));
      return;
    }
    long endSequence = pushedRecords.getFirstSequence(headSequence + 1);
    int limit = (int) Math.min(fetchLimit, endSequence - nextSequence);
    budget.acquire(limit, () -> fetchPage(limit));
  }

  private void fetchPage(int limit) {
    Runnable releaseBudget = () -> budget.release(limit);
    if (!checkOpen()) {
      releaseBudget.run();
      return;
    }
    PageFetch.readRecords(
        source,
        nextSequence,
        limit,
        new Reply<>() {
          private boolean isFinalityUnknown;

          @Override
          public void addLabel(Label label) {
            isFinalityUnknown |= label == Label.FINALITY_UNKNOWN;
          }

          @Override
          public void succeed(List<?> records) {
            // The pages after a short one were read in vain.
            fetchLimit = records.size() == limit ? MAX_FETCHED_RECORDS : PageFetch.MAX_PAGE_LIMIT;
            if (records.isEmpty()) {
              retryLater();
            } else {
              writeRecords(isFinalityUnknown ? markPendingStates(records) : records, releaseBudget);
            }
          }

          @Override
          public void fail(ApiError error) {
            fetchLimit = PageFetch.MAX_PAGE_LIMIT;
            if (error.outcomeKnown()) {
              close(error);
            }
            retryLater();
          }

          private void retryLater() {
            releaseBudget.run();
            long delayMillis = context.loop.getRandom().nextLong(retryMillis / 2, retryMillis);
            retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
            context.loop.schedule(Duration.ofMillis(delayMillis), ChainStream.this::resume);
          }
        });
  }

  private static List<?> markPendingStates(List<?> records) {
    return records.stream()
        .map(
            record ->
                record instanceof StateRecord state && state.status() == StateRecord.Status.PENDING
                    ? new MarkedState(state.state(), state.status(), true)
                    : record)
        .toList();
  }

  private void writeRecords(List<?> records, Runnable onEncoded) {
    nextSequence += records.size();
    retryMillis = MIN_RETRY_MILLIS;
    long now = context.loop.nanoTime();
    keepAlives.recordRecords(now);
    if (keepAlives.getDueTime() - timerTime < 0 && !isClosed) {
      scheduleKeepAlive(keepAlives.getDueTime());
    }
    long head = headSequence;
    int intervalSeconds = keepAlives.getIntervalSeconds(now);
    Supplier<byte[]> encode = () -> format.encode(records, head, intervalSeconds);
    Consumer<byte[]> send =
        bytes -> {
          onEncoded.run();
          exchange.write(bytes);
          exchange.runWhenWritable(this::resume);
        };
    if (records.size() <= format.maxInlineRecords) {
      send.accept(encode.get());
    } else {
      context.loop.compute(encode, send);
    }
  }

  private void resume() {
    isBusy = false;
    sendRecords();
  }
}
