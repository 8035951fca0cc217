package io.nereid.watchtower.api;

import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.peer.api.WatchtowerOperations;
import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.history.read.ArchiveStatus;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.limits.WatchtowerLimits;

/**
 * {@code GET /v1/zones/{zone}/hashes/{height}}, with which the operator compares the watchtowers'
 * chains. It omits the signature, since the block may be unreleased.
 */
final class BlockHashRoute implements Service.Handler<WatchtowerOperations.BlockHashRead, BlockId> {
  private final EventLoop loop;
  private final ArchiveHistory history;
  private int openLookupCount;

  BlockHashRoute(EventLoop loop, ArchiveHistory history) {
    this.loop = loop;
    this.history = history;
  }

  @Override
  public void handle(WatchtowerOperations.BlockHashRead read, Reply<BlockId> reply) {
    long height = read.height();
    ZoneArchive archive = history.getArchive(read.zone());
    ApiError unavailable =
        ArchiveHistory.createUnavailableError("block " + height + " cannot be read now");
    if (openLookupCount >= WatchtowerLimits.MAX_OPEN_HASH_LOOKUPS) {
      reply.fail(unavailable);
      return;
    }
    openLookupCount++;
    Cancellable timeout =
        loop.schedule(WatchtowerLimits.BLOCK_HASH_TIMEOUT, () -> reply.fail(unavailable));
    archive.lookUpHeader(
        height,
        signed -> {
          openLookupCount--;
          timeout.cancel();
          // Above the actionable head, the acceptor has answered, so the status is current.
          ArchiveStatus status = archive.getStatus();
          long storedHeight = Math.max(status.stored().height(), status.actionableHeight());
          if (height > storedHeight) {
            reply.fail(
                ApiError.of(
                    ErrorCode.NOT_FOUND,
                    "height is " + height + ", but the stored head is " + storedHeight));
          } else if (signed == null) {
            reply.fail(unavailable);
          } else {
            reply.succeed(BlockId.of(signed.header()));
          }
        });
  }
}
