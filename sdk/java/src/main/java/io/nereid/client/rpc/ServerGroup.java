package io.nereid.client.rpc;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends idempotent requests to a group of servers. A call fails with the server's ApiException, or
 * with {@code UNAVAILABLE} once its timeout elapses. Nothing is verified at this level.
 */
public record ServerGroup(EventLoop loop, HttpClient http, ServerSelector selector) {
  public static ServerGroup ofUrl(EventLoop loop, HttpClient http, String url) {
    return new ServerGroup(loop, http, new ServerSelector(url, List.of(url), 0));
  }

  /** Returns one group for each server of this group. */
  public List<ServerGroup> split() {
    return selector.getUrls().stream().map(url -> ofUrl(loop, http, url)).toList();
  }

  public <T> CompletableFuture<T> getJson(
      String path, Map<String, String> query, Class<T> type, Duration timeout) {
    HttpRequest request = new HttpRequest("GET", path, query, Map.of(), Bytes.EMPTY);
    return fetch(request, body -> Json.decode(body, type), timeout);
  }

  public <T> CompletableFuture<T> postJson(
      String path, Object value, Class<T> type, Duration timeout) {
    HttpRequest request = createPost(path, "application/json", Json.encode(value));
    return fetch(request, body -> Json.decode(body, type), timeout);
  }

  /** Passes the body of the first successful response to {@code decoder}. */
  public <T> CompletableFuture<T> fetch(
      HttpRequest request, Function<byte[], T> decoder, Duration timeout) {
    return fetch(request, BodyReader.MAX_BUFFERED_BYTES, decoder, timeout);
  }

  /** Like the other {@code fetch}, for a body of up to {@code maxBytes}. */
  public <T> CompletableFuture<T> fetch(
      HttpRequest request, int maxBytes, Function<byte[], T> decoder, Duration timeout) {
    return new RetryingCall<>(this, request, unused -> BodyReader.buffer(maxBytes, decoder))
        .start(timeout);
  }

  static HttpRequest createPost(String path, String contentType, byte[] body) {
    return new HttpRequest(
        "POST", path, Map.of(), Map.of("content-type", contentType), new Bytes(body));
  }
}
