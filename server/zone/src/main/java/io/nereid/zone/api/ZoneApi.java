package io.nereid.zone.api;

import io.nereid.peer.api.BatchResponse;
import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.ChainStream;
import io.nereid.peer.api.ChannelHistory;
import io.nereid.peer.api.ChannelRead;
import io.nereid.peer.api.ChannelReads;
import io.nereid.peer.api.HistoryOperations;
import io.nereid.peer.api.JsonReply;
import io.nereid.peer.api.LedgerHeadRoute;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.SearchRead;
import io.nereid.peer.api.Service;
import io.nereid.peer.api.ZoneOperations;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.TitleList;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.replica.Replica;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A replica's HTTP routes. Only the leader answers for channels. Owned by the event loop. */
public final class ZoneApi implements ChannelHistory {
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(5);

  private final ZoneContext context;
  private final ChainStream.Context streams;
  private final Supplier<@Nullable Replica> currentReplica;
  private boolean isListingTitles;

  public ZoneApi(ZoneContext context, Supplier<@Nullable Replica> currentReplica) {
    this.context = context;
    this.streams = new ChainStream.Context(context.env().loop(), KEEP_ALIVE_INTERVAL);
    this.currentReplica = currentReplica;
  }

  public void addRoutes() {
    Router router = context.env().router();
    Service service = context.gateways().getEndpoint().createService(context.getZone(), router);
    router.addRoute("POST", BatchResponse.PATH, (exchange, _) -> submitBatch(exchange));
    service.add(ZoneOperations.SUBMIT, this::submit);
    service.setAdmission(ZoneOperations.SUBMIT, reply -> requireLeader().checkCapacity(reply));
    service.add(ZoneOperations.REVOKE_DELEGATE, this::revokeDelegate);
    LedgerHeadRoute.add(service, context.ledger());
    ChannelReads reads =
        new ChannelReads(context.env().loop(), service, context.genesis().computeNetworkId(), this);
    reads.addBatchRead(this::readChannels);
    for (var operation : List.of(ZoneOperations.READ_CHANNEL, HistoryOperations.READ_HEAD)) {
      reads.addRead(
          operation,
          read -> read,
          (read, reply) ->
              readChannels(
                  List.of(read.channel()),
                  reply.continueWith(views -> reply.succeed(views.getFirst()))));
    }
    reads.addRead(
        ZoneOperations.READ_TITLE_PROOF,
        read -> read,
        (read, reply) ->
            withLeader(reply, leader -> leader.getReads().readTitleProof(read.channel(), reply)));
    reads.addRead(
        ZoneOperations.SEARCH_STATES,
        SearchRead::toChannelRead,
        (read, reply) -> withLeader(reply, leader -> leader.getReads().searchStates(read, reply)));
    reads.addRead(ZoneOperations.READ_OUTCOME, ZoneOperations.OutcomeRead::read, this::readOutcome);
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
      addStreamRoute(reads, chain);
    }

    new StatusApi(context, currentReplica).addRoutes();
    registerLeaderCheck(HealthCheck.TRANSFER_OVERDUE, Leader::findOverdueTransfers);
    registerLeaderCheck(HealthCheck.LINK_DOWN, Leader::findSilentLinks);
    registerCheck(HealthCheck.RELEASE_STALLED, Replica::findStalledRelease);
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
            context
                .env()
                .loop()
                .compute(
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
    withLeader(reply, leader -> leader.getReads().readTitleList(reply));
  }

  private void registerLeaderCheck(
      HealthCheck check, Function<Leader, @Nullable String> findFailure) {
    registerCheck(
        check,
        replica -> {
          Leader leader = replica.getLeader();
          return leader == null ? null : findFailure.apply(leader);
        });
  }

  private void registerCheck(HealthCheck check, Function<Replica, @Nullable String> findFailure) {
    context
        .env()
        .metrics()
        .registerHealthCheck(
            check,
            () -> {
              Replica replica = currentReplica.get();
              return replica == null ? null : findFailure.apply(replica);
            },
            "zone",
            Integer.toString(context.getZone()));
  }

