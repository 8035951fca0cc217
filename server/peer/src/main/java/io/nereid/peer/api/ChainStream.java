package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.json.JsonTranscoder;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import java.lang.classfile.Label;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams one chain as NDJSON, with no gap or duplicate. It writes the records that are pushed to
 * it, and reads pages for those that it missed. Its memory is bounded, so a slow reader only delays
 * itself. Owned by the event loop.
 */
public final class ChainStream {
  public static final ApiError TOO_MANY_STREAMS =
      ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many streams are open", 1_000);

  /** Of the pages that one stream reads at a time, together. */
  private static final int MAX_FETCHED_RECORDS = 4 * PageFetch.MAX_PAGE_LIMIT;

  /** About 0.3 ms of work. For fewer, a worker would only add two wake-ups. */
  private static final int MAX_INLINE_RECORDS = 64;

  private static final long MIN_RETRY_MILLIS = 100;
  private static final long MAX_RETRY_MILLIS = 2_000;

  /** A keep-alive that was due during a failover follows before the client's timeout. */
  private static final Duration KEEP_ALIVE_RETRY_DELAY = Duration.ofSeconds(2);

  /** Without {@code x-accel-buffering}, nginx would hold the records back. */
  private static final Map<String, String> HEADERS =
      Map.of("content-type", "application/x-ndjson", "x-accel-buffering", "no");

  /** Where a stream's records come from. */
  public interface Source {
    /** Reads at most {@code limit} consecutive records. */
    void readPage(long from, int limit, Reply<List<?>> reply);

    /** Returns false if a record could be missing now. The stream then sends no keep-alive. */
    boolean isCurrent();

    void unsubscribe();

    /** Appends the JSON of a record that this source pushed or read. It runs on any thread. */
    default void writeRecord(Encoder out, Object record) {
      if (record instanceof CreditRecord credit) {
        // Jackson allocates several times the output, and a merchant's streams read many credits.
        byte[] encoded = Codec.of(CreditRecord.class).encode(credit);
        JsonTranscoder.transcode(CreditRecord.class, new Decoder(encoded), out);
      } else {
        out.writeRaw(Json.encode(record));
      }
    }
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
  private Cancellable timer = () -> {};
  private long writeTime;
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
   * @param record that element, if the caller has it
   */
  public void advance(long sequence, @Nullable Object record) {
    if (!checkOpen()) {
      return;
    }
    if (!isStarted) {
      isStarted = true;
      exchange.startStream(200, HEADERS);
      exchange.setDisconnectListener(this::checkOpen);
      writeTime = context.loop.nanoTime();
      scheduleKeepAlive(context.keepAliveInterval.toNanos());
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

  private void scheduleKeepAlive(long delayNanos) {
    long remainingNanos = deadlineNanos - context.loop.nanoTime();
    timer =
        context.loop.schedule(
            Duration.ofNanos(Math.clamp(remainingNanos, 1, delayNanos)), this::sendKeepAliveIfDue);
  }

  /** A record shows as well as a keep-alive that the stream works. */
  private void sendKeepAliveIfDue() {
    if (!checkOpen()) {
      return;
    }
    long intervalNanos = context.keepAliveInterval.toNanos();
    long silenceNanos = context.loop.nanoTime() - writeTime;
    if (silenceNanos < intervalNanos) {
      scheduleKeepAlive(intervalNanos - silenceNanos);
    } else if (source.isCurrent() && retryMillis == MIN_RETRY_MILLIS) {
      // A retry delay above its minimum would show that a page cannot be read.
      write(new byte[] {'\n'});
      scheduleKeepAlive(intervalNanos);
    } else {
      scheduleKeepAlive(KEEP_ALIVE_RETRY_DELAY.toNanos());
    }
  }

  private void write(byte[] lines) {
    writeTime = context.loop.nanoTime();
    exchange.write(lines);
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
    Consumer<byte[]> send =
        lines -> {
          onEncoded.run();
          write(lines);
          exchange.runWhenWritable(this::resume);
        };
    if (records.size() <= MAX_INLINE_RECORDS) {
      send.accept(encodeLines(records));
    } else {
      context.loop.compute(() -> encodeLines(records), send);
    }
  }

  private byte[] encodeLines(List<?> records) {
    return Encoder.collectBytes(
        out -> {
          for (Object record : records) {
            source.writeRecord(out, record);
            out.writeByte('\n');
          }
        });
  }

  private void resume() {
    isBusy = false;
    sendRecords();
  }
}
