package io.nereid.zone.state;

import io.nereid.protocol.block.Entry;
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

  void add(Entry.Refusal refusal) {
    if (byTransferId.putIfAbsent(refusal.transferId(), refusal) == null) {
      byExpiry.add(refusal);
      digest.add(hashRefusal(refusal));
    }
  }

  void removeExpired(long blockTime) {
    while (!byExpiry.isEmpty() && byExpiry.first().expiresAt() < blockTime) {
      Entry.Refusal expired = byExpiry.removeFirst();
      byTransferId.remove(expired.transferId());
      digest.remove(hashRefusal(expired));
    }
  }

  List<Entry.Refusal> toList() {
    return List.copyOf(byExpiry);
  }

  private static Hash hashRefusal(Entry.Refusal refusal) {
    return Domain.REFUSAL_ROW.hash(refusal);
  }
}
