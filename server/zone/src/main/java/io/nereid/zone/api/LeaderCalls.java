package io.nereid.zone.api;

import io.nereid.peer.api.ChannelHistory;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Relay;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.leader.ZoneReads;
import io.nereid.zone.replica.Replica;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a zone's requests that need its leader. A request fails if this replica does not
 * lead. Owned by the replica's event loop.
 */
final class LeaderCalls implements ChannelHistory {
  private final ZoneContext context;
  private final Supplier<@Nullable Replica> currentReplica;
  private final Supplier<@Nullable ApiError> moveRedirect;

  LeaderCalls(
      ZoneContext context,
      Supplier<@Nullable Replica> currentReplica,
      Supplier<@Nullable ApiError> moveRedirect) {
    this.moveRedirect = moveRedirect;
    this.context = context;
    this.currentReplica = currentReplica;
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
    return OptionalLong.of(requireLeader().getTimeMillis());
  }

  @Override
  public void readStates(PageQuery query, Reply<StatePage> reply) {
    withReads(reply, reads -> reads.readStates(query, reply));
  }

  @Override
  public void readCredits(PageQuery query, Reply<CreditPage> reply) {
    withReads(reply, reads -> reads.readCredits(query, reply));
  }

  @Override
  public void readEvidence(Address channel, Reply<ChannelEvidence> reply) {
    withReads(reply, reads -> reads.readEvidence(channel, reply));
  }

  @Override
  public void readRevocation(Revocation.Terms terms, Reply<Boolean> reply) {
    withReads(reply, reads -> reads.readRevocation(terms, reply));
  }

  ZoneReads getReads() {
    return requireLeader().getReads();
  }

  /** Leadership may have ended since the request's first step. */
  private void withReads(Reply<?> reply, Consumer<ZoneReads> action) {
    Relay.runGuarded(reply, _ -> action.accept(getReads()));
  }

  Leader requireLeader() {
    LedgerHead head = context.ledger().getHead();
    if (head != null && head.isSealed(context.getZone())) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "zone " + context.getZone() + " is sealed; its owners must exit");
    }
    Replica replica = currentReplica.get();
    if (replica == null) {
      throw new ApiException(
          Objects.requireNonNullElse(
              moveRedirect.get(),
              ApiError.ofRetryable(
                  ErrorCode.NOT_LEADER, "this replica does not hold the zone's current key", 200)));
    }
    Leader leader = replica.getLeader();
    if (leader == null) {
      throw new ApiException(replica.createNotLeaderError());
    }
    return leader;
  }
}
