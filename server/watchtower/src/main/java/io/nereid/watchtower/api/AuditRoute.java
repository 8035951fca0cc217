package io.nereid.watchtower.api;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Router;
import io.nereid.watchtower.audit.AuditService;
import java.util.List;

/** {@code GET /v1/audit}, with {@code ?after=now} or {@code ?epoch=N}. Owned by the event loop. */
final class AuditRoute implements Router.Handler {
  private static final int MAX_OPEN_EPOCH_READS = 32;
  private static final int RETRY_AFTER_MILLIS = 500;

  private final EventLoop loop;
  private final AuditService audit;
  private final SharedRead<AuditProof> newestCut;
  private final SharedRead<AuditProof> nextCut;
  private int openEpochReadCount;

  AuditRoute(EventLoop loop, AuditService audit) {
    this.loop = loop;
    this.audit = audit;
    this.newestCut = new SharedRead<>(loop, audit::readNewest);
    this.nextCut = new SharedRead<>(loop, audit::readNext);
  }

  @Override
  public void handle(HttpExchange exchange, List<String> pathParameters) {
    HttpRequest request = exchange.getRequest();
    String after = request.query().get("after");
    if (request.query().containsKey("epoch")) {
      if (after != null) {
        throw new MalformedException("epoch and after are both present, expected at most one");
      }
      readEpoch(PageQuery.parsePositive(request, "epoch", 1, Long.MAX_VALUE), exchange);
      return;
    }
    if (after != null && !after.equals("now")) {
      throw new MalformedException("after is '" + after + "', expected 'now'");
    }
    (after == null ? newestCut : nextCut).addRequest(exchange);
  }

  private void readEpoch(long epoch, HttpExchange exchange) {
    if (openEpochReadCount == MAX_OPEN_EPOCH_READS) {
      throw new ApiException(
          ApiError.ofRetryable(
              ErrorCode.OVERLOADED,
              "too many audits of past epochs are in progress",
              RETRY_AFTER_MILLIS));
    }
    openEpochReadCount++;
    audit.readEpoch(
        epoch, SharedRead.createReply(loop, List.of(exchange), () -> openEpochReadCount--));
  }
}
