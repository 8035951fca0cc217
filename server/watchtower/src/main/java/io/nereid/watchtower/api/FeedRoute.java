package io.nereid.watchtower.api;

import io.nereid.peer.api.GrantOperations;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.FeedPage;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.block.ZoneHead;
import io.nereid.watchtower.history.endpoint.PublicReader;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.List;
import java.util.function.Supplier;

/**
 * {@code GET /v1/zones/{zone}/blocks}, the released blocks for a feed key. It reads at the priority
 * of history pages, so a slow or greedy reader delays no payment and no exit.
 */
final class FeedRoute implements Service.Handler<GrantOperations.FeedRead, Bytes> {
  private final EventLoop loop;
  private final Hash networkId;
  private final Supplier<Permissions> permissions;
  private final ArchiveHistory history;
  private int openReadCount;

  FeedRoute(
      EventLoop loop, Hash networkId, Supplier<Permissions> permissions, ArchiveHistory history) {
    this.loop = loop;
    this.networkId = networkId;
    this.permissions = permissions;
    this.history = history;
  }

  @Override
  public void handle(GrantOperations.FeedRead read, Reply<Bytes> reply) {
    read.token()
        .requireRole(permissions.get(), Permissions.Role.FEED, networkId, loop.currentTimeMillis());
    history.requireServing(read.zone());
    PublicReader reader = history.getReader(read.zone());
    ZoneHead head = reader.getArchive().getHead();
    if (head == null || head.getHeight() < read.from()) {
      reply.succeed(GrantOperations.READ_FEED.encodeResult(new FeedPage(List.of())));
      return;
    }
    if (openReadCount >= WatchtowerLimits.MAX_OPEN_FEED_READS) {
      reply.fail(
          ApiError.ofRetryable(
              ErrorCode.OVERLOADED,
              WatchtowerLimits.MAX_OPEN_FEED_READS + " reads of the feed are in progress",
              100));
      return;
    }
    openReadCount++;
    reader.readHistory(
        blocks ->
            GrantOperations.READ_FEED.encodeResult(
                new FeedPage(
                    blocks.readBlocks(read.from(), head.getHeight()).stream()
                        .map(ProvenBlock::getBlock)
                        .toList())),
        page -> {
          openReadCount--;
          if (page == null) {
            reply.fail(
                ArchiveHistory.createUnavailableError(
                    "block " + read.from() + " cannot be read now"));
          } else {
            reply.succeed(page);
          }
        });
  }
}
