package io.nereid.gateway;

import io.nereid.peer.api.HistoryOperations;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.SearchRead;
import io.nereid.peer.api.ZoneOperations;
import io.nereid.protocol.api.SignedSearch;
import io.nereid.protocol.codec.Bytes;

/** The signed search of a state chain, on one of a gateway's loops. Owned by that loop. */
record SearchRoute(Front front, Backends backends) {
  void addTo(Routes routes) {
    routes.addRead(
        ZoneOperations.SEARCH_STATES,
        SearchRead::toChannelRead,
        (_, read, reply) -> search(read, reply));
  }

  /** The watchtowers of a silent zone can prove a payment, but not its absence. */
  private void search(SearchRead read, Reply<Bytes> reply) {
    Backends.Zone zone = backends.getZone(read.query().channel().zone());
    if (zone.leader().isCurrent() || read.query().recipient() == null) {
      front.call(zone.replicas(), ZoneOperations.SEARCH_STATES, read, reply);
      return;
    }
    front.fetch(
        zone.watchtowers(),
        HistoryOperations.READ_STATES,
        new HistoryOperations.PageRead(
            new HistoryOperations.HistoryRead(read.toChannelRead(), false),
            read.toPageQuery(),
            false),
        reply.continueWith(
            page -> {
              if (SignedSearch.isConclusive(read.query(), page)) {
                reply.succeed(
                    ZoneOperations.SEARCH_STATES.encodeResult(new SignedSearch(page, null)));
              } else {
                front.call(zone.replicas(), ZoneOperations.SEARCH_STATES, read, reply);
              }
            }));
  }
}
