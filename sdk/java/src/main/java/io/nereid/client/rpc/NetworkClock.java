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

  private record ServerTime(long timeMicros) {}

  private final EventLoop loop;
  private final ServerGroup servers;
  private @Nullable CompletableFuture<?> lastRead;
  private long lastReadLocalMillis;
  private long offsetMillis;

  NetworkClock(ServerGroup servers) {
    this.loop = servers.loop();
    this.servers = servers;
  }

  /** Asks a server at most once a minute. Offline, it keeps the last correction. */
  public CompletableFuture<Instant> readTime() {
    long localMillis = loop.currentTimeMillis();
    if (lastRead == null || Math.abs(localMillis - lastReadLocalMillis) > MAX_SAMPLE_AGE_MILLIS) {
      lastReadLocalMillis = localMillis;
      lastRead =
          servers
              .getJson("/v1/time", Map.of(), ServerTime.class, READ_TIMEOUT)
              .thenAccept(
                  time ->
                      offsetMillis =
                          TimeUnit.MICROSECONDS.toMillis(time.timeMicros)
                              - loop.currentTimeMillis())
              .exceptionally(unused -> null);
    }
    return lastRead.thenApply(
        unused -> Instant.ofEpochMilli(loop.currentTimeMillis() + offsetMillis));
  }
}
