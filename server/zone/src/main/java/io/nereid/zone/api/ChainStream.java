package io.nereid.zone.api;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import io.nereid.zone.leader.ChannelWatchers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Streams one chain as NDJSON: it pages to the head, then reads again whenever the channel changes.
 * One page is in memory at a time, so a slow reader only delays itself.
 */
final class ChainStream implements ChannelWatchers.Watcher {
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(5);
  private static final int MIN_PAGE_LIMIT = 8;
  private static final int MAX_PAGE_LIMIT = 500;

  /** Consecutive records, of a chain whose head is {@code headSequence}. */
  record Page(List<?> records, long headSequence) {}

  private final ScopedLoop loop;
  private final HttpExchange exchange;
  private final StreamBudget budget;

  /** Outlives the stream, so that a page in progress still returns its share of the budget. */
  private final EventLoop nodeLoop;

  private final ChannelWatchers watchers;
  private final Address channel;
  private final long expiresAt;
  private final BiConsumer<PageQuery, Reply<Page>> source;
  private long nextSequence;
  private int pageLimit = MIN_PAGE_LIMIT;
  private boolean changed;
  private boolean reading;

  ChainStream(
      EventLoop loop,
      HttpExchange exchange,
      StreamBudget budget,
      ChannelWatchers watchers,
      PageQuery start,
      ReadAuthorization token,
      BiConsumer<PageQuery, Reply<Page>> source) {
    this.loop = new ScopedLoop(loop);
    this.exchange = exchange;
    this.budget = budget;
    this.nodeLoop = loop;
    this.watchers = watchers;
    this.channel = start.channel();
    this.nextSequence = start.from();
    this.source = source;
    Delegation delegation = token.delegation();
    this.expiresAt =
        Math.min(
            token.request().expiresAt(),
            delegation == null ? Long.MAX_VALUE : delegation.terms().expiresAt());
  }

  void start() {
    if (!watchers.add(channel, this)) {
      Responses.sendError(
          exchange, ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many streams are open", 1_000));
      return;
    }
    exchange.startStream(200, Map.of("content-type", "application/x-ndjson"));
    loop.scheduleRepeating(
        KEEP_ALIVE_INTERVAL,
        () -> {
          if (checkOpen() && !reading) {
            exchange.write(new byte[] {'\n'});
          }
        });
    onChanged();
  }

  @Override
  public void onChanged() {
    changed = true;
    readNextPage();
  }

  @Override
  public void onClosed() {
    loop.cancel();
    watchers.remove(channel, this);
    exchange.end();
  }

  private boolean checkOpen() {
    if (exchange.isOpen() && loop.currentTimeMillis() <= expiresAt) {
      return true;
    }
    onClosed();
    return false;
  }

  private void readNextPage() {
    if (reading || !changed || !checkOpen()) {
      return;
    }
    reading = true;
    int limit = pageLimit;
    budget.acquire(limit, () -> fetchPage(limit));
  }

  private void fetchPage(int limit) {
    if (!checkOpen()) {
      budget.release(limit);
      return;
    }
    changed = false;
    source.accept(
        new PageQuery(channel, nextSequence, limit, null),
        new Reply<>() {
          @Override
          public void succeed(Page page) {
            nextSequence += page.records.size();
            long backlog = page.headSequence - nextSequence + 1;
            changed |= backlog > 0;
            pageLimit =
                Math.clamp(backlog + 2L * page.records.size(), MIN_PAGE_LIMIT, MAX_PAGE_LIMIT);
            nodeLoop.compute(
                () -> encodeLines(page),
                lines -> {
                  budget.release(limit);
                  loop.execute(() -> writePage(lines));
                });
          }

          @Override
          public void fail(ApiError error) {
            budget.release(limit);
            onClosed();
          }
        });
  }

  private void writePage(byte[] lines) {
    if (lines.length > 0) {
      exchange.write(lines);
    }
    exchange.runWhenWritable(
        () -> {
          reading = false;
          readNextPage();
        });
  }

  private static byte[] encodeLines(Page page) {
    Encoder lines = new Encoder();
    page.records.forEach(record -> lines.writeRaw(Json.encode(record)).writeByte('\n'));
    return lines.toByteArray();
  }
}
