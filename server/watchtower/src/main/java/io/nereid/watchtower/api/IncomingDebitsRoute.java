package io.nereid.watchtower.api;

import io.nereid.peer.api.ChannelRead;
import io.nereid.peer.api.ChannelReads;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.peer.api.WatchtowerOperations;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.protocol.api.IncomingDebits;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.watchtower.history.read.ZoneHistory;
import java.util.List;
import java.util.Objects;

/**
 * {@code GET /v1/channels/{address}/incoming-debits}, with which a payee learns the payer and the
 * reference of a transfer that the ledger has delivered. A receipt would have shown it the same.
 */
record IncomingDebitsRoute(ChannelReads reads, ArchiveHistory history)
    implements Service.Handler<WatchtowerOperations.DebitsRead, Bytes> {
  @Override
  public void handle(WatchtowerOperations.DebitsRead query, Reply<Bytes> reply) {
    ChannelRead read = query.history().read();
    ArchiveHistory source = query.history().acceptsStale() ? history.allowStaleReads() : history;
    int zone = query.zone();
    history.requireServing(zone);
    reads.serveOwner(
        WatchtowerOperations.READ_INCOMING_DEBITS,
        read,
        result ->
            source.readArchive(
                zone,
                read.channel(),
                ReadPriority.HISTORY,
                archive -> findDebits(archive, zone, read.channel(), query.ids()),
                result),
        reply);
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
