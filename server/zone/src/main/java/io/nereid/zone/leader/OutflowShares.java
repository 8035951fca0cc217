package io.nereid.zone.leader;

import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.zone.state.ZoneState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Reserves the last part of the net debit cap for small shares, so that one large payment cannot
 * stop a zone's other payments until the next netting. Owned by the event loop.
 */
final class OutflowShares {
  private static final int RESERVE_DIVISOR = 16;

  /** One channel may use this fraction of the reserve. */
  private static final int SHARE_DIVISOR = 64;

  private final ZoneState state;
  private final Supplier<Int128> netDebitCap;

  /** By sender, the amounts that the applied state does not show yet. */
  private final Map<Hash, Int128> proposedAmounts = new HashMap<>();

  /** By sender, what it has sent since the outflow entered the reserve. */
  private final Map<Hash, Long> usedShares = new HashMap<>();

  OutflowShares(ZoneState state, Supplier<Int128> netDebitCap) {
    this.state = state;
    this.netDebitCap = netDebitCap;
  }

  /** Refuses a request that is about to be proposed, if it exceeds its sender's share. */
  void onProposed(Request request) {
    Transfer terms = request.terms();
    if (!isOutflow(terms)) {
      return;
    }
    Hash sender = terms.sender().key().value();
    Int128 proposed = proposedAmounts.merge(sender, Int128.of(terms.amount()), Int128::add);
    Int128 cap = netDebitCap.get();
    long reserve = cap.toLongSaturated() / RESERVE_DIVISOR;
    long share = Math.max(1, reserve / SHARE_DIVISOR);
    Int128 outflow = state.getUnsettledOutflow();
    if (!usedShares.isEmpty() && cap.subtract(reserve).isGreaterThan(outflow.add(share))) {
      usedShares.clear();
    }
    Int128 excess = outflow.add(proposed).subtract(cap.subtract(reserve));
    if (request.refusal != null || excess.signum() <= 0) {
      return;
    }
    if (excess.min(proposed).isGreaterThan(Int128.of(share))
        || terms.amount() > share - usedShares.getOrDefault(sender, 0L)) {
      request.refusal = RefusalReason.NET_DEBIT_CAP;
    } else {
      usedShares.merge(sender, terms.amount(), Long::sum);
    }
  }

  void onApplied(Transfer terms) {
    if (isOutflow(terms)) {
      proposedAmounts.computeIfPresent(
          terms.sender().key().value(),
          (_, amount) ->
              amount.equals(Int128.of(terms.amount())) ? null : amount.subtract(terms.amount()));
    }
  }

  private static boolean isOutflow(Transfer terms) {
    return !terms.isSameZone() && !terms.isWithdrawal();
  }
}
