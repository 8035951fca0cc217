package io.nereid.zone.state;

import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.Grant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every reason to refuse a transfer. All are decided before the zone signs. */
final class TransferRules {
  /** Bounds the transfers that a slow or silent peer leaves pending. */
  static final long MAX_PENDING_PER_LINK = 100_000;

  private TransferRules() {}

  /** Returns why {@code submission}, which names the head of {@code channel}, is refused. */
  static @Nullable RefusalReason findRefusal(
      ZoneState state,
      Channel channel,
      ChannelGrants grants,
      Submission submission,
      Batch batch,
      long time,
      long minimumWithdrawal) {
    Transfer terms = submission.terms();
    Totals next = submission.opening().totals();
    if (channel.exiting()) {
      return RefusalReason.CHANNEL_EXITING;
    }
    if (!isSuccessor(channel, channel.stateTotals(), terms.amount(), next)) {
      return RefusalReason.INVALID_TOTALS;
    }
    // Funds come last for a payee. It could otherwise search for the balance, with draws that a
    // later rule refuses.
    RefusalReason reason =
        submission.transfer().hasPayeeSigner()
            ? findRouteRefusal(state, terms, 0, 0, batch, minimumWithdrawal)
            : null;
    if (reason == null) {
      reason = findGrantRefusal(channel, grants, terms.grantId(), terms.amount(), time);
    }
    if (reason != null) {
      return reason;
    }
    if (next.computeBalance().signum() < 0) {
      return RefusalReason.INSUFFICIENT_FUNDS;
    }
    return findRouteRefusal(state, terms, 0, 0, batch, minimumWithdrawal);
  }

  /**
   * Returns why a split is refused, whose {@code first} member alone would be accepted. It is one
   * payment, so each limit applies to the sum of its members.
   */
  static @Nullable RefusalReason findSplitRefusal(
      ZoneState state,
      Channel channel,
      ChannelGrants grants,
      Submission first,
      List<Submission> successors,
      Batch batch,
      long time,
      long minimumWithdrawal) {
    List<Transfer> earlier = new ArrayList<>(List.of(first.terms()));
    Totals prior = first.opening().totals();
    long total = first.terms().amount();
    for (Submission member : successors) {
      Transfer terms = member.terms();
      Totals next = member.opening().totals();
      if (!isSuccessor(channel, prior, terms.amount(), next)
          || total > Long.MAX_VALUE - terms.amount()) {
        return RefusalReason.INVALID_TOTALS;
      }
      if (next.computeBalance().signum() < 0) {
        return RefusalReason.INSUFFICIENT_FUNDS;
      }
      long linkCount =
          earlier.stream().filter(it -> it.recipient().zone() == terms.recipient().zone()).count();
      long outflow =
          earlier.stream()
              .filter(it -> !it.isSameZone() && !it.isWithdrawal())
              .mapToLong(Transfer::amount)
              .sum();
      RefusalReason reason =
          findRouteRefusal(state, terms, linkCount, outflow, batch, minimumWithdrawal);
      if (reason != null) {
        return reason;
      }
      earlier.add(terms);
      prior = next;
      total += terms.amount();
    }
    return findGrantRefusal(channel, grants, first.terms().grantId(), total, time);
  }

  /** A split's earlier members add {@code linkCount} transfers to the link, and {@code outflow}. */
  private static @Nullable RefusalReason findRouteRefusal(
      ZoneState state,
      Transfer terms,
      long linkCount,
      long outflow,
      Batch batch,
      long minimumWithdrawal) {
    if (terms.isWithdrawal()) {
      return terms.amount() < minimumWithdrawal ? RefusalReason.BELOW_MINIMUM_WITHDRAWAL : null;
    }
    if (terms.isSameZone()) {
      return null;
    }
    int peer = terms.recipient().zone();
    if (batch.downLinks().contains(peer)) {
      return RefusalReason.LINK_DOWN;
    }
    if (state.getPendingCount(peer) + linkCount >= MAX_PENDING_PER_LINK) {
      return RefusalReason.LINK_FULL;
    }
    if (state
        .getUnsettledOutflow()
        .add(outflow + terms.amount())
        .isGreaterThan(batch.netDebitCap())) {
      return RefusalReason.NET_DEBIT_CAP;
    }
    return null;
  }

  /** Returns whether the title has {@code amount} beyond what the open holds reserve. */
  static boolean hasFunds(Channel channel, ChannelGrants grants, long amount, long time) {
    return !Int128.of(grants.computeHeldTotal(time))
        .add(amount)
        .isGreaterThan(channel.computeTitle());
  }

  /** Applies the channel's policy and holds, and the transfer's grant, which must be logged. */
  private static @Nullable RefusalReason findGrantRefusal(
      Channel channel, ChannelGrants grants, @Nullable Hash grantId, long amount, long time) {
    if (grants.policy() == null && grants.grants().isEmpty()) {
      return null;
    }
    if (grants.isFrozen()) {
      return RefusalReason.CHANNEL_FROZEN;
    }
    boolean isCapture = false;
    for (ActiveGrant grant : grants.listChargedGrants(grantId)) {
      if (!grant.isValidAt(time)) {
        return RefusalReason.GRANT_INACTIVE;
      }
      if (!grant.allowsAmount(amount, time)) {
        return RefusalReason.GRANT_LIMIT;
      }
      isCapture |= grant.terms().kind() == Grant.Kind.HOLD;
    }
    if (grants.policy() != null && !grants.policy().allowsAmount(amount, time)) {
      return RefusalReason.POLICY_LIMIT;
    }
    return isCapture || hasFunds(channel, grants, amount, time)
        ? null
        : RefusalReason.INSUFFICIENT_FUNDS;
  }

  /** A state adds exactly its amount, and absorbs any part of what the credit chain holds. */
  private static boolean isSuccessor(Channel channel, Totals prior, long amount, Totals next) {
    return next.debitTotal().equals(prior.debitTotal().add(amount))
        && isBetween(prior.creditTotal(), next.creditTotal(), channel.totals().creditTotal())
        && isBetween(prior.depositTotal(), next.depositTotal(), channel.totals().depositTotal());
  }

  private static boolean isBetween(Int128 min, Int128 value, Int128 max) {
    return !min.isGreaterThan(value) && !value.isGreaterThan(max);
  }
}
