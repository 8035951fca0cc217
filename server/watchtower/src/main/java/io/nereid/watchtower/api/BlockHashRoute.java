package io.nereid.watchtower.api;

import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.peer.api.WatchtowerOperations;
import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.watchtower.history.endpoint.PublicReader;
import io.nereid.watchtower.history.read.ZoneArchive;
import java.time.Duration;

/**
 * {@code GET /v1/zones/{zone}/hashes/{height}}, with which the operator compares the watchtowers'
 * chains. It omits the signature, since the block may be unreleased.
 */
final class BlockHashRoute implements Service.Handler<WatchtowerOperations.BlockHashRead, BlockId> {
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(1);

  private final ArchiveHistory history;

  BlockHashRoute(ArchiveHistory history) {
    this.history = history;
  }

  @Override
  public void handle(WatchtowerOperations.BlockHashRead read, Reply<BlockId> reply) {
    long height = read.height();
    PublicReader reader = history.getReader(read.zone());
    ZoneArchive archive = reader.getArchive();
    if (height <= archive.getStatus().stored().height()) {
      sendHash(archive, height, reply);
      return;
    }
    // The acceptor may have synced the block since history's last update.
    reader.awaitUpdate(
        UPDATE_TIMEOUT,
        isUpdated -> {
          long storedHeight = archive.getStatus().stored().height();
          if (height <= storedHeight) {
            sendHash(archive, height, reply);
          } else if (isUpdated) {
            reply.fail(
                ApiError.of(
                    ErrorCode.NOT_FOUND,
                    "height is " + height + ", but the stored head is " + storedHeight));
          } else {
            reply.fail(
                ArchiveHistory.createUnavailableError(
                    "height is " + height + ", but history lags at block " + storedHeight));
          }
        });
  }

  private static void sendHash(ZoneArchive archive, long height, Reply<BlockId> reply) {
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
