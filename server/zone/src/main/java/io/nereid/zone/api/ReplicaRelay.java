package io.nereid.zone.api;

import io.nereid.peer.api.PaymentTrace;
import io.nereid.peer.api.Relay;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.Environment;
import io.nereid.runtime.Inbox;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.RelayedExchange;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.zone.ZoneLimits;
import java.lang.classfile.Label;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects the client loop with the replica's event loop, whose rounds would otherwise wait for the
 * clients' sockets, codecs and tokens (journal/client-loop.md). Each direction keeps its order.
 */
final class ReplicaRelay implements Relay {
  private static final ApiError OVERLOADED =
      ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many requests await the replica", 100);

  private final Router replicaRouter;
  private final Inbox toReplica;
  private final Inbox toClients;

  ReplicaRelay(Environment replica, ClientEnvironment clients) {
    replicaRouter = replica.router();
    toReplica = new Inbox(clients.loop(), replica.loop(), clients.replicaExecutor());
    toClients = new Inbox(replica.loop(), clients.loop(), clients.executor());
  }

  /** Returns whether a full batch of calls awaits the replica's loop. */
  boolean isBacklogged() {
    return toReplica.size() >= BatchFormat.MAX_ITEMS;
  }

  Inbox getCalls() {
    return toReplica;
  }

  /** Must be called on the client loop. The caller bounds its waiting tasks. */
  void runOnReplicaLoop(Runnable task) {
    toReplica.post(task);
  }

  /**
   * Must be called on the replica's loop. Every task follows from a call or a block, which are
   * bounded.
   */
  void runOnClientLoop(Runnable task) {
    toClients.post(task);
  }

  @Override
  public <T> void call(Reply<T> reply, Consumer<Reply<T>> task) {
    if (toReplica.size() >= ZoneLimits.MAX_RELAYED_CALLS) {
      reply.fail(OVERLOADED);
    } else {
      toReplica.post(() -> Relay.runGuarded(new RelayedReply<>(reply), task));
    }
  }

  /** Answers {@code exchange} with a route of the replica's loop, such as its status. */
  void forwardExchange(HttpExchange exchange) {
    if (toReplica.size() >= ZoneLimits.MAX_RELAYED_CALLS) {
      throw new ApiException(OVERLOADED);
    }
    HttpExchange relayed = new RelayedExchange(exchange, toClients::post);
    toReplica.post(
        () -> {
          if (!replicaRouter.dispatchGuarded(relayed)) {
            Responses.sendError(relayed, Router.INTERNAL_ERROR);
          }
        });
  }

  /** Owned by the replica's loop. */
  private final class RelayedReply<T> implements Reply<T> {
    private final Reply<T> target;
    private @Nullable PaymentTrace trace;

    RelayedReply(Reply<T> target) {
      this.target = target;
    }

    @Override
    public void addLabel(Label label) {
      toClients.post(() -> target.addLabel(label));
    }

    @Override
    public void setTrace(PaymentTrace stages) {
      trace = stages;
    }

    @Override
    public void succeed(T value) {
      PaymentTrace stages = trace;
      toClients.post(
          () -> {
            if (stages != null) {
              target.setTrace(stages);
            }
            target.succeed(value);
          });
    }

    @Override
    public void fail(ApiError error) {
      toClients.post(() -> target.fail(error));
    }
  }
}
