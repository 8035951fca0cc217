package io.nereid.testkit.merchant;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.netty.HttpLimits;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends JSON requests to the first of several equal servers that answers. Owned by the event loop.
 */
record JsonCalls(EventLoop loop, HttpClient http) {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Starts at {@code urls[index mod size]}, and fails if none answers 200. */
  CompletableFuture<Bytes> post(
      List<String> urls, int index, String path, Map<String, String> headers, Bytes body) {
    return send(urls, index, new HttpRequest("POST", path, Map.of(), headers, body));
  }

  /** Like {@link #post}, for any {@code request}. */
  CompletableFuture<Bytes> send(List<String> urls, int index, HttpRequest request) {
    CompletableFuture<Bytes> result = new CompletableFuture<>();
    sendRequest(urls, index, urls.size(), request, result);
    return result;
  }

  /** Passes the request of {@code exchange} on, and its response back. */
  CompletableFuture<Bytes> forward(
      HttpExchange exchange, List<String> urls, int index, Map<String, String> addedHeaders) {
    HttpRequest request = exchange.getRequest();
    Map<String, String> headers = new HashMap<>(request.headers());
    headers
        .keySet()
        .removeIf(name -> !name.startsWith("webhook-") && !name.equals("idempotency-key"));
    headers.putAll(addedHeaders);
    return post(urls, index, request.path(), headers, request.body())
        .whenComplete((body, failure) -> respond(exchange, body, failure));
  }

  static void respond(HttpExchange exchange, Bytes body, @Nullable Throwable failure) {
    exchange.respond(
        failure == null ? 200 : 503,
        Map.of(),
        failure == null ? body.array() : Json.encode(failure.toString()));
  }

  static String listen(NettyEventLoop loop, Router router) {
    return "http://127.0.0.1:"
        + new NettyHttpServer(loop, router, null, HttpLimits.DEFAULT)
            .listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .getPort();
  }

  private void sendRequest(
      List<String> urls,
      int index,
      int attemptsLeft,
      HttpRequest request,
      CompletableFuture<Bytes> result) {
    Consumer<IOException> onFailure =
        failure -> {
          if (attemptsLeft > 1) {
            sendRequest(urls, index + 1, attemptsLeft - 1, request, result);
          } else {
            result.completeExceptionally(failure);
          }
        };
    http.fetch(
        urls.get(index % urls.size()),
        request,
        TIMEOUT,
        response -> {
          if (response.status() == 200) {
            result.complete(response.body());
          } else {
            onFailure.accept(
                new IOException(
                    request.path()
                        + " answered "
                        + response.status()
                        + ": "
                        + new String(response.body().array(), StandardCharsets.UTF_8)));
          }
        },
        onFailure);
  }
}
