package io.nereid.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetryingCallTest {
  private static final int CHUNK_COUNT = 60;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addClient("client", _ -> {}).getLoop();
  private int requestCount;

  @Test
  void responseThatKeepsArrivingOutlastsTheTimeout() {
    CompletableFuture<Integer> size = fetchSlowly(CHUNK_COUNT);
    simulation.runUntil(size::isDone, Duration.ofMinutes(2));

    assertThat(size).isCompletedWithValue(CHUNK_COUNT);
    assertThat(requestCount).isEqualTo(1);
  }

  @Test
  void responseThatStallsIsRepeatedUntilTheTimeout() {
    CompletableFuture<Integer> size = fetchSlowly(1);
    simulation.runUntil(size::isDone, Duration.ofSeconds(13));

    assertThat(Futures.hasCode(size.exceptionNow(), ErrorCode.UNAVAILABLE)).isTrue();
    assertThat(requestCount).isEqualTo(2);
  }

  /** The server sends one byte a second, and stalls unless it reaches {@link #CHUNK_COUNT}. */
  private CompletableFuture<Integer> fetchSlowly(int sentCount) {
    HttpClient http =
        (_, _, _, listener) -> {
          requestCount++;
          loop.execute(() -> listener.onHeaders(200, Map.of()));
          for (int second = 1; second <= sentCount; second++) {
            loop.schedule(Duration.ofSeconds(second), () -> listener.onData(new byte[1]));
          }
          if (sentCount == CHUNK_COUNT) {
            loop.schedule(Duration.ofSeconds(sentCount + 1L), listener::onEnd);
          }
          return () -> {};
        };
    return ServerGroup.ofUrl(loop, http, "http://server.invalid")
        .fetch(HttpRequest.ofGet("/"), body -> body.length, Duration.ofSeconds(10));
  }
}
