package io.nereid.zone.api;

import io.nereid.peer.api.BatchResponse;
import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.ChainStream;
import io.nereid.peer.api.ChannelRead;
import io.nereid.peer.api.ChannelReads;
import io.nereid.peer.api.HistoryOperations;
import io.nereid.peer.api.JsonReply;
import io.nereid.peer.api.LedgerHeadRoute;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.ReadAuthorizer;
import io.nereid.peer.api.Relay;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.SearchRead;
import io.nereid.peer.api.Service;
import io.nereid.peer.api.ZoneOperations;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.TitleList;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Router;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.ZoneContext;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One zone's operations. They are parsed, authorized and encoded on the client loop, which owns
 * this object, and only what uses {@link LeaderCalls} runs on the replica's loop.
 */
final class ZoneApi {
  private final ZoneContext context;
  private final EventLoop loop;
  private final ReplicaRelay relay;
  private final LeaderCalls leader;
  private final Supplier<@Nullable ZoneFeed> currentFeed;
  private final ChainStream.Context streams;
  private boolean isListingTitles;

  ZoneApi(
      ZoneContext context,
      EventLoop loop,
      ReplicaRelay relay,
      LeaderCalls leader,
      Supplier<@Nullable ZoneFeed> currentFeed) {
    this.context = context;
    this.loop = loop;
    this.relay = relay;
    this.leader = leader;
    this.currentFeed = currentFeed;
    streams = new ChainStream.Context(loop, ZoneLimits.STREAM_KEEP_ALIVE_INTERVAL);
  }

  void addRoutes(Router router, Service service, ReadAuthorizer authorizer) {
    router.addRoute("POST", BatchResponse.PATH, (exchange, _) -> submitBatch(exchange));
    service.addEncoded(ZoneOperations.SUBMIT, this::submit);
    service.add(
        ZoneOperations.REVOKE_DELEGATE,
        (revocation, reply) ->
            relay.call(
                reply,
                result -> {
                  leader.requireServing(revocation.terms().channel());
                  leader.requireLeader().revokeDelegate(revocation, result);
                }));
    LedgerHeadRoute.add(service, context.ledger(), relay);
    ChannelReads reads =
        new ChannelReads(
            loop, service, context.genesis().computeNetworkId(), leader, relay, authorizer);
    addReads(reads);
    new GrantApi(context, loop, relay, leader, authorizer).addOperations(service, reads);
    service.addEncoded(
        ZoneOperations.READ_TITLE_LIST,
        (read, reply) -> {
          if (!read.channel().key().equals(context.genesis().operatorKey())) {
            throw new MalformedException(
                "address is " + read.channel() + ", expected that of the operator's key");
          }
          reads.authorize(read, reply, () -> sendTitleList(reply));
        });
    for (ChainName chain : ChainName.values()) {
      addStreamRoute(router, reads, chain);
    }
  }

  /** These handlers run on the replica's loop. */
  private void addReads(ChannelReads reads) {
    reads.addBatchRead((channels, reply) -> leader.getReads().readChannels(channels, reply));
    for (var operation : List.of(ZoneOperations.READ_CHANNEL, HistoryOperations.READ_HEAD)) {
      reads.addRead(
          operation,
          read -> read,
          (read, reply) -> leader.getReads().readChannel(read.channel(), reply));
    }
    reads.addRead(
        ZoneOperations.READ_TITLE_PROOF,
        read -> read,
        (read, reply) -> leader.getReads().readTitleProof(read.channel(), reply));
    reads.addRead(
        ZoneOperations.SEARCH_STATES,
        SearchRead::toChannelRead,
        (read, reply) -> leader.getReads().searchStates(read, reply));
    reads.addRead(
        ZoneOperations.READ_OUTCOME,
        ZoneOperations.OutcomeRead::read,
        (query, reply) ->
            leader
                .getReads()
                .readOutcome(query.read().channel(), query.sequence(), query.transferId(), reply));
  }

  private void submit(Submission submission, Reply<Bytes> reply) {
    ZoneFeed feed = currentFeed.get();
    Outcome known = feed == null ? null : feed.getOutcomes().findOutcome(submission.transfer());
    if (known != null) {
      reply.succeed(ZoneOperations.SUBMIT.encodeResult(known));
      return;
    }
    long arrivalNanos = loop.nanoTime();
    relay.<Outcome>call(
        reply.continueWith(
            outcome -> reply.succeed(requireFeed().getOutcomes().encodeAndRecord(outcome))),
        result -> leader.requireLeader().submit(submission, arrivalNanos, result));
  }

  /**
   * A batch is parsed only once the leader has taken the earlier ones and has room. Otherwise it
   * waits its turn or is refused whole, so a flood of retries costs little.
   */
  private void submitBatch(HttpExchange exchange) {
    ZoneFeed feed = currentFeed.get();
    if (feed != null && !feed.isShedding() && !relay.isBacklogged()) {
      List<Submission> submissions = BatchResponse.parseBody(exchange.takeBody());
      feed.prefetchSenders(submissions);
      BatchResponse.serve(
          loop,
          exchange,
          submissions,
          (Encoder out, Bytes outcome) -> out.writeRaw(outcome.array()),
          this::submit);
      return;
    }
    Reply<Boolean> refusal = new JsonReply<>(exchange);
    relay.<Boolean>call(
        refusal.continueWith(_ -> Relay.runGuarded(refusal, _ -> submitBatch(exchange))),
        result -> {
          if (leader.requireLeader().checkCapacity(result)) {
            result.succeed(true);
          } else {
            // The refusal is withheld for a while.
            relay.runOnClientLoop(exchange::takeBody);
          }
        });
  }

  /** Is valid while a leader's reply is handled, since the end of its term follows its replies. */
  private ZoneFeed requireFeed() {
    return Objects.requireNonNull(currentFeed.get());
  }

  /** A list takes tens of megabytes, so one is built at a time. */
  private void sendTitleList(Reply<Bytes> target) {
    if (isListingTitles) {
      target.fail(
          ApiError.ofRetryable(ErrorCode.OVERLOADED, "another title list is in progress", 1_000));
      return;
    }
    isListingTitles = true;
    Reply<Supplier<TitleList>> reply =
        new Reply<>() {
          @Override
          public void succeed(Supplier<TitleList> list) {
            loop.compute(
                () -> ZoneOperations.READ_TITLE_LIST.encodeResult(list.get()),
                body -> {
                  isListingTitles = false;
                  target.succeed(body);
                });
          }

          @Override
          public void fail(ApiError error) {
            isListingTitles = false;
            target.fail(error);
          }
        };
    relay.call(reply, result -> leader.getReads().readTitleList(result));
  }

  private void addStreamRoute(Router router, ChannelReads reads, ChainName chain) {
    router.addRoute(
        "GET",
        "/v1/channels/{address}/" + chain.getPathSegment() + "/stream",
        (exchange, path) -> {
          PageQuery start = PageQuery.parse(Address.parse(path.getFirst()), exchange.getRequest());
          ChainStream.reserveSlot(exchange);
          ChannelRead read = ChannelRead.parse(exchange.getRequest(), path);
          reads.authorize(
              read,
              new JsonReply<>(exchange),
              () ->
                  new DirectStream(
                          streams, exchange, requireFeed(), chain, start.from(), read.token())
                      .start());
        });
  }
}
