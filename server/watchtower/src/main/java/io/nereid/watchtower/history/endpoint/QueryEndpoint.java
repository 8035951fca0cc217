package io.nereid.watchtower.history.endpoint;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.QueryTopics.Blocks;
import io.nereid.peer.watchtower.QueryTopics.Countersignatures;
import io.nereid.peer.watchtower.QueryTopics.CreditSegments;
import io.nereid.peer.watchtower.QueryTopics.Credits;
import io.nereid.peer.watchtower.QueryTopics.DebitSegments;
import io.nereid.peer.watchtower.QueryTopics.FindSnapshot;
import io.nereid.peer.watchtower.QueryTopics.GetChunk;
import io.nereid.peer.watchtower.QueryTopics.LinkCredits;
import io.nereid.peer.watchtower.QueryTopics.PutChunk;
import io.nereid.peer.watchtower.QueryTopics.Query;
import io.nereid.peer.watchtower.QueryTopics.States;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.peer.watchtower.WitnessHead;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.Environment;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.block.ZoneHead;
import io.nereid.watchtower.history.log.SnapshotStore;
import io.nereid.watchtower.history.read.HistoryReader;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.history.read.StoredArchive;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers other nodes' queries about one zone. Answers are encoded off the event loop. */
public final class QueryEndpoint {
  private final StoredArchive archive;

  private final StoreContext context;
  private final WitnessBarrier barrier;
  private final HeightWaiters waiters;
  private final SnapshotStore snapshots;
  private final SealedRevocations revocations;
  private final int zone;
  private final int zoneCount;

  public QueryEndpoint(
      StoreContext context,
      StoredArchive archive,
      WitnessBarrier barrier,
      SealedRevocations revocations) {
    this.revocations = revocations;
    this.archive = archive;

    this.context = context;
    this.barrier = barrier;
    this.zone = archive.getZone();
    this.zoneCount = context.topology().zoneWatchtowers().size();
    Environment environment = context.environment();
    this.waiters = new HeightWaiters(environment.loop(), archive);
    this.snapshots =
        new SnapshotStore(
            environment.loop(),
            environment.disk().openDirectory("snapshots").openDirectory("zone-" + zone),
            new FileIdentity(context.store().getNetworkId(), "watchtower/snapshots/zone-" + zone));
  }

  public SnapshotStore getSnapshots() {
    return snapshots;
  }

  /** Passes the encoded answer to {@code responder}, or null if there is none now. */
  public void answerQuery(
      NodeId sender, QueryTopics.Request request, Consumer<@Nullable Bytes> responder) {
    Query query = request.query();
    if (!isPermitted(sender, query)) {
      responder.accept(null);
      return;
    }
    switch (query) {
      case States(PageQuery page, long minHeight) ->
          readHistory(
              request,
              minHeight,
              QueryTopics.STATE_PAGE,
              history -> history.readStates(page),
              responder);
      case Credits(PageQuery page, long minHeight) ->
          readHistory(
              request,
              minHeight,
              QueryTopics.CREDIT_PAGE,
              history -> history.readCredits(page),
              responder);
      case QueryTopics.OwnerPage page ->
          readAtHeight(
              request, page.minHeight(), () -> OwnerPages.prepareRead(context, page), responder);
      case QueryTopics.FindRevocation(Revocation.Terms terms, long minHeight) ->
          readHistory(
              request,
              minHeight,
              QueryTopics.IS_REVOKED,
              // Merchant servers read their markers at a leader, so it gets only signed ones.
              history ->
                  sender.isReplicaOf(zone)
                      ? history.hasRevocation(terms)
                      : history.isRevoked(terms),
              responder);
      case DebitSegments(int peerZone, long from) ->
          readSegments(
              request,
              from <= getLink(peerZone).sentCount(),
              QueryTopics.DEBIT_SEGMENTS,
              history -> history.readDebitSegments(peerZone, from),
              responder);
      case CreditSegments(int peerZone, long from) ->
          readSegments(
              request,
              from <= getLink(peerZone).receivedCount(),
              QueryTopics.CREDIT_SEGMENTS,
              history -> history.readCreditSegments(peerZone, from),
              responder);
      case Countersignatures credits -> {
        if (listCredited(credits).size() == credits.linkSequences().size()) {
          readLinkCredits(request, credits, true, responder);
        } else {
          barrier.awaitCurrent(
              isCurrent -> readLinkCredits(request, credits, isCurrent, responder));
        }
      }

      case Blocks(long fromHeight) ->
          context
              .reads()
              .read(
                  zone,
                  blocks ->
                      new Bytes(
                          QueryTopics.ENCODED_BLOCKS.encode(
                              blocks.readPayloads(fromHeight, Long.MAX_VALUE))),
                  responder);
      case QueryTopics.RecoveredHead(int generation) ->
          findRecoveredHead(sender, generation, responder);
      case QueryTopics.StoreRevocation(Revocation revocation) ->
          revocations.storeRevocation(
              revocation,
              isStored ->
                  responder.accept(
                      isStored ? new Bytes(QueryTopics.IS_REVOKED.encode(true)) : null));
      case QueryTopics.ListRevocations list ->
          revocations.readPage(
              list,
              page ->
                  responder.accept(
                      page == null ? null : new Bytes(QueryTopics.REVOCATION_PAGE.encode(page))));
      case FindSnapshot(long maxHeight) -> snapshots.findSnapshot(maxHeight, responder);
      case GetChunk get -> snapshots.getChunk(get.snapshot(), get.index(), responder);
      case PutChunk put -> snapshots.putChunk(put, responder);
    }
  }

