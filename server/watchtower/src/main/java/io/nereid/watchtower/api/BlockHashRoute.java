package io.nereid.watchtower.api;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.watchtower.history.read.ZoneArchive;
import java.util.List;

/**
 * {@code GET /v1/zones/{zone}/hashes/{height}}, with which the operator compares the watchtowers'
 * chains. It omits the signature, since the block may be unreleased.
 */
final class BlockHashRoute implements Router.Handler {
  private final ArchiveHistory history;

  BlockHashRoute(ArchiveHistory history) {
    this.history = history;
  }

  @Override
  public void handle(HttpExchange exchange, List<String> path) {
    int zone = (int) Ranges.parse("zone", path.get(0), 0, Genesis.MAX_ZONES - 1);
    long height = Ranges.parse("height", path.get(1), 1, Long.MAX_VALUE);
    ZoneArchive archive = history.getArchive(zone);
    long storedHeight = archive.getStatus().stored().height();
    if (height > storedHeight) {
      throw new ApiException(
          ErrorCode.NOT_FOUND, "height is " + height + ", but the stored head is " + storedHeight);
    }
    archive.lookUpHeader(
        height,
        signed -> {
          if (signed == null) {
            Responses.sendError(
                exchange,
                ApiError.of(ErrorCode.UNAVAILABLE, "block " + height + " cannot be read now"));
          } else {
            Responses.sendJson(exchange, BlockId.of(signed.header()));
          }
        });
  }
}
