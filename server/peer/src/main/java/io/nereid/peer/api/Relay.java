package io.nereid.peer.api;

import io.nereid.runtime.http.Router;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** Runs a part of a request on the event loop that owns a server's state. */
public interface Relay {
  /** For a server with one loop. */
  Relay DIRECT = Relay::runGuarded;

  /**
   * Runs {@code task} there, with a reply that completes {@code reply} on the caller's loop. An
   * exception of {@code task} fails that reply.
   */
  <T> void call(Reply<T> reply, Consumer<Reply<T>> task);

  /** A defect fails that request only: any client could stop every replica. */
  static <T> void runGuarded(Reply<T> reply, Consumer<Reply<T>> task) {
    try {
      task.accept(reply);
    } catch (UncheckedIOException diskFailure) {
      throw diskFailure;
    } catch (RuntimeException e) {
      reply.fail(Router.toApiError(e, "a relayed call"));
    }
  }
}
