package io.nereid.watchtower.api;

import io.nereid.peer.api.ChannelHistory;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Reply;
import io.nereid.peer.watchtower.FinalityResolver;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.watchtower.history.endpoint.PublicReader;
import io.nereid.watchtower.history.read.ArchiveStatus;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.history.read.ZoneHistory;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers channel reads from a watchtower's archives. A read reflects every final transfer or
 * fails, unless {@code allowsStale}.
 */
final class ArchiveHistory implements ChannelHistory {
  private final Map<Integer, PublicReader> readers = new TreeMap<>();
  private final int zoneCount;
  private final WatchtowerClient watchtowers;
  private final FinalityResolver resolver;
  private final boolean allowsStale;

  ArchiveHistory(
      Collection<PublicReader> readers,
      int zoneCount,
      WatchtowerClient watchtowers,
      FinalityResolver resolver,
      boolean allowsStale) {
    this.zoneCount = zoneCount;
    readers.forEach(reader -> this.readers.put(reader.getArchive().getZone(), reader));
    this.watchtowers = watchtowers;
    this.resolver = resolver;
    this.allowsStale = allowsStale;
  }

  @Override
  public ArchiveHistory allowStaleReads() {
    return new ArchiveHistory(readers.values(), zoneCount, watchtowers, resolver, true);
  }

  @Override
  public void requireServing(Address channel) {
    requireServing(channel.zone());
  }

  void requireServing(int zone) {
    ArchiveStatus status = getArchive(zone).getStatus();
    // A sealed zone has no other source, so the client must turn to the peer that has more.
    if (status.awaitingBackfill() || status.outdated()) {
      throw new ApiException(
          createUnavailableError("this watchtower is recovering the blocks of zone " + zone));
    }
  }

  @Override
  public void readRevocation(Revocation.Terms terms, Reply<Boolean> reply) {
    readArchive(
        terms.channel(),
        ReadPriority.RESUBMISSION,
        history -> history.isRevoked(terms),
        reply.continueWith(isRevoked -> confirmRevocation(terms, isRevoked, reply)));
  }

  /** After a seal, this watchtower may be the one of the three that lacks a revocation. */
  private void confirmRevocation(Revocation.Terms terms, boolean isRevoked, Reply<Boolean> reply) {
    int zone = terms.channel().zone();
    if (isRevoked || allowsStale) {
      reply.succeed(isRevoked);
    } else {
      getReader(zone).getRevocations().queryPeer(terms, createCallback(zone, reply));
    }
  }

  @Override
  public void readStates(PageQuery query, Reply<StatePage> reply) {
    readArchive(
        query.channel(),
        ReadPriority.ofQuery(query),
        history -> history.readStates(query),
        reply.continueWith(page -> confirmPage(query, page, reply)));
  }

  /** A wallet pays after an empty search, so that must not rest on one index. */
  private void confirmPage(PageQuery query, StatePage page, Reply<StatePage> reply) {
    if (allowsStale || !WatchtowerClient.isEmptyPaymentSearch(query, page)) {
      resolvePage(page, reply);
      return;
    }
    watchtowers.repeatSearch(
        query,
        page,
        second -> {
          if (second != null) {
            resolvePage(second, reply);
          } else {
            reply.fail(
                createUnavailableError(
                    "no second watchtower confirms that "
                        + query.channel()
                        + " has no such payment"));
          }
        });
  }

  @Override
  public void readCredits(PageQuery query, Reply<CreditPage> reply) {
    readArchive(
        query.channel(), ReadPriority.ofQuery(query), history -> history.readCredits(query), reply);
  }

  @Override
  public void readEvidence(Address channel, Reply<ChannelEvidence> reply) {
    readArchive(
        channel,
        ReadPriority.RESUBMISSION,
        history -> history.readEvidence(channel),
        reply.continueWith(evidence -> resolveEvidence(evidence, reply)));
  }

  Collection<PublicReader> listReaders() {
    return readers.values();
  }

  ZoneArchive getArchive(int zone) {
    return getReader(zone).getArchive();
  }

  PublicReader getReader(int zone) {
    PublicReader reader = readers.get(zone);
    if (reader == null) {
      String message = "zone is " + zone + ", but this watchtower stores zones " + readers.keySet();
      // The zone may have moved since the client's topology, so it must try the other watchtowers.
      throw zone >= 0 && zone < zoneCount
          ? new ApiException(createUnavailableError(message))
          : new ApiException(ErrorCode.WRONG_ZONE, message);
    }
    return reader;
  }

  private void resolveEvidence(ChannelEvidence evidence, Reply<ChannelEvidence> reply) {
    StateRecord state = evidence.state();
    if (state == null) {
      reply.succeed(evidence);
    } else {
      resolvePage(
          new StatePage(List.of(state), state.terms().sequence()),
          reply.continueWith(
              page ->
                  reply.succeed(new ChannelEvidence(page.states().getFirst(), evidence.credit()))));
    }
  }

  void resolvePage(StatePage page, Reply<StatePage> reply) {
    if (!allowsStale) {
      resolver.resolvePage(page, ReadPriority.HISTORY, reply);
      return;
    }
    if (page.states().stream().anyMatch(state -> state.status() == StateRecord.Status.PENDING)) {
      reply.addLabel(Reply.Label.FINALITY_UNKNOWN);
    }
    reply.succeed(page);
  }

  <T> void readArchive(
      Address channel,
      ReadPriority priority,
      Function<ZoneHistory, @Nullable T> query,
      Reply<T> reply) {
    readArchive(channel.zone(), channel, priority, query, reply);
  }

  /** Reads {@code zone} in the turn of {@code channel}, which may belong to another zone. */
  <T> void readArchive(
      int zone,
      Address channel,
      ReadPriority priority,
      Function<ZoneHistory, @Nullable T> query,
      Reply<T> reply) {
    PublicReader reader = getReader(zone);
    Consumer<@Nullable T> onResult = createCallback(zone, reply);
    if (allowsStale) {
      reply.addLabel(Reply.Label.STALE);
      reader.readChannel(channel, priority, query, onResult);
      return;
    }
    reader.awaitCurrent(
        isCurrent -> {
          if (isCurrent) {
            reader.readChannel(channel, priority, query, onResult);
          } else {
            reply.fail(
                createUnavailableError(
                    "no second watchtower confirms that this copy of zone "
                        + zone
                        + " is current; consistency=stale reads it regardless"));
          }
        });
  }

  /** Reads whatever this watchtower holds of {@code zone}, in the turn of {@code reader}. */
  <T> void readStale(
      int zone, Address reader, Function<ZoneHistory, @Nullable T> query, Reply<T> reply) {
    getReader(zone).readChannel(reader, ReadPriority.HISTORY, query, createCallback(zone, reply));
  }

  private static <T> Consumer<@Nullable T> createCallback(int zone, Reply<T> reply) {
    return result -> {
      if (result != null) {
        reply.succeed(result);
      } else {
        reply.fail(
            createUnavailableError("the archive of zone " + zone + " is busy or awaits repair"));
      }
    };
  }

  static ApiError createUnavailableError(String message) {
    return ApiError.ofRetryable(
        ErrorCode.UNAVAILABLE, message, WatchtowerLimits.READ_RETRY_AFTER_MILLIS);
  }
}
