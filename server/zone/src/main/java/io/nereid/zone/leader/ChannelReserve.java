package io.nereid.zone.leader;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.Channel;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Rations the channels that payments may open in a zone beyond its limit. Keys cost nothing and
 * money can circulate, so a sender has a share of its own only if the ledger has deposited to it.
 * All other senders have one share together. Owned by the event loop.
 */
final class ChannelReserve {
  private final long minAmount;
  private final int maxSharedOpenings;
  private final Map<Hash, Integer> countBySender = new HashMap<>();
  private final int[] sharedCountByZone;

  ChannelReserve(ZoneContext context, EventLoop loop) {
    minAmount = context.genesis().minimumWithdrawal();
    maxSharedOpenings =
        Math.max(
            ZoneLimits.MIN_SHARED_OPENINGS,
            context.options().getReserveSize()
                / ZoneLimits.PERIODS_PER_RESERVE
                / context.getZoneCount());
    sharedCountByZone = new int[context.getZoneCount()];
    loop.scheduleRepeating(
        ZoneLimits.CHANNEL_RESERVE_PERIOD,
        () -> {
          countBySender.clear();
          Arrays.fill(sharedCountByZone, 0);
        });
  }

  /** Returns whether {@code terms} may open a channel, and if so charges it to {@code sender}. */
  boolean tryOpenChannel(Channel sender, Transfer terms) {
    int zone = terms.recipient().zone();
    boolean hasDeposit = sender.totals().depositTotal().signum() > 0;
    if (terms.amount() < minAmount
        || Int128.of(terms.amount()).isGreaterThan(sender.computeTitle())
        || countBySender.getOrDefault(sender.key().value(), 0) >= ZoneLimits.MAX_OPENINGS_PER_SENDER
        || (!hasDeposit && sharedCountByZone[zone] >= maxSharedOpenings)) {
      return false;
    }
    countBySender.merge(sender.key().value(), 1, Integer::sum);
    sharedCountByZone[zone] += hasDeposit ? 0 : 1;
    return true;
  }
}
