package io.nereid.watchtower.api;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.watchtower.audit.AuditService;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** {@code GET /v1/audit}, with {@code ?after=now} or {@code ?epoch=N}. Owned by the event loop. */
final class AuditRoute implements Router.Handler {
  private static final int MAX_OPEN_REQUESTS = 32;
  private static final int RETRY_AFTER_MILLIS = 500;

  private final EventLoop loop;
  private final AuditService audit;
  private int openRequestCount;

  AuditRoute(EventLoop loop, AuditService audit) {
    this.loop = loop;
    this.audit = audit;
  }

  @Override
  public void handle(HttpExchange exchange, List<String> pathParameters) {
    Consumer<Reply<AuditProof>> read = parseQuery(exchange.getRequest());
    if (openRequestCount == MAX_OPEN_REQUESTS) {
      throw new ApiException(
          ApiError.ofRetryable(
              ErrorCode.OVERLOADED, "too many audits are in progress", RETRY_AFTER_MILLIS));
    }
    openRequestCount++;
    read.accept(
        new Reply<>() {
          @Override
          public void succeed(AuditProof proof) {
            loop.compute(
                () -> Json.encode(proof),
                body -> {
                  openRequestCount--;
                  exchange.respond(200, Map.of("content-type", "application/json"), body);
                });
          }

          @Override
          public void fail(ApiError error) {
            openRequestCount--;
            Responses.sendError(exchange, error);
          }
        });
  }

  private Consumer<Reply<AuditProof>> parseQuery(HttpRequest request) {
    String after = request.query().get("after");
    if (request.query().containsKey("epoch")) {
      if (after != null) {
        throw new MalformedException("epoch and after are both present, expected at most one");
      }
      long epoch = PageQuery.parsePositive(request, "epoch", 1, Long.MAX_VALUE);
      return reply -> audit.readEpoch(epoch, reply);
    }
    if (after != null && !after.equals("now")) {
      throw new MalformedException("after is '" + after + "', expected 'now'");
    }
    return after == null ? audit::readNewest : audit::readNext;
  }
}
