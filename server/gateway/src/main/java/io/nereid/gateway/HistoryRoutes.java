package io.nereid.gateway;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.ChannelRead;
import io.nereid.peer.api.HistoryOperations;
import io.nereid.peer.api.Operation;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;
import java.util.function.Function;

/** The reads of a channel's history, on one of a gateway's loops. Owned by that loop. */
final class HistoryRoutes {
  private final Front front;
  private final Backends backends;

  HistoryRoutes(Front front, Backends backends) {
    this.front = front;
    this.backends = backends;
  }

  void addTo(Routes routes) {
    addRead(routes, HistoryOperations.READ_STATES, HistoryOperations.PageRead::history);
    addRead(routes, HistoryOperations.READ_CREDITS, HistoryOperations.PageRead::history);
    addRead(routes, HistoryOperations.READ_EVIDENCE, read -> read);
  }

  /** Reads the records that a stream has missed. */
  void readRecords(
      ReadAuthorization token, ChainName chain, long from, int limit, Reply<List<?>> reply) {
    Address channel = token.request().channel();
    Backend leader = backends.getZone(channel.zone()).replicas();
    HistoryOperations.PageRead read =
        new HistoryOperations.PageRead(
            new HistoryOperations.HistoryRead(new ChannelRead(channel, token), false),
            new PageQuery(channel, from, limit, null),
            true);
    if (chain == ChainName.STATES) {
      front.fetch(
          leader,
          HistoryOperations.READ_STATES,
          read,
          reply.continueWith(page -> reply.succeed(page.states())));
    } else {
      front.fetch(
          leader,
          HistoryOperations.READ_CREDITS,
          read,
          reply.continueWith(page -> reply.succeed(page.credits())));
    }
  }

  private <A> void addRead(
      Routes routes,
      Operation<A, ?> operation,
      Function<A, HistoryOperations.HistoryRead> getRead) {
    routes.addRead(
        operation,
        getRead.andThen(HistoryOperations.HistoryRead::read),
        (request, arguments, reply) ->
            front.call(
                selectSource(request, getRead.apply(arguments)), operation, arguments, reply));
  }

  /** The watchtowers serve history to a reader who accepts stale data, and for a silent zone. */
  private Backend selectSource(HttpRequest request, HistoryOperations.HistoryRead read) {
    Backends.Zone zone = backends.getZone(read.read().channel().zone());
    String index = request.query().get("watchtower");
    if (index != null) {
      return zone.eachWatchtower()
          .get((int) Ranges.parse("watchtower", index, 0, Topology.WATCHTOWERS_PER_ZONE - 1));
    }
    return read.acceptsStale() || !zone.leader().isCurrent() ? zone.watchtowers() : zone.replicas();
  }
}
