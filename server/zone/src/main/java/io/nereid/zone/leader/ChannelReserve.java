package io.nereid.zone.leader;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.state.Channel;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Rations the channels that payments may open in a zone beyond its limit. Keys cost nothing and
 * money can circulate, so a sender has a share of its own only if the ledger has deposited to it.
 * All other senders have one share together. Owned by the event loop.
 */
final class ChannelReserve {
  static final int MAX_OPENINGS_PER_SENDER = 64;
  static final int MIN_SHARED_OPENINGS = 16;

  private static final Duration PERIOD = Duration.ofHours(1);

  /** The senders without a deposit need 30 days to fill a reserve. */
  private static final int PERIODS_PER_RESERVE = 720;

  private final long minAmount;
  private final int maxSharedOpenings;
  private final Map<Hash, Integer> countBySender = new HashMap<>();
  private final int[] sharedCountByZone;

  ChannelReserve(ZoneContext context, EventLoop loop) {
    minAmount = context.genesis().minimumWithdrawal();
    maxSharedOpenings =
        Math.max(
            MIN_SHARED_OPENINGS,
            context.options().getReserveSize() / PERIODS_PER_RESERVE / context.getZoneCount());
    sharedCountByZone = new int[context.getZoneCount()];
    loop.scheduleRepeating(
        PERIOD,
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
        || countBySender.getOrDefault(sender.key().value(), 0) >= MAX_OPENINGS_PER_SENDER
        || (!hasDeposit && sharedCountByZone[zone] >= maxSharedOpenings)) {
      return false;
    }
    countBySender.merge(sender.key().value(), 1, Integer::sum);
    sharedCountByZone[zone] += hasDeposit ? 0 : 1;
    return true;
  }
}
