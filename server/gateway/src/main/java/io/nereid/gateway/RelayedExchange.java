package io.nereid.gateway;

import io.nereid.runtime.Mailbox;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import java.util.Map;

/** The core loop's view of a client loop's exchange, for the routes that answer in one piece. */
final class RelayedExchange implements HttpExchange {
  private final HttpExchange target;
  private final HttpRequest request;
  private final Mailbox<Runnable> mailbox;
  private boolean isComplete;

  /** Must be called on the loop of {@code target}, to which {@code mailbox} leads. */
  RelayedExchange(HttpExchange target, Mailbox<Runnable> mailbox) {
    this.target = target;
    this.request = target.getRequest();
    this.mailbox = mailbox;
  }

  @Override
  public HttpRequest getRequest() {
    return request;
  }

  @Override
  public void respond(int status, Map<String, String> headers, byte[] body) {
    isComplete = true;
    mailbox.post(() -> target.respond(status, headers, body));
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
