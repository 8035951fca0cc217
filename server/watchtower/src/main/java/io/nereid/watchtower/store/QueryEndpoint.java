package io.nereid.watchtower.store;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.QueryTopics.Blocks;
import io.nereid.peer.watchtower.QueryTopics.CreditSegments;
import io.nereid.peer.watchtower.QueryTopics.Credits;
import io.nereid.peer.watchtower.QueryTopics.DebitSegments;
import io.nereid.peer.watchtower.QueryTopics.FindSnapshot;
import io.nereid.peer.watchtower.QueryTopics.GetChunk;
import io.nereid.peer.watchtower.QueryTopics.PutChunk;
import io.nereid.peer.watchtower.QueryTopics.Query;
import io.nereid.peer.watchtower.QueryTopics.States;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.runtime.Environment;
import io.nereid.runtime.net.NodeId;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers replicas' queries about one zone. Answers are encoded off the event loop. */
final class QueryEndpoint {
  private final ZoneStore zoneStore;
  private final StandingTracker tracker;
  private final ReadPool reads;
  private final SnapshotStore snapshots;
  private final int zone;
  private final int zoneCount;

  QueryEndpoint(StoreContext context, ZoneStore zoneStore) {
    this.zoneStore = zoneStore;
    this.tracker = zoneStore.getTracker();
    this.reads = context.reads();
    this.zone = zoneStore.getChain().getZone();
    this.zoneCount = context.topology().zoneWatchtowers().size();
    Environment environment = context.environment();
    this.snapshots =
        new SnapshotStore(
            environment.loop(),
            environment.disk().openDirectory("snapshots").openDirectory("zone-" + zone));
  }

  /** Passes the encoded answer to {@code responder}, or null if there is none now. */
  void answerQuery(NodeId sender, Query query, Consumer<@Nullable Bytes> responder) {
    if (!isPermitted(sender, query)) {
      responder.accept(null);
      return;
    }
    switch (query) {
      case States(PageQuery page, long minHeight) ->
          readHistory(
              minHeight, QueryTopics.STATE_PAGE, history -> history.readStates(page), responder);
      case Credits(PageQuery page, long minHeight) ->
          readHistory(
              minHeight, QueryTopics.CREDIT_PAGE, history -> history.readCredits(page), responder);
      case DebitSegments(int peerZone, long from) ->
          readHistory(
              0,
              QueryTopics.DEBIT_SEGMENTS,
              history -> history.readDebitSegments(peerZone, from),
              responder);
      case CreditSegments(int peerZone, long from) ->
          readHistory(
              0,
              QueryTopics.CREDIT_SEGMENTS,
              history -> history.readCreditSegments(peerZone, from),
              responder);
      case Blocks(long fromHeight) ->
          reads.read(
              zone,
              blocks ->
                  new Bytes(
                      QueryTopics.ENCODED_BLOCKS.encode(
                          blocks.readPayloads(fromHeight, Long.MAX_VALUE))),
              responder);
      case QueryTopics.RecoveredHead(int generation) ->
          responder.accept(
              tracker.isWitness(generation)
                  ? new Bytes(QueryTopics.BLOCK_ID.encode(zoneStore.getChain().getLastId()))
                  : null);
      case FindSnapshot(long maxHeight) -> snapshots.findSnapshot(maxHeight, responder);
      case GetChunk get -> snapshots.getChunk(get.snapshot(), get.index(), responder);
      case PutChunk put -> snapshots.putChunk(put, responder);
    }
  }

  /** Another zone may read only its own link, since the rest holds channels' totals. */
  private boolean isPermitted(NodeId sender, Query query) {
    return switch (query) {
      case States states -> sender.isReplicaOf(zone) && states.page().channel().zone() == zone;
      case Credits credits -> sender.isReplicaOf(zone) && credits.page().channel().zone() == zone;
      case DebitSegments segments -> mayReadLink(sender, segments.peerZone());
      case CreditSegments segments -> mayReadLink(sender, segments.peerZone());
      default -> sender.isReplicaOf(zone);
    };
  }

  private boolean mayReadLink(NodeId sender, int peerZone) {
    return peerZone < zoneCount && (sender.isReplicaOf(zone) || sender.isReplicaOf(peerZone));
  }

  private <T> void readHistory(
      long minHeight,
      Codec<T> codec,
      Function<ZoneHistory, T> query,
      Consumer<@Nullable Bytes> responder) {
    if (zoneStore.getChain().getReleasedHeight() < minHeight) {
      responder.accept(null);
    } else {
      // A zone turns the answer into receipts, which must survive the loss of this disk. The check
      // follows the read, since blocks may be released while the read is queued.
      zoneStore
          .getArchive()
          .read(
              history -> new Bytes(codec.encode(query.apply(history))),
              answer -> responder.accept(zoneStore.isHistoryReplicated() ? answer : null));
    }
  }
}
