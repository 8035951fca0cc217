package io.nereid.zone.leader;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.zone.state.Channel;
import io.nereid.zone.state.ZoneState;
import java.util.function.LongSupplier;

/**
 * What the gateways' subscriptions need from one term of a zone's leader. Owned by the event loop.
 */
final class ZoneFeed {
  private static final int TICKS_PER_CONFIRMATION = 5;

  private final ZoneContext context;
  private final LongSupplier groupClock;
  private final ZoneState state;
  private final ChannelWatchers watchers;
  private final ZoneReads reads;
  private final Hash networkId;
  private int unconfirmedTickCount;
  private boolean isConfirming;

  ZoneFeed(
      ZoneContext context,
      LongSupplier groupClock,
      ZoneState state,
      ChannelWatchers watchers,
      ZoneReads reads) {
    this.context = context;
    this.groupClock = groupClock;
    this.state = state;
    this.watchers = watchers;
    this.reads = reads;
    this.networkId = context.genesis().computeNetworkId();
  }

  int getZone() {
    return context.getZone();
  }

  ChannelWatchers getWatchers() {
    return watchers;
  }

  ZoneReads getReads() {
    return reads;
  }

  long getTimeMillis() {
    return groupClock.getAsLong();
  }

  long readHead(Address address, ChainName chain) {
    Channel channel = state.getChannel(address);
    return chain == ChainName.STATES ? channel.sequence() : channel.creditSequence();
  }

  /**
   * Throws an {@link ApiException} unless {@code token} is valid now, apart from its signatures.
   */
  void requireScope(ReadAuthorization token) {
    token.requireScope(networkId, token.request().channel(), getTimeMillis());
  }

  /** It confirms also without streams, since a gateway routes history reads by that. */
  void onTick() {
    if (++unconfirmedTickCount >= TICKS_PER_CONFIRMATION && !isConfirming) {
      isConfirming = true;
      reads.confirm(
          () -> {
            isConfirming = false;
            unconfirmedTickCount = 0;
          });
    }
  }

  GatewayTopics.ZoneStatus getStatus() {
    LedgerHead head = context.ledger().getHead();
    return new GatewayTopics.ZoneStatus(
        getZone(),
        unconfirmedTickCount <= 2 * TICKS_PER_CONFIRMATION
            && (head == null || !head.isSealed(getZone())));
  }
}
