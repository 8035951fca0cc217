package io.nereid.ledger.contract;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the ledger knows about one zone's channels from the money that it has moved itself. */
final class ChannelRecords {
  /** A withdrawn or reclaimed transfer, which is the state {@code sequence} of its channel. */
  record KnownDebit(PublicKey owner, long sequence, long amount) {}

  record Snapshot(List<KnownDebit> debits) {
    static final Snapshot INITIAL = new Snapshot(List.of());
  }

  /** A channel's key, then the total of its deposits. */
  private final RowTable deposits;

  private final Map<PublicKey, NavigableMap<Long, KnownDebit>> debits = new LinkedHashMap<>();

  ChannelRecords(Snapshot snapshot, RowTable.Snapshot depositRows) {
    deposits = new RowTable(4, 2, depositRows);
    snapshot.debits.forEach(this::addDebit);
  }

  Snapshot takeSnapshot() {
    return new Snapshot(
        debits.values().stream().flatMap(channel -> channel.values().stream()).toList());
  }

  RowTable.Snapshot takeTable() {
    return deposits.takeSnapshot();
  }

  void addDeposit(PublicKey owner, long amount) {
    Hash key = owner.value();
    Int128 total = getDepositTotal(owner).add(amount);
    deposits.putRow(key.word0(), key.word1(), key.word2(), key.word3(), total.high(), total.low());
  }

  void addDebit(KnownDebit debit) {
    debits.computeIfAbsent(debit.owner, _ -> new TreeMap<>()).put(debit.sequence, debit);
  }

  Int128 getDepositTotal(PublicKey owner) {
    Hash key = owner.value();
    int row = deposits.findRow(key.word0(), key.word1(), key.word2(), key.word3());
    return row < 0 ? Int128.ZERO : new Int128(deposits.getValue(row, 0), deposits.getValue(row, 1));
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
