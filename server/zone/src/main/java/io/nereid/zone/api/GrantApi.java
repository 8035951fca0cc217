package io.nereid.zone.api;

import io.nereid.peer.api.ChannelReads;
import io.nereid.peer.api.GrantOperations;
import io.nereid.peer.api.Relay;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.PolicyView;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneContext;
import java.util.function.BiConsumer;

/** One zone's operations on grants and policies. Owned by the client loop, like {@link ZoneApi}. */
record GrantApi(ZoneContext context, EventLoop loop, Relay relay, LeaderCalls calls) {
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
        GrantOperations.REVOKE_GRANT,
        (order, reply) ->
            callLeader(
                order.terms().channel(),
                reply,
                (leader, result) -> leader.getOrders().revokeGrant(order, result)));
    service.add(
        GrantOperations.SET_POLICY,
        (order, reply) ->
            callLeader(
                order.terms().channel(),
                reply,
                (leader, result) -> leader.getOrders().setPolicy(order, result)));
    service.add(GrantOperations.READ_POLICY, this::readPolicy);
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
