package io.nereid.client.rpc;

import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The local clock, corrected by a server's. Owned by the event loop. */
public final class NetworkClock {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);
  private static final int MAX_HEDGED_SERVERS = 4;
  private static final long MAX_SAMPLE_AGE_MILLIS = 60_000;

  /** From a failed read's start, so that offline only some calls wait. */
  private static final long MAX_FAILURE_AGE_MILLIS = 2 * READ_TIMEOUT.toMillis();

  /** Clocks that differ by less agree. */
  private static final long MAX_SKEW_MILLIS = 10_000;

  private record ServerTime(long timeMicros) {}

  private final EventLoop loop;
  private final ServerGroup servers;
  private final LedgerHttpClient ledger;
  private @Nullable CompletableFuture<?> lastRead;
  private long lastReadLocalMillis;
  private long offsetMillis;

  NetworkClock(ServerGroup servers, LedgerHttpClient ledger) {
    this.ledger = ledger;
    this.loop = servers.loop();
    this.servers = servers;
  }

  /**
   * Asks a server unless one has answered in the last minute. Offline, it keeps the last
   * correction.
   */
  public CompletableFuture<Instant> readTime() {
    long localMillis = loop.currentTimeMillis();
    if (lastRead == null
        || Math.abs(localMillis - lastReadLocalMillis)
            > (lastRead.isCompletedExceptionally()
                ? MAX_FAILURE_AGE_MILLIS
                : MAX_SAMPLE_AGE_MILLIS)) {
      lastReadLocalMillis = localMillis;
      lastRead = fetchOffset().thenAccept(offset -> offsetMillis = offset);
    }
    return lastRead.handle(
        (unused, ignored) -> Instant.ofEpochMilli(loop.currentTimeMillis() + offsetMillis));
  }

  /** Like {@link #readTime}, but it always asks a server, and fails without an answer. */
  public CompletableFuture<Instant> fetchTime() {
    return fetchOffset()
        .thenApply(offset -> Instant.ofEpochMilli(loop.currentTimeMillis() + offset));
  }

  private CompletableFuture<Long> fetchOffset() {
    return fetchServerTime()
        .thenCompose(
            time ->
                confirmOffset(
                    TimeUnit.MICROSECONDS.toMillis(time.timeMicros) - loop.currentTimeMillis()));
  }

  /** A call leaves a silent server only after {@link #READ_TIMEOUT}, so others are asked too. */
  private CompletableFuture<ServerTime> fetchServerTime() {
    CompletableFuture<ServerTime> time = requestTime(servers, READ_TIMEOUT).copy();
    loop.schedule(
        HEDGE_DELAY,
        () -> {
          if (!time.isDone()) {
            for (ServerGroup server : servers.split().stream().limit(MAX_HEDGED_SERVERS).toList()) {
              Futures.observe(
                  loop,
                  requestTime(server, READ_TIMEOUT.minus(HEDGE_DELAY)),
                  time::complete,
                  unused -> {});
            }
          }
        });
    return time;
  }

  private static CompletableFuture<ServerTime> requestTime(ServerGroup group, Duration timeout) {
    return group.getJson("/v1/time", Map.of(), ServerTime.class, timeout);
  }

  /**
   * If a server and the local clock disagree, either may be wrong, and the ledger's block decides.
   */
  private CompletableFuture<Long> confirmOffset(long serverOffset) {
    if (Math.abs(serverOffset) <= MAX_SKEW_MILLIS) {
      return CompletableFuture.completedFuture(serverOffset);
    }
    return ledger
        .getCurrentHead(READ_TIMEOUT)
        .thenApply(head -> head.signedHeader().header().time() - loop.currentTimeMillis())
        .exceptionally(unused -> serverOffset)
        .thenApply(
            ledgerOffset ->
                Math.abs(ledgerOffset - serverOffset) <= Math.abs(ledgerOffset) ? serverOffset : 0);
  }
}
