package io.nereid.ledger.contract;

import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A zone's withdrawals and exit payouts that are due, oldest first. */
final class PayoutQueue {
  /**
   * The withdrawal {@code linkSequence}, or if that is 0 the exit of the channel {@code account}.
   */
  record Id(PublicKey account, long linkSequence) {
    static Id ofExit(PublicKey owner) {
      return new Id(owner, 0);
    }

    boolean isExit() {
      return linkSequence == 0;
    }
  }

  record Payout(Id id, long amount) {}

  private final LinkedHashMap<Id, Payout> payouts = new LinkedHashMap<>();
  private final Set<Long> withdrawalSequences = new HashSet<>();
  private Int128 total = Int128.ZERO;

  PayoutQueue(List<Payout> snapshot) {
    snapshot.forEach(payout -> setAmount(payout.id, payout.amount));
  }

  List<Payout> takeSnapshot() {
    return List.copyOf(payouts.values());
  }

  /** Sets what {@code id} waits for. It keeps its position, unless 0 removes it. */
  void setAmount(Id id, long amount) {
    Payout prior = amount == 0 ? payouts.remove(id) : payouts.put(id, new Payout(id, amount));
    total = total.add(amount - (prior == null ? 0 : prior.amount));
    if (amount == 0) {
      withdrawalSequences.remove(id.linkSequence);
    } else if (!id.isExit()) {
      withdrawalSequences.add(id.linkSequence);
    }
  }

  boolean hasWithdrawal(long linkSequence) {
    return withdrawalSequences.contains(linkSequence);
  }

  long getAmount(Id id) {
    Payout payout = payouts.get(id);
    return payout == null ? 0 : payout.amount;
  }

  @Nullable Payout peek() {
    return payouts.isEmpty() ? null : payouts.firstEntry().getValue();
  }

  Int128 getTotal() {
    return total;
  }
}
