package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import java.lang.classfile.Label;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends an operation's encoded result or its error as an HTTP response. Owned by the event loop.
 */
final class HttpReply implements Reply<Bytes> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpReply.class);

  /** Takes about 0.2 ms to convert. A larger result would delay the loop's payments. */
  private static final int MAX_INLINE_BYTES = 64 << 10;

  private final EventLoop loop;
  private final HttpExchange exchange;
  private final Route.Renderer renderer;
  private final Map<String, String> headers = new TreeMap<>();
  private final boolean isGateway;
  private final long startTime;
  private boolean isComplete;

  HttpReply(EventLoop loop, HttpExchange exchange, Route.Renderer renderer, boolean isGateway) {
    this.isGateway = isGateway;
    this.startTime = loop.nanoTime();
    this.loop = loop;
    this.exchange = exchange;
    this.renderer = renderer;
  }

  @Override
  public void addLabel(Label label) {
    label.addTo(headers);
  }

  @Override
  public void setTrace(PaymentTrace trace) {
    headers.put(
        PaymentTrace.HEADER_NAME,
        isGateway ? trace.formatHeader(loop.nanoTime() - startTime) : trace.formatHeader());
  }

  @Override
  public boolean isAwaited() {
    return !isComplete && exchange.isOpen();
  }

  @Override
  public void succeed(Bytes result) {
    if (!isAwaited()) {
      return;
    }
    isComplete = true;
    HttpRequest request = exchange.getRequest();
    if (result.size() <= MAX_INLINE_BYTES) {
      send(render(request, result));
    } else {
      loop.compute(() -> render(request, result), this::send);
    }
  }

  @Override
  public void fail(ApiError error) {
    if (!isComplete) {
      isComplete = true;
      Responses.sendError(exchange, error);
    }
  }

  /** A result that cannot be converted fails its request only. */
  private Optional<Route.Content> render(HttpRequest request, Bytes result) {
    try {
      return Optional.of(renderer.render(request, result));
    } catch (RuntimeException e) {
      LOG.error("Cannot convert the result of {}", request.path(), e);
      return Optional.empty();
    }
  }

  private void send(Optional<Route.Content> content) {
    if (content.isEmpty()) {
      Responses.sendError(exchange, Router.INTERNAL_ERROR);
    } else {
      headers.put("content-type", content.get().type());
      exchange.respond(200, headers, content.get().body().array());
    }
  }
}
