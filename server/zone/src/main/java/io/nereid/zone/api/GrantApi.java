package io.nereid.zone.api;

import io.nereid.peer.api.ChannelReads;
import io.nereid.peer.api.GrantOperations;
import io.nereid.peer.api.ReadAuthorizer;
import io.nereid.peer.api.Relay;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.PolicyView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantQuery;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.leader.DrawService;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.state.GrantOrder;
import java.util.function.BiConsumer;

/** One zone's operations on grants and policies. Owned by the client loop, like {@link ZoneApi}. */
record GrantApi(
    ZoneContext context,
    EventLoop loop,
    Relay relay,
    LeaderCalls calls,
    ReadAuthorizer authorizer) {
  void addOperations(Service service, ChannelReads reads) {
    reads.addRead(
        GrantOperations.LIST_GRANTS,
        read -> read,
        (read, reply) -> calls.getReads().listGrants(read.channel(), reply));
    service.add(
        GrantOperations.LOG_GRANT,
        (grants, reply) ->
            callLeader(
                grants.terms().channel(),
                reply,
                (leader, result) -> leader.getOrders().logGrant(grants, result)));
    service.add(
        GrantOperations.REVOKE_GRANT, (it, reply) -> logOrder(new GrantOrder.Revoke(it), reply));
    service.add(
        GrantOperations.REVOKE_KEY, (it, reply) -> logOrder(new GrantOrder.RevokeKey(it), reply));
    service.add(
        GrantOperations.SET_POLICY, (it, reply) -> logOrder(new GrantOrder.SetPolicy(it), reply));
    service.add(GrantOperations.READ_POLICY, this::readPolicy);
    addDrawOperations(service, reads);
  }

  private void addDrawOperations(Service service, ChannelReads reads) {
    reads.addPayeeRead(
        GrantOperations.PREPARE_DRAW,
        DrawRequest::addTo,
        (request, reply) -> requireDraws(request.grants()).prepareDraw(request, reply));
    reads.addPayeeRead(
        GrantOperations.READ_GRANT_STATUS,
        GrantQuery::addTo,
        (query, reply) -> requireDraws(query.grants()).readStatus(query, reply));
    service.add(
        GrantOperations.SUBMIT_DRAW,
        (draw, reply) -> {
          long arrivalNanos = loop.nanoTime();
          callLeader(
              draw.terms().sender(),
              reply,
              (leader, result) -> leader.getDraws().submitDraw(draw, arrivalNanos, result));
        });
  }

  /** Runs on the replica's loop. */
  private DrawService requireDraws(GrantChain grants) {
    calls.requireServing(grants.terms().channel());
    return calls.requireLeader().getDraws();
  }

  /** A forged order must not reach the leader, where it would displace an urgent one. */
  private void logOrder(GrantOrder order, Reply<Inclusion> reply) {
    authorizer.verifyOrder(
        order::addTo,
        order.toSignatureError(),
        reply.continueWith(
            _ ->
                callLeader(
                    order.getChannel(),
                    reply,
                    (leader, result) -> leader.getOrders().logVerifiedOrder(order, result))));
  }

  private void readPolicy(GrantOperations.PolicyRead read, Reply<PolicyView> reply) {
    read.token()
        .requireRole(
            context.permissions().get(),
            Permissions.Role.COMPLIANCE,
            context.genesis().computeNetworkId(),
            loop.currentTimeMillis());
    this.<GrantList>callLeader(
        read.channel(),
        reply.continueWith(list -> reply.succeed(new PolicyView(list.policy()))),
        (leader, result) -> leader.getReads().listGrants(read.channel(), result));
  }

  /** Runs {@code call} on the replica's loop. */
  private <R> void callLeader(Address channel, Reply<R> reply, BiConsumer<Leader, Reply<R>> call) {
    relay.call(
        reply,
        result -> {
          calls.requireServing(channel);
          call.accept(calls.requireLeader(), result);
        });
  }
}
