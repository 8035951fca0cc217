package io.nereid.watchtower.api;

import io.nereid.peer.api.ChannelReads;
import io.nereid.protocol.api.IncomingDebits;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Router;
import io.nereid.watchtower.history.read.ZoneHistory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * {@code GET /v1/channels/{address}/incoming-debits}, with which a payee learns the payer and the
 * reference of a transfer that the ledger has delivered. A receipt would have shown it the same.
 */
record IncomingDebitsRoute(ChannelReads reads, ArchiveHistory history) implements Router.Handler {
  @Override
  public void handle(HttpExchange exchange, List<String> path) {
    Address payee = Address.parse(path.getFirst());
    Map<String, String> query = exchange.getRequest().query();
    int zone = (int) Ranges.parse("zone", query.getOrDefault("zone", ""), 0, Genesis.MAX_ZONES - 1);
    List<Hash> ids = Stream.of(query.getOrDefault("ids", "").split(",")).map(Hash::parse).toList();
    Ranges.require("the number of ids", ids.size(), 1, IncomingDebits.MAX_ID_COUNT);
    history.requireServing(zone);
    reads.<IncomingDebits>serveOwner(
        exchange,
        payee,
        reply ->
            history.readStale(
                zone, payee, archive -> findDebits(archive, zone, payee, ids), reply));
  }

  private static IncomingDebits findDebits(
      ZoneHistory archive, int zone, Address payee, List<Hash> ids) {
    return new IncomingDebits(
        ids.stream()
            .map(archive::findTransfer)
            .filter(Objects::nonNull)
            .filter(position -> position.zone() == zone)
            .flatMap(position -> archive.readTransfer(position).states().stream())
            .map(record -> record.state().debit())
            .filter(debit -> debit.terms().recipient().equals(payee))
            .toList());
  }
}
