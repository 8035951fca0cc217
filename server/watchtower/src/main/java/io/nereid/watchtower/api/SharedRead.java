package io.nereid.watchtower.api;

import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Answers many requests with one read that starts after they arrive, so that its cost does not
 * depend on how many requests a client holds open. Owned by the event loop.
 */
final class SharedRead<T> {
  private static final Duration MIN_INTERVAL = Duration.ofMillis(100);

  private final EventLoop loop;
  private final Consumer<Reply<T>> read;

  /** The server's limit on connections bounds these. */
  private List<HttpExchange> waiting = new ArrayList<>();

  private boolean isPaced;

  SharedRead(EventLoop loop, Consumer<Reply<T>> read) {
    this.loop = loop;
    this.read = read;
  }

  void addRequest(HttpExchange exchange) {
    waiting.add(exchange);
    if (!isPaced) {
      startRead();
    }
  }

  private void startRead() {
    isPaced = !waiting.isEmpty();
    if (isPaced) {
      List<HttpExchange> exchanges = waiting;
      waiting = new ArrayList<>();
      loop.schedule(MIN_INTERVAL, this::startRead);
      read.accept(createReply(loop, exchanges, () -> {}));
    }
  }

  /** Returns a reply that sends its JSON to all of {@code exchanges}, then runs {@code onSent}. */
  static <T> Reply<T> createReply(EventLoop loop, List<HttpExchange> exchanges, Runnable onSent) {
    return new Reply<>() {
      @Override
      public void succeed(T value) {
        loop.compute(
            () -> Json.encode(Objects.requireNonNull(value)),
            body -> {
              exchanges.forEach(
                  it -> it.respond(200, Map.of("content-type", "application/json"), body));
              onSent.run();
            });
      }

      @Override
      public void fail(ApiError error) {
        exchanges.forEach(exchange -> Responses.sendError(exchange, error));
        onSent.run();
      }
    };
  }
}
