package io.nereid.ledger.contract;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the ledger knows about one zone's channels apart from their exits. */
final class ChannelRecords {
  /** A transfer that a claim has proved, which is the state {@code sequence} of its channel. */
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

  void addDebit(Instruction.Debit debit) {
    addDebit(new KnownDebit(debit.sender().key(), debit.sequence(), debit.amount()));
  }

  boolean hasDebit(Instruction.Debit debit) {
    return getDebits(debit.sender().key()).containsKey(debit.sequence());
  }

  private void addDebit(KnownDebit debit) {
    debits.computeIfAbsent(debit.owner, _ -> new TreeMap<>()).put(debit.sequence, debit);
  }

  Int128 getDepositTotal(PublicKey owner) {
    Hash key = owner.value();
    int row = deposits.findRow(key.word0(), key.word1(), key.word2(), key.word3());
    return row < 0 ? Int128.ZERO : new Int128(deposits.getValue(row, 0), deposits.getValue(row, 1));
  }

  /** Returns the known debits after state {@code sequence}, which a stale exit must not collect. */
  Int128 sumDebitsAfter(PublicKey owner, long sequence) {
    Int128 total = Int128.ZERO;
    for (KnownDebit debit : getDebits(owner).tailMap(sequence, false).values()) {
      total = total.add(debit.amount);
    }
    return total;
  }

  private NavigableMap<Long, KnownDebit> getDebits(PublicKey owner) {
    return debits.getOrDefault(owner, Collections.emptyNavigableMap());
  }
}