  /** Asks the acceptor, since history may lack blocks that it has acknowledged. */
  private void findRecoveredHead(
      NodeId sender, int generation, Consumer<@Nullable Bytes> responder) {
    Consumer<@Nullable WitnessHead> callback =
        head ->
            responder.accept(
                head == null ? null : new Bytes(QueryTopics.WITNESS_HEAD.encode(head)));
    if (sender.isReplicaOf(zone)) {
      context.store().getAcceptor().findWitnessHead(zone, generation, callback);
    } else {
      context.store().getAcceptor().findReadWitnessHead(zone, callback);
    }
  }

  /** Another zone may read only its own link, since the rest holds channels' totals. */
  private boolean isPermitted(NodeId sender, Query query) {
    return switch (query) {
      case States(PageQuery page, long _) ->
          page.channel().zone() == zone
              && (sender.isReplicaOf(zone)
                  || (page.recipient() != null && isWatchtowerOf(sender, zone)));
      case Credits credits -> sender.isReplicaOf(zone) && credits.page().channel().zone() == zone;
      case QueryTopics.OwnerPage page ->
          sender.role() == NodeId.Role.GATEWAY && page.token().request().channel().zone() == zone;
      case DebitSegments segments -> mayReadLink(sender, segments.peerZone());
      case CreditSegments segments -> mayReadLink(sender, segments.peerZone());
      case Countersignatures(int peerZone, List<Long> linkSequences) ->
          linkSequences.size() <= PageQuery.MAX_LIMIT
              && linkSequences.stream().allMatch(linkSequence -> linkSequence > 0)
              && (mayReadLink(sender, peerZone) || isWatchtowerOf(sender, peerZone));
      case QueryTopics.StoreRevocation _, QueryTopics.ListRevocations _ ->
          isWatchtowerOf(sender, zone);
      case QueryTopics.RecoveredHead _, QueryTopics.FindRevocation _, FindSnapshot _, GetChunk _ ->
          sender.isReplicaOf(zone) || isWatchtowerOf(sender, zone);
      default -> sender.isReplicaOf(zone);
    };
  }

  private boolean mayReadLink(NodeId sender, int peerZone) {
    return isZone(peerZone) && (sender.isReplicaOf(zone) || sender.isReplicaOf(peerZone));
  }

  private boolean isWatchtowerOf(NodeId node, int storedZone) {
    return isZone(storedZone) && context.topology().getWatchtowers(storedZone).contains(node);
  }

