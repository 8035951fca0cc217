package io.nereid.zone.leader;

import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.Hash;
import io.nereid.zone.ZoneLimits;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;

/**
 * Keeps one channel from filling the table of refusals, which every other channel needs for a
 * signed verdict. Owned by the event loop.
 */
final class RefusalShares {
  private record Refusal(Hash sender, long expiresAt) {}

  private final Map<Hash, Integer> countBySender = new HashMap<>();
  private final PriorityQueue<Refusal> byExpiry =
      new PriorityQueue<>(Comparator.comparingLong(Refusal::expiresAt));

  /** A repeated refusal counts again, since it costs another block entry. */
  void recordRefusal(SignedTransfer transfer) {
    byExpiry.add(new Refusal(getShareKey(transfer), transfer.terms().expiresAt()));
    countBySender.merge(getShareKey(transfer), 1, Integer::sum);
  }

  void removeExpired(long zoneTime) {
    while (!byExpiry.isEmpty() && byExpiry.element().expiresAt < zoneTime) {
      countBySender.computeIfPresent(
          byExpiry.remove().sender, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  boolean isShareUsed(SignedTransfer transfer) {
    return byExpiry.size() >= ZoneLimits.MAX_UNSHARED_REFUSALS
        && countBySender.getOrDefault(getShareKey(transfer), 0)
            >= ZoneLimits.MAX_REFUSALS_PER_CHANNEL;
  }

  /** A payee has a share of its own, so that it and its payer cannot use up each other's. */
  private static Hash getShareKey(SignedTransfer transfer) {
    return transfer.hasPayeeSigner()
        ? Objects.requireNonNull(transfer.terms().grantId())
        : transfer.terms().sender().key().value();
  }
}
