package io.nereid.watchtower.api;

import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.peer.api.WatchtowerOperations;
import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.watchtower.history.read.ZoneArchive;

/**
 * {@code GET /v1/zones/{zone}/hashes/{height}}, with which the operator compares the watchtowers'
 * chains. It omits the signature, since the block may be unreleased.
 */
final class BlockHashRoute implements Service.Handler<WatchtowerOperations.BlockHashRead, BlockId> {
  private final ArchiveHistory history;

  BlockHashRoute(ArchiveHistory history) {
    this.history = history;
  }

  @Override
  public void handle(WatchtowerOperations.BlockHashRead read, Reply<BlockId> reply) {
    long height = read.height();
    ZoneArchive archive = history.getArchive(read.zone());
    long storedHeight = archive.getStatus().stored().height();
    if (height > storedHeight) {
      throw new ApiException(
          ErrorCode.NOT_FOUND, "height is " + height + ", but the stored head is " + storedHeight);
    }
    archive.lookUpHeader(
        height,
        signed -> {
          if (signed == null) {
            reply.fail(
                ApiError.of(ErrorCode.UNAVAILABLE, "block " + height + " cannot be read now"));
          } else {
            reply.succeed(BlockId.of(signed.header()));
          }
        });
  }
}
