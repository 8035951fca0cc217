package io.nereid.runtime.http;

import java.util.Map;
import java.util.concurrent.Executor;

/** The core loop's view of a client loop's exchange, for the routes that answer in one piece. */
public final class RelayedExchange implements HttpExchange {
  private final HttpExchange target;
  private final HttpRequest request;
  private final Executor executor;
  private boolean isComplete;

  /** Must be called on the loop of {@code target}, to which {@code executor} leads. */
  public RelayedExchange(HttpExchange target, Executor executor) {
    this.target = target;
    this.request = target.getRequest();
    this.executor = executor;
  }

  @Override
  public HttpRequest getRequest() {
    return request;
  }

  @Override
  public void respond(int status, Map<String, String> headers, byte[] body) {
    isComplete = true;
    executor.execute(() -> target.respond(status, headers, body));
  }

  @Override
  public boolean isOpen() {
    return !isComplete;
  }

  @Override
  public void startStream(int status, Map<String, String> headers) {
    throw createStreamError();
  }

  @Override
  public void write(byte[] chunk) {
    throw createStreamError();
  }

  @Override
  public void end() {
    throw createStreamError();
  }

  @Override
  public void runWhenWritable(Runnable task) {
    throw createStreamError();
  }

  private UnsupportedOperationException createStreamError() {
    return new UnsupportedOperationException(request.path() + " cannot stream from the core loop");
  }
}
