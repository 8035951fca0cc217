package io.nereid.gateway;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.Operation;
import io.nereid.peer.api.PaymentTrace;
import io.nereid.peer.api.Reply;
import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.Mailbox;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.RelayedExchange;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import java.lang.classfile.Label;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * The link between one event loop that serves clients and the core loop, which owns the peer
 * connections and may be the same. Call it on the former, where its callbacks run too.
 */
final class Front {
  private final EventLoop loop;
  private final Router coreRouter;
  private final Mailbox<Runnable> toCore;
  private final Mailbox<Runnable> fromCore;

  Front(EventLoop loop, EventLoop coreLoop, Router coreRouter) {
    this.loop = loop;
    this.coreRouter = coreRouter;
    this.toCore = new Mailbox<>(loop, coreLoop, Runnable::run);
    this.fromCore = new Mailbox<>(coreLoop, loop, Runnable::run);
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Runs {@code operation} at {@code backend}, and replies its encoded result. */
  <A> void call(Backend backend, Operation<A, ?> operation, A arguments, Reply<Bytes> reply) {
    Bytes encoded = new Bytes(operation.argumentCodec().encode(arguments));
    callAtCore(operation, relay -> backend.call(operation, encoded, relay), reply);
  }

  /** Runs {@code call} on the core loop, where it replies the result of {@code operation}. */
  void callAtCore(Operation<?, ?> operation, Consumer<Reply<Bytes>> call, Reply<Bytes> reply) {
    Reply<Bytes> relay =
        new Reply<>() {
          @Override
          public void addLabel(Label label) {
            fromCore.post(() -> reply.addLabel(label));
          }

          @Override
          public void setTrace(PaymentTrace trace) {
            fromCore.post(() -> reply.setTrace(trace));
          }

          @Override
          public void succeed(Bytes result) {
            fromCore.post(() -> deliverResult(operation, result, reply));
          }

          @Override
          public void fail(ApiError error) {
            fromCore.post(() -> reply.fail(error));
          }
        };
    toCore.post(() -> call.accept(relay));
  }

  /** Like {@link #call}, with a decoded result. */
  <A, R> void fetch(Backend backend, Operation<A, R> operation, A arguments, Reply<R> reply) {
    call(
        backend,
        operation,
        arguments,
        reply.continueWith(result -> reply.succeed(operation.decodeResult(result))));
  }

  /** A result that cannot be used fails its request only. */
  private static void deliverResult(Operation<?, ?> operation, Bytes result, Reply<Bytes> reply) {
    try {
      reply.succeed(result);
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(Front.class)
          .error("Cannot use a result of operation {}", operation.id(), e);
      reply.fail(Router.INTERNAL_ERROR);
    }
  }

  /** Answers {@code exchange} with a route that describes this gateway. */
  void serveAtCore(HttpExchange exchange) {
    HttpExchange relay = new RelayedExchange(exchange, fromCore::post);
    toCore.post(
        () -> {
          if (!coreRouter.dispatchGuarded(relay)) {
            Responses.sendError(relay, Router.INTERNAL_ERROR);
          }
        });
  }

  /** Passes a chain's events to {@code listener}, until the result is cancelled. */
  Cancellable subscribe(
      ZoneSession session,
      ReadAuthorization token,
      ChainName chain,
      Consumer<GatewayTopics.Event> listener) {
    GroupSession.Subscriber subscriber =
        new GroupSession.Subscriber(
            token, chain, event -> fromCore.post(() -> listener.accept(event)));
    toCore.post(() -> session.subscribe(subscriber));
    return () -> toCore.post(() -> session.unsubscribe(subscriber));
  }
}