  private boolean isZone(int index) {
    return index >= 0 && index < zoneCount;
  }

  private LinkTotals getLink(int peerZone) {
    ZoneHead head = archive.getHead();
    return head == null ? LinkTotals.ZERO : head.books().getPeer(peerZone);
  }

  private List<Long> listCredited(Countersignatures query) {
    long receivedCount = getLink(query.peerZone()).receivedCount();
    return query.linkSequences().stream().takeWhile(it -> it <= receivedCount).toList();
  }

  private void readLinkCredits(
      QueryTopics.Request request,
      Countersignatures query,
      boolean isCurrent,
      Consumer<@Nullable Bytes> responder) {
    List<Long> credited = listCredited(query);
    if (credited.isEmpty()) {
      responder.accept(
          isCurrent
              ? new Bytes(QueryTopics.LINK_CREDITS.encode(new LinkCredits(List.of(), true)))
              : null);
      return;
    }
    readHistory(
        request,
        0,
        QueryTopics.LINK_CREDITS,
        history -> {
          List<QueryTopics.LinkCredit> credits =
              history.readLinkCredits(query.peerZone(), credited);
          return new LinkCredits(credits, isCurrent && credits.size() == credited.size());
        },
        responder);
  }

  /** The books say whether there are segments, so a poll of an idle link needs no thread. */
  private <T> void readSegments(
      QueryTopics.Request request,
      boolean hasSegments,
      Codec<List<T>> codec,
      Function<HistoryReader, List<T>> query,
      Consumer<@Nullable Bytes> responder) {
    if (hasSegments) {
      readHistory(request, 0, codec, query, responder);
    } else {
      responder.accept(
          archive.getState().isReplicated() ? new Bytes(codec.encode(List.of())) : null);
    }
  }

  private static @Nullable Address findChannel(Query query) {
    return switch (query) {
      case States states -> states.page().channel();
      case Credits credits -> credits.page().channel();
      case QueryTopics.OwnerPage page -> page.token().request().channel();
      case QueryTopics.FindRevocation find -> find.terms().channel();
      default -> null;
    };
  }

  private static ReadPriority selectPriority(QueryTopics.Request request) {
    if (request.query() instanceof QueryTopics.OwnerPage) {
      return ReadPriority.HISTORY; // A gateway cannot choose its priority.
    }
    if (request.priority() != ReadPriority.HISTORY) {
      return request.priority();
    }
    return switch (request.query()) {
      case States states -> ReadPriority.ofQuery(states.page());
      case Credits credits -> ReadPriority.ofQuery(credits.page());
      default -> ReadPriority.HISTORY;
    };
  }

  private <T> void readHistory(
      QueryTopics.Request request,
      long minHeight,
      Codec<T> codec,
      Function<HistoryReader, T> query,
      Consumer<@Nullable Bytes> responder) {
    readAtHeight(
        request,
        minHeight,
        () -> history -> new Bytes(codec.encode(query.apply(history))),
        responder);
  }

  /** Calls {@code querySupplier} on the loop, once block {@code minHeight} is indexed. */
  private void readAtHeight(
      QueryTopics.Request request,
      long minHeight,
      Supplier<Function<HistoryReader, Bytes>> querySupplier,
      Consumer<@Nullable Bytes> responder) {
    waiters.awaitHeight(
        minHeight,
        isReleased -> {
          if (isReleased) {
            startRead(request, querySupplier.get(), responder);
          } else {
            responder.accept(null);
          }
        });
  }

  private void startRead(
      QueryTopics.Request request,
      Function<HistoryReader, Bytes> query,
      Consumer<@Nullable Bytes> responder) {
    // A zone turns the answer into receipts, which must survive the loss of this disk. The check
    // follows the read, since blocks may be released while the read is queued.
    context
        .reads()
        .read(
            zone,
            findChannel(request.query()),
            selectPriority(request),
            Duration.ofMillis(request.timeoutMillis()),
            blocks -> query.apply(new HistoryReader(blocks, context)),
            answer -> responder.accept(archive.getState().isReplicated() ? answer : null));
  }
}
