package io.nereid.watchtower.api;

import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.peer.api.WatchtowerOperations;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.audit.AuditService;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.List;

/** {@code GET /v1/audit}, with {@code ?after=now} or {@code ?epoch=N}. Owned by the event loop. */
final class AuditRoute implements Service.Handler<WatchtowerOperations.AuditRead, Bytes> {
  private final EventLoop loop;
  private final AuditService audit;
  private final SharedRead newestCut;
  private final SharedRead nextCut;
  private int openEpochReadCount;

  AuditRoute(EventLoop loop, AuditService audit) {
    this.loop = loop;
    this.audit = audit;
    this.newestCut = new SharedRead(loop, audit::readNewest);
    this.nextCut = new SharedRead(loop, audit::readNext);
  }

  @Override
  public void handle(WatchtowerOperations.AuditRead read, Reply<Bytes> reply) {
    if (read.epoch() > 0) {
      readEpoch(read.epoch(), reply);
    } else {
      (read.isNext() ? nextCut : newestCut).addRequest(reply);
    }
  }

  private void readEpoch(long epoch, Reply<Bytes> reply) {
    if (openEpochReadCount == WatchtowerLimits.MAX_OPEN_EPOCH_READS) {
      throw new ApiException(
          ApiError.ofRetryable(
              ErrorCode.OVERLOADED,
              "too many audits of past epochs are in progress",
              WatchtowerLimits.AUDIT_RETRY_AFTER_MILLIS));
    }
    openEpochReadCount++;
    audit.readEpoch(
        epoch, SharedRead.createReply(loop, List.of(reply), () -> openEpochReadCount--));
  }
}
