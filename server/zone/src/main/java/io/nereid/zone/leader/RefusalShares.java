package io.nereid.zone.leader;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Keeps one channel from filling the table of refusals, which every other channel needs for a
 * signed verdict. Owned by the event loop.
 */
final class RefusalShares {
  /** A quarter of the table, which leaves room for the refusals of earlier leaders. */
  static final int MAX_UNSHARED_COUNT = 25_000;

  private static final int MAX_COUNT_PER_CHANNEL = 4;

  private record Refusal(Hash sender, long expiresAt) {}

  private final Map<Hash, Integer> countBySender = new HashMap<>();
  private final PriorityQueue<Refusal> byExpiry =
      new PriorityQueue<>(Comparator.comparingLong(Refusal::expiresAt));

  /** A repeated refusal counts again, since it costs another block entry. */
  void recordRefusal(Transfer terms) {
    byExpiry.add(new Refusal(terms.sender().key().value(), terms.expiresAt()));
    countBySender.merge(terms.sender().key().value(), 1, Integer::sum);
  }

  void removeExpired(long zoneTime) {
    while (!byExpiry.isEmpty() && byExpiry.element().expiresAt < zoneTime) {
      countBySender.computeIfPresent(
          byExpiry.remove().sender, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  boolean isShareUsed(Address sender) {
    return byExpiry.size() >= MAX_UNSHARED_COUNT
        && countBySender.getOrDefault(sender.key().value(), 0) >= MAX_COUNT_PER_CHANNEL;
  }
}
