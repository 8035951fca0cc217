package io.nereid.zone.state;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Cancellation;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The refused transfers that have not expired, so that a delayed copy is refused too. */
final class RefusalTable {
  static final int MAX_SIZE = 100_000;

  private final Map<Hash, Entry.Refusal> byTransferId = new HashMap<>();
  private final TreeSet<Entry.Refusal> byExpiry =
      new TreeSet<>(
          Comparator.comparingLong(Entry.Refusal::expiresAt)
              .thenComparing(Entry.Refusal::transferId));

  private final SetDigest digest = new SetDigest();

  Hash getDigest(ExecutionRules rules) {
    return digest.toHash(rules);
  }

  /** See {@link SetDigest#takeWork}. */
  @Nullable Runnable takeDigestWork(int minChangeCount) {
    return digest.takeWork(minChangeCount);
  }

  Entry.@Nullable Refusal find(Hash transferId) {
    return byTransferId.get(transferId);
  }

  boolean isFull() {
    return byTransferId.size() >= MAX_SIZE;
  }

  /** Returns whether a cancellation by the sender covers {@code terms}. */
  boolean isCancelled(Transfer terms) {
    Entry.Refusal cancellation =
        byTransferId.isEmpty() ? null : find(Cancellation.computeRefusalId(terms.sender()));
    return cancellation != null && terms.expiresAt() <= cancellation.expiresAt();
  }

  /** A transfer's id covers its expiry, so only a channel's cancellation can replace a row. */
  void add(Entry.Refusal refusal) {
    Entry.Refusal earlier = byTransferId.get(refusal.transferId());
    if (earlier != null) {
      if (earlier.expiresAt() >= refusal.expiresAt()) {
        return;
      }
      remove(earlier);
    }
    byTransferId.put(refusal.transferId(), refusal);
    byExpiry.add(refusal);
    digest.add(hashRefusal(refusal));
  }

  void removeExpired(long blockTime) {
    while (!byExpiry.isEmpty() && byExpiry.first().expiresAt() < blockTime) {
      remove(byExpiry.first());
    }
  }

  List<Entry.Refusal> toList() {
    return List.copyOf(byExpiry);
  }

  private void remove(Entry.Refusal refusal) {
    byExpiry.remove(refusal);
    byTransferId.remove(refusal.transferId());
    digest.remove(hashRefusal(refusal));
  }

  private static Hash hashRefusal(Entry.Refusal refusal) {
    return Domain.REFUSAL_ROW.hash(refusal);
  }
}
