package io.nereid.gateway;

import io.nereid.peer.api.ChannelRead;
import io.nereid.peer.api.Operation;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Route;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Router;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Serves operations on one of a gateway's loops, by calling other nodes. Owned by that loop. */
final class Routes {

  /** Must complete {@code reply} with the encoded result, or throw an {@link ApiException}. */
  interface Handler<A> {
    void handle(HttpRequest request, A arguments, Reply<Bytes> reply);
  }

  private final Router router;
  private final Front front;
  private final Backends backends;
  private final ReadGuard readGuard;

  Routes(Router router, Front front, Backends backends, ReadGuard readGuard) {
    this.router = router;
    this.front = front;
    this.backends = backends;
    this.readGuard = readGuard;
  }

  /**
   * Adds the route of {@code operation}, which runs at the backend that {@code selector} returns.
   */
  <A> void forward(Operation<A, ?> operation, Function<A, Backend> selector) {
    add(
        operation,
        (_, arguments, reply) ->
            front.call(selector.apply(arguments), operation, arguments, reply));
  }

  /** Adds a read of a channel at its zone's leader. */
  <A> void forwardRead(Operation<A, ?> operation, Function<A, ChannelRead> getRead) {
    addRead(
        operation,
        getRead,
        (_, arguments, reply) ->
            front.call(
                backends.getZone(getRead.apply(arguments).channel().zone()).replicas(),
                operation,
                arguments,
                reply));
  }

  /** Like {@link #add}, for a read that the {@link ReadGuard} admits. */
  <A> void addRead(
      Operation<A, ?> operation, Function<A, ChannelRead> getRead, Handler<A> handler) {
    add(
        operation,
        (request, arguments, reply) ->
            handler.handle(
                request,
                arguments,
                readGuard.admit(getRead.apply(arguments).channel(), arguments, reply)));
  }

  <A> void add(Operation<A, ?> operation, Handler<A> handler) {
    Route<A> route = operation.requireRoute();
    router.addRoute(
        route.method(),
        route.pathTemplate(),
        (exchange, path) -> {
          HttpRequest request = exchange.getRequest();
          Reply<Bytes> reply = route.createGatewayReply(front.getLoop(), exchange);
          Consumer<Supplier<A>> start =
              arguments -> {
                exchange.takeBody();
                try {
                  handler.handle(request, arguments.get(), reply);
                } catch (RuntimeException e) {
                  reply.fail(Router.toApiError(e, request.path()));
                }
              };
          if (request.body().size() <= GatewayLimits.MAX_INLINE_BODY_BYTES) {
            start.accept(() -> route.parser().parse(request, path));
          } else {
            // The server's budget for bodies bounds these tasks.
            front.getLoop().compute(() -> parseEagerly(route, request, path), start);
          }
        });
  }

  /** Returns a supplier of the arguments, or of the parser's exception. */
  private static <A> Supplier<A> parseEagerly(
      Route<A> route, HttpRequest request, List<String> path) {
    try {
      A arguments = route.parser().parse(request, path);
      return () -> arguments;
    } catch (RuntimeException e) {
      return () -> {
        throw e;
      };
    }
  }
}
