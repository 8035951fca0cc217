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
  private static final long MAX_SAMPLE_AGE_MILLIS = 60_000;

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

  /** Asks a server at most once a minute. Offline, it keeps the last correction. */
  public CompletableFuture<Instant> readTime() {
    long localMillis = loop.currentTimeMillis();
    if (lastRead == null || Math.abs(localMillis - lastReadLocalMillis) > MAX_SAMPLE_AGE_MILLIS) {
      lastReadLocalMillis = localMillis;
      lastRead =
          fetchOffset().thenAccept(offset -> offsetMillis = offset).exceptionally(unused -> null);
    }
    return lastRead.thenApply(
        unused -> Instant.ofEpochMilli(loop.currentTimeMillis() + offsetMillis));
  }

  /** Like {@link #readTime}, but it always asks a server, and fails without an answer. */
  public CompletableFuture<Instant> fetchTime() {
    return fetchOffset()
        .thenApply(offset -> Instant.ofEpochMilli(loop.currentTimeMillis() + offset));
  }

  private CompletableFuture<Long> fetchOffset() {
    return servers
        .getJson("/v1/time", Map.of(), ServerTime.class, READ_TIMEOUT)
        .thenCompose(
            time ->
                confirmOffset(
                    TimeUnit.MICROSECONDS.toMillis(time.timeMicros) - loop.currentTimeMillis()));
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
