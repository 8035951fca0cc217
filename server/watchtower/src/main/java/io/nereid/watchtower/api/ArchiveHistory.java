package io.nereid.watchtower.api;

import io.nereid.peer.api.ChannelHistory;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Address;
import io.nereid.watchtower.store.ArchiveStatus;
import io.nereid.watchtower.store.ZoneArchive;
import io.nereid.watchtower.store.ZoneHistory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers channel reads from a watchtower's archives, which may lag behind the zones. */
final class ArchiveHistory implements ChannelHistory {
  private static final int RETRY_AFTER_MILLIS = 200;

  private final Map<Integer, ZoneArchive> archives = new TreeMap<>();

  ArchiveHistory(List<ZoneArchive> archives) {
    archives.forEach(archive -> this.archives.put(archive.getZone(), archive));
  }

  @Override
  public void requireServing(Address channel) {
    ArchiveStatus status = getArchive(channel.zone()).getStatus();
    // A sealed zone has no other source, so the client must turn to the peer that has more.
    if (status.awaitingBackfill() || status.outdated()) {
      throw new ApiException(
          ApiError.ofRetryable(
              ErrorCode.UNAVAILABLE,
              "this watchtower is recovering the blocks of zone " + channel.zone(),
              RETRY_AFTER_MILLIS));
    }
  }

  @Override
  public void readStates(PageQuery query, Reply<StatePage> reply) {
    readArchive(query.channel(), history -> history.readStates(query), reply);
  }

  @Override
  public void readCredits(PageQuery query, Reply<CreditPage> reply) {
    readArchive(query.channel(), history -> history.readCredits(query), reply);
  }

  @Override
  public void readEvidence(Address channel, Reply<ChannelEvidence> reply) {
    readArchive(channel, history -> history.readEvidence(channel), reply);
  }

  ZoneArchive getArchive(int zone) {
    ZoneArchive archive = archives.get(zone);
    if (archive == null) {
      throw new ApiException(
          ErrorCode.WRONG_ZONE,
          "zone is " + zone + ", but this watchtower stores zones " + archives.keySet());
    }
    return archive;
  }

  private <T> void readArchive(
      Address channel, Function<ZoneHistory, @Nullable T> query, Reply<T> reply) {
    getArchive(channel.zone())
        .read(
            query,
            (@Nullable T result) -> {
              if (result != null) {
                reply.succeed(result);
              } else {
                reply.fail(
                    ApiError.ofRetryable(
                        ErrorCode.UNAVAILABLE,
                        "the archive of zone " + channel.zone() + " is busy or awaits repair",
                        RETRY_AFTER_MILLIS));
              }
            });
  }
}