  @Override
  public void requireServing(Address channel) {
    if (channel.zone() != context.getZone()) {
      throw new ApiException(
          ErrorCode.WRONG_ZONE,
          "channel "
              + channel
              + " is in zone "
              + channel.zone()
              + ", and this is zone "
              + context.getZone());
    }
    requireLeader();
  }

  @Override
  public OptionalLong findTimeMillis() {
    Leader leader = findLeader();
    return leader == null ? OptionalLong.empty() : OptionalLong.of(leader.getTimeMillis());
  }

  @Override
  public boolean tryVerifyToken(ReadAuthorization token, Reply<Boolean> reply) {
    Leader leader = findLeader();
    return leader != null && leader.getReads().tryVerifyToken(token, reply);
  }

  @Override
  public void readStates(PageQuery query, Reply<StatePage> reply) {
    withLeader(reply, leader -> leader.getReads().readStates(query, reply));
  }

  @Override
  public void readCredits(PageQuery query, Reply<CreditPage> reply) {
    withLeader(reply, leader -> leader.getReads().readCredits(query, reply));
  }

  @Override
  public void readEvidence(Address channel, Reply<ChannelEvidence> reply) {
    withLeader(reply, leader -> leader.getReads().readEvidence(channel, reply));
  }

  @Override
  public void readRevocation(Revocation.Terms terms, Reply<Boolean> reply) {
    withLeader(reply, leader -> leader.getReads().readRevocation(terms, reply));
  }

  private void revokeDelegate(Revocation revocation, Reply<Revocation> reply) {
    requireServing(revocation.terms().channel());
    requireLeader().revokeDelegate(revocation, reply);
  }

  private void readOutcome(ZoneOperations.OutcomeRead query, Reply<Outcome> reply) {
    withLeader(
        reply,
        leader ->
            leader
                .getReads()
                .readOutcome(query.read().channel(), query.sequence(), query.transferId(), reply));
  }

  private void readChannels(List<Address> channels, Reply<List<ChannelView>> reply) {
    withLeader(reply, leader -> leader.getReads().readChannels(channels, reply));
  }

  private @Nullable Leader findLeader() {
    Replica replica = currentReplica.get();
    return replica == null ? null : replica.getLeader();
  }

  private void addStreamRoute(ChannelReads reads, ChainName chain) {
    context
        .env()
        .router()
        .addRoute(
            "GET",
            "/v1/channels/{address}/" + chain.getPathSegment() + "/stream",
            (exchange, path) -> {
              PageQuery start =
                  PageQuery.parse(Address.parse(path.getFirst()), exchange.getRequest());
              ChainStream.reserveSlot(exchange);
              ChannelRead read = ChannelRead.parse(exchange.getRequest(), path);
              Reply<?> reply = new JsonReply<>(exchange);
              Consumer<Leader> openStream =
                  leader ->
                      new DirectStream(streams, exchange, leader, chain, start.from(), read.token())
                          .start();
              reads.authorize(read, reply, () -> withLeader(reply, openStream));
            });
  }

  private void submit(Submission submission, Reply<Outcome> reply) {
    requireLeader().submit(submission, reply);
  }

  private void submitBatch(HttpExchange exchange) {
    Leader leader = requireLeader();
    Bytes body = exchange.takeBody();
    if (leader.checkCapacity(new JsonReply<>(exchange))) {
      BatchResponse.serve(
          context.env().loop(), exchange, body, Codec.of(Outcome.class)::write, leader::submit);
    }
  }

  /** Leadership may have ended since the request arrived. */
  private void withLeader(Reply<?> reply, Consumer<Leader> action) {
    Leader leader;
    try {
      leader = requireLeader();
    } catch (ApiException e) {
      reply.fail(e.getError());
      return;
    }
    action.accept(leader);
  }

  private Leader requireLeader() {
    LedgerHead head = context.ledger().getHead();
    if (head != null && head.isSealed(context.getZone())) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "zone " + context.getZone() + " is sealed; its owners must exit");
    }
    Replica replica = currentReplica.get();
    if (replica == null) {
      throw new ApiException(
          ApiError.ofRetryable(
              ErrorCode.NOT_LEADER, "this replica does not hold the zone's current key", 200));
    }
    Leader leader = replica.getLeader();
    if (leader == null) {
      throw new ApiException(replica.createNotLeaderError());
    }
    return leader;
  }
}
