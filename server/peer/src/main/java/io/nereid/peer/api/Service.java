package io.nereid.peer.api;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Router;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The operations of a node, or of one zone of a group replica. Each is served on the node's own
 * port and to gateways. Owned by the event loop.
 */
public final class Service {
  /**
   * Must complete {@code reply}, or throw an {@link ApiException} or a {@link MalformedException}.
   */
  public interface Handler<A, R> {
    void handle(A arguments, Reply<R> reply);
  }

  private record Entry<A>(Operation<A, ?> operation, Handler<A, Bytes> handler) {
    void invoke(Bytes arguments, Reply<Bytes> reply) {
      handler.handle(operation.argumentCodec().decode(arguments.array()), reply);
    }
  }

  private final EventLoop loop;
  private final Router router;
  private final Map<Integer, Entry<?>> entries = new HashMap<>();
  private final Map<Integer, Predicate<Reply<?>>> admissions = new HashMap<>();

  public Service(EventLoop loop, Router router) {
    this.loop = loop;
    this.router = router;
  }

  public <A, R> void add(Operation<A, R> operation, Handler<A, R> handler) {
    addEncoded(
        operation,
        (arguments, reply) ->
            handler.handle(
                arguments,
                reply.continueWith(result -> reply.succeed(operation.encodeResult(result)))));
  }

  /** Like {@link #add}, for a handler that calls {@link Operation#encodeResult} on a worker. */
  public <A> void addEncoded(Operation<A, ?> operation, Handler<A, Bytes> handler) {
    if (entries.putIfAbsent(operation.id(), new Entry<>(operation, handler)) != null) {
      throw new IllegalArgumentException("operation " + operation.id() + " is added twice");
    }
    Route<A> route = operation.route();
    if (route != null) {
      router.addRoute(
          route.method(),
          route.pathTemplate(),
          (exchange, path) -> {
            Reply<Bytes> reply = route.createReply(loop, exchange);
            HttpRequest request = exchange.getRequest();
            exchange.takeBody();
            if (admit(operation.id(), reply)) {
              handler.handle(route.parser().parse(request, path), reply);
            }
          });
    }
  }

  /**
   * Sheds the calls of {@code operation} before they cost any parsing. To refuse one, {@code
   * admission} throws an {@link ApiException}, or returns false and fails the reply.
   */
  public void setAdmission(Operation<?, ?> operation, Predicate<Reply<?>> admission) {
    admissions.put(operation.id(), admission);
  }

  /** An unknown operation is refused at once, like a write. */
  public Operation.Priority getPriority(int operationId) {
    Entry<?> entry = entries.get(operationId);
    return entry == null ? Operation.Priority.WRITE : entry.operation.priority();
  }

  /** Runs a gateway's call. A defect fails that call only: any client could stop every replica. */
  public void invoke(int operationId, Bytes arguments, Reply<Bytes> reply) {
    try {
      Entry<?> entry = entries.get(operationId);
      if (entry == null) {
        throw new ApiException(ErrorCode.NOT_FOUND, "this node has no operation " + operationId);
      } else if (admit(operationId, reply)) {
        entry.invoke(arguments, reply);
      }
    } catch (UncheckedIOException diskFailure) {
      throw diskFailure;
    } catch (RuntimeException e) {
      reply.fail(Router.toApiError(e, "operation " + operationId));
    }
  }

  private boolean admit(int operationId, Reply<?> reply) {
    Predicate<Reply<?>> admission = admissions.get(operationId);
    return admission == null || admission.test(reply);
  }
}
