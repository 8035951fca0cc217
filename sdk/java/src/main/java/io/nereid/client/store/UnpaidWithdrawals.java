package io.nereid.client.store;

import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.evidence.StateRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;

/**
 * The stored withdrawals whose payout the ledger has not confirmed. An exit subtracts them, so it
 * must file them too. Owned by the event loop.
 */
public final class UnpaidWithdrawals {
  private static final TrieKey KEY = TrieKey.ofName("withdrawals");

  /** Up to {@code migratedSequence}, an earlier version did not record which ones were paid. */
  record Stored(List<Long> sequences, long migratedSequence) {}

  private final KeyValueLog log;
  private final LongFunction<StateRecord> states;
  private final Set<Long> sequences = new TreeSet<>();
  private long migratedSequence;
  private boolean isChanged;

  UnpaidWithdrawals(KeyValueLog log, LongFunction<StateRecord> states) {
    this.log = log;
    this.states = states;
    Stored stored = log.get(KEY, Stored.class);
    if (stored != null) {
      sequences.addAll(stored.sequences);
      migratedSequence = stored.migratedSequence;
    }
  }

  public List<StateRecord> listAll() {
    return sequences.stream().map(states::apply).toList();
  }

  /** Omits those from before the store's migration, nearly all of which were paid long ago. */
  public List<StateRecord> listUnresolved() {
    return sequences.stream()
        .filter(sequence -> sequence > migratedSequence)
        .map(states::apply)
        .toList();
  }

  public void markPaid(long sequence) {
    isChanged |= sequences.remove(sequence);
  }

  void add(long sequence) {
    isChanged |= sequences.add(sequence);
  }

  void addMigrated(long sequence) {
    add(sequence);
    migratedSequence = Math.max(migratedSequence, sequence);
  }

  void writeChanges() {
    if (isChanged) {
      isChanged = false;
      log.put(KEY, Stored.class, new Stored(List.copyOf(sequences), migratedSequence));
    }
  }
}
