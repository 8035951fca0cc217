package io.nereid.gateway;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.ChannelRead;
import io.nereid.peer.api.HistoryOperations;
import io.nereid.peer.api.HistoryOperations.PageRead;
import io.nereid.peer.api.Operation;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;

/** The reads of a channel's history, on one of a gateway's loops. Owned by that loop. */
final class HistoryRoutes {
  private final Front front;
  private final Backends backends;

  HistoryRoutes(Front front, Backends backends) {
    this.front = front;
    this.backends = backends;
  }

  void addTo(Routes routes) {
    for (ChainName chain : ChainName.values()) {
      routes.addRead(
          getOperation(chain),
          page -> page.history().read(),
          (request, page, reply) ->
              readPage(selectSource(request, page.history()), chain, page, reply));
    }
    routes.addRead(
        HistoryOperations.READ_EVIDENCE,
        HistoryOperations.HistoryRead::read,
        (request, read, reply) ->
            front.call(selectSource(request, read), HistoryOperations.READ_EVIDENCE, read, reply));
  }

  /** Reads the records that a stream has missed. */
  void readRecords(
      ReadAuthorization token, ChainName chain, long from, int limit, Reply<List<?>> reply) {
    Address channel = token.request().channel();
    readPage(
        backends.getZone(channel.zone()).replicas(),
        chain,
        new PageRead(
            new HistoryOperations.HistoryRead(new ChannelRead(channel, token), false),
            new PageQuery(channel, from, limit, null),
            true),
        reply.continueWith(
            page ->
                reply.succeed(
                    chain == ChainName.STATES
                        ? HistoryOperations.READ_STATES.decodeResult(page).states()
                        : HistoryOperations.READ_CREDITS.decodeResult(page).credits())));
  }

  private static Operation<PageRead, ?> getOperation(ChainName chain) {
    return chain == ChainName.STATES
        ? HistoryOperations.READ_STATES
        : HistoryOperations.READ_CREDITS;
  }

  /** Of a leader's page, only the head comes from the leader, unless the read is a lookup. */
  private void readPage(Backend source, ChainName chain, PageRead page, Reply<Bytes> reply) {
    Operation<PageRead, ?> operation = getOperation(chain);
    if (page.query().isLookup()
        || !source.equals(backends.getZone(page.query().channel().zone()).replicas())) {
      front.call(source, operation, page, reply);
    } else {
      front.callAtCore(operation, relay -> readHeadAndPage(source, chain, page, relay), reply);
    }
  }

  /** Runs on the core loop. */
  private void readHeadAndPage(Backend leader, ChainName chain, PageRead page, Reply<Bytes> reply) {
    ChannelRead read = page.history().read();
    Runnable readAtLeader = () -> call(leader, getOperation(chain), page, reply);
    call(
        leader,
        HistoryOperations.READ_HEAD,
        read,
        reply.continueWith(
            head ->
                backends
                    .getPages()
                    .readPage(
                        chain,
                        page.query(),
                        read.token(),
                        HistoryOperations.READ_HEAD.decodeResult(head),
                        reply,
                        readAtLeader)));
  }

  private static <A> void call(
      Backend backend, Operation<A, ?> operation, A arguments, Reply<Bytes> reply) {
    backend.call(operation, new Bytes(operation.argumentCodec().encode(arguments)), reply);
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
