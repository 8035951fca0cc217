package io.nereid.client.store;

import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.evidence.StateRecord;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Adds the keys for payouts to the states that version 2 of the store indexed. The caller commits
 * after each step, since uncommitted records stay on the heap. Owned by the event loop.
 */
record PayoutKeyMigration(
    KeyValueLog log, PaymentIndex index, LongFunction<@Nullable StateRecord> ownStates) {
  private static final TrieKey LAST_UNMIGRATED_SEQUENCE = TrieKey.ofName("last-unmigrated");
  private static final TrieKey UNMIGRATED_RANGE_COUNT = TrieKey.ofName("unmigrated-ranges");
  private static final int RECORDS_PER_STEP = 2_048;

  void schedule(long latestSequence, boolean hasOtherChannels) {
    if (latestSequence > 0) {
      log.put(LAST_UNMIGRATED_SEQUENCE, Long.class, latestSequence);
    }
    if (hasOtherChannels) {
      log.put(UNMIGRATED_RANGE_COUNT, Long.class, (long) KeyValueLog.NAME_RANGE_COUNT);
    }
  }

  boolean isComplete() {
    return getCounter(LAST_UNMIGRATED_SEQUENCE) == 0 && getCounter(UNMIGRATED_RANGE_COUNT) == 0;
  }

  void runStep() {
    if (getCounter(LAST_UNMIGRATED_SEQUENCE) > 0) {
      migrateOwnStates();
    } else {
      migrateOtherChannels();
    }
  }

  private void migrateOwnStates() {
    long last = getCounter(LAST_UNMIGRATED_SEQUENCE);
    long remaining = Math.max(0, last - RECORDS_PER_STEP);
    for (long sequence = last; sequence > remaining; sequence--) {
      StateRecord record = ownStates.apply(sequence);
      if (record != null) {
        index.addPayoutKeys(record.terms());
      }
    }
    log.put(LAST_UNMIGRATED_SEQUENCE, Long.class, remaining);
  }

  /** Their zones may be lost, and their keys are hashes, so only a scan of all names finds them. */
  private void migrateOtherChannels() {
    long remaining = getCounter(UNMIGRATED_RANGE_COUNT);
    for (int count = 0; remaining > 0 && count < RECORDS_PER_STEP; ) {
      List<Bytes> values = log.listNamedValues((int) --remaining);
      count += values.size();
      for (Bytes value : values) {
        StateRecord record = decodeState(value);
        if (record != null) {
          index.addPayoutKeys(record.terms());
        }
      }
    }
    log.put(UNMIGRATED_RANGE_COUNT, Long.class, remaining);
  }

  /** The only states that are stored under a name are those of other channels. */
  private static @Nullable StateRecord decodeState(Bytes value) {
    try {
      return Codec.of(StateRecord.class).decode(value.array());
    } catch (MalformedException e) {
      return null;
    }
  }

  private long getCounter(TrieKey key) {
    return Objects.requireNonNullElse(log.get(key, Long.class), 0L);
  }
}
