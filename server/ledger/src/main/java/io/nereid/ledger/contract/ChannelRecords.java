package io.nereid.ledger.contract;

import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the ledger knows about one zone's channels from the money that it has moved itself. */
final class ChannelRecords {
  record DepositTotal(PublicKey owner, Int128 amount) {}

  /** A withdrawn or reclaimed transfer, which is the state {@code sequence} of its channel. */
  record KnownDebit(PublicKey owner, long sequence, long amount) {}

  record Snapshot(List<DepositTotal> deposits, List<KnownDebit> debits) {
    static final Snapshot INITIAL = new Snapshot(List.of(), List.of());
  }

  private final Map<PublicKey, DepositTotal> deposits = new LinkedHashMap<>();
  private final Map<PublicKey, NavigableMap<Long, KnownDebit>> debits = new LinkedHashMap<>();

  ChannelRecords(Snapshot snapshot) {
    snapshot.deposits.forEach(deposit -> deposits.put(deposit.owner, deposit));
    snapshot.debits.forEach(this::addDebit);
  }

  Snapshot takeSnapshot() {
    return new Snapshot(
        List.copyOf(deposits.values()),
        debits.values().stream().flatMap(channel -> channel.values().stream()).toList());
  }

  void addDeposit(PublicKey owner, long amount) {
    deposits.put(owner, new DepositTotal(owner, getDepositTotal(owner).add(amount)));
  }

  void addDebit(KnownDebit debit) {
    debits.computeIfAbsent(debit.owner, _ -> new TreeMap<>()).put(debit.sequence, debit);
  }

  Int128 getDepositTotal(PublicKey owner) {
    DepositTotal total = deposits.get(owner);
    return total == null ? Int128.ZERO : total.amount;
  }

  /**
   * Returns the balance that {@code evidence} shows. Known debits of later states are subtracted,
   * so an unchallenged stale exit cannot collect a withdrawal or a reclaim a second time.
   */
  Int128 computeBalance(PublicKey owner, ExitEvidence evidence) {
    Int128 balance =
        getDepositTotal(owner).add(evidence.creditTotal()).subtract(evidence.debitTotal());
    NavigableMap<Long, KnownDebit> known = debits.get(owner);
    if (known != null) {
      for (KnownDebit debit : known.tailMap(evidence.openedSequence(), false).values()) {
        balance = balance.subtract(debit.amount);
      }
    }
    return balance;
  }
}
