package io.nereid.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.CompactPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HandshakeException;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.simulator.Simulation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryingCallTest {
  private static final int CHUNK_COUNT = 60;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addClient("client", _ -> {}).getLoop();
  private HttpRequest request = HttpRequest.ofGet("/");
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

  @Test
  void doublesTheRequestedWaitAfterEachRefusalForOverload() {
    byte[] refusal = Json.encode(ApiError.ofRetryable(ErrorCode.OVERLOADED, "busy", 250));
    List<Long> waits = measureWaitMillis(429, "1", refusal);

    for (int index = 0; index < waits.size(); index++) {
      long minimum = Math.min(250L << index, 2_000);
      assertThat(waits.get(index)).isBetween(minimum, 2 * minimum);
    }
    assertThat(waits.subList(3, waits.size())).hasSizeGreaterThan(5).doesNotHaveDuplicates();
  }

  @Test
  void repeatsAShedPageAtMostEightTimesIn30Seconds() {
    request =
        new HttpRequest(
            "GET", "/", Map.of(), Map.of("accept", CompactPage.CONTENT_TYPE), Bytes.EMPTY);
    byte[] refusal = Json.encode(ApiError.ofRetryable(ErrorCode.OVERLOADED, "busy", 250));

    assertThat(measureWaitMillis(429, "1", refusal))
        .hasSizeBetween(5, 8)
        .anyMatch(it -> it > 4_000);
  }

  @Test
  void obeysTheRetryAfterHeaderOfAProxy() {
    List<Long> waits = measureWaitMillis(503, "3", "<html>".getBytes(StandardCharsets.UTF_8));

    assertThat(waits).isNotEmpty().allMatch(wait -> wait >= 3_000 && wait <= 6_000);
  }

  @Test
  void treatsAResetHandshakeAsAnOverload() {
    IOException reset = new HandshakeException(new IOException("reset"), true);

    List<Long> waits = measureWaitMillis(listener -> listener.onFailure(reset));

    assertThat(waits).hasSizeBetween(4, 6);
    assertThat(waits.get(0)).isBetween(500L, 1_000L);
    assertThat(waits.get(1)).isBetween(2_000L, 4_000L);
    assertThat(waits.subList(2, waits.size()))
        .allMatch(wait -> wait >= 4_000 && wait <= 8_000)
        .doesNotHaveDuplicates();
    assertThat(waits.stream().mapToLong(Long::longValue).sum()).isGreaterThanOrEqualTo(22_000);
  }

  private List<Long> measureWaitMillis(int status, String retryAfter, byte[] body) {
    return measureWaitMillis(
        listener -> {
          listener.onHeaders(status, Map.of("retry-after", retryAfter));
          listener.onData(body);
          listener.onEnd();
        });
  }

  /** Returns the intervals between the requests of a call that gets one response for 30 s. */
  private List<Long> measureWaitMillis(Consumer<HttpClient.Listener> response) {
    List<Long> times = new ArrayList<>();
    HttpClient http =
        (_, _, _, listener) -> {
          times.add(loop.nanoTime());
          loop.execute(() -> response.accept(listener));
          return () -> {};
        };
    CompletableFuture<Integer> result =
        ServerGroup.ofUrl(loop, http, "http://server.invalid")
            .fetch(request, bytes -> bytes.length, Duration.ofSeconds(30));
    simulation.runUntil(result::isDone, Duration.ofSeconds(31));
    return IntStream.range(1, times.size())
        .mapToObj(index -> (times.get(index) - times.get(index - 1)) / 1_000_000)
        .toList();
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
