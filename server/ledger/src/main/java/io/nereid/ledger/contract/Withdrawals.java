package io.nereid.ledger.contract;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The withdrawals of one zone that the ledger has accepted. */
final class Withdrawals {
  record Accepted(PayoutQueue.Id id, long includedAt) {}

  private final Map<Long, Accepted> accepted = new LinkedHashMap<>();
  private long nextSequence = 1;

  Withdrawals(List<Accepted> snapshot) {
    snapshot.forEach(this::add);
  }

  List<Accepted> takeSnapshot() {
    return List.copyOf(accepted.values());
  }

  void add(Accepted withdrawal) {
    accepted.put(withdrawal.id.linkSequence(), withdrawal);
    while (accepted.containsKey(nextSequence)) {
      nextSequence++;
    }
  }

  @Nullable Accepted find(long linkSequence) {
    return accepted.get(linkSequence);
  }

  /** Returns the lowest link sequence that is not accepted. */
  long getNextSequence() {
    return nextSequence;
  }
}
