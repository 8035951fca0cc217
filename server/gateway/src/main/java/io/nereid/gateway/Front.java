package io.nereid.gateway;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.Reply;
import io.nereid.peer.gateway.SubscriptionTopics;
import io.nereid.peer.gateway.TunnelTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.Mailbox;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Router;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * The link between one event loop that serves clients and the core loop, which owns the peer
 * connections. Call it on the former, where its callbacks run too.
 */
final class Front {
  private final CoreQueue toCore;
  private final Mailbox<Runnable> fromCore;

  Front(EventLoop loop, EventLoop coreLoop, CoreQueue toCore) {
    this.toCore = toCore;
    this.fromCore = new Mailbox<>(coreLoop, loop, Runnable::run);
  }

  /** Sends {@code request} to the backend that {@code selector} returns on the core loop. */
  void send(Supplier<Backend> selector, HttpRequest request, ResponseListener listener) {
    ResponseListener relay =
        new ResponseListener() {
          @Override
          public void onPart(TunnelTopics.ResponsePart part) {
            fromCore.post(() -> deliverPart(listener, part));
          }

          @Override
          public void onFailure(ApiError error) {
            fromCore.post(() -> listener.onFailure(error));
          }
        };
    toCore.post(() -> selector.get().send(request, relay));
  }

  /** A response that cannot be converted fails its request only. */
  private static void deliverPart(ResponseListener listener, TunnelTopics.ResponsePart part) {
    try {
      listener.onPart(part);
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(Front.class).error("Cannot pass on a node's response", e);
      listener.onFailure(Router.INTERNAL_ERROR);
    }
  }

  /** Like {@link #send}, for a response in one part. An error response fails {@code reply}. */
  void fetch(
      Supplier<Backend> selector, HttpRequest request, Reply<TunnelTopics.ResponsePart> reply) {
    send(
        selector,
        request,
        new ResponseListener() {
          @Override
          public void onPart(TunnelTopics.ResponsePart part) {
            if (part.status() == 200) {
              reply.succeed(part);
            } else {
              reply.fail(Backend.decodeError(part));
            }
          }

          @Override
          public void onFailure(ApiError error) {
            reply.fail(error);
          }
        });
  }

  /** Passes a chain's events to {@code listener}, until the result is cancelled. */
  Cancellable subscribe(
      ZoneSession session,
      ReadAuthorization token,
      ChainName chain,
      Consumer<SubscriptionTopics.Event> listener) {
    ZoneSession.Subscriber subscriber =
        new ZoneSession.Subscriber(
            token, chain, event -> fromCore.post(() -> listener.accept(event)));
    toCore.post(() -> session.subscribe(subscriber));
    return () -> toCore.post(() -> session.unsubscribe(subscriber));
  }
}
