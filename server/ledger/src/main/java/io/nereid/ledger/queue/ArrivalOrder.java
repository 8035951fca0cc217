package io.nereid.ledger.queue;

import io.nereid.ledger.LedgerLimits;
import io.nereid.ledger.table.RowTable;
import io.nereid.ledger.table.TableSet;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import java.util.HashMap;
import java.util.Map;

/**
 * Numbers exits by their first attempt. An evicted exit keeps its number, in about 46 bytes, so a
 * retry precedes every exit that was first tried later.
 */
final class ArrivalOrder {
  /** By zone: an evicted exit's key, and its number. */
  private final Map<Integer, RowTable> evicted = new HashMap<>();

  private long arrivalCount;

  /** Returns the number of an exit that is not queued. */
  long assignIndex(Address channel) {
    RowTable table = evicted.get(channel.zone());
    Hash key = channel.key().value();
    int row =
        table == null ? -1 : table.findRow(key.word0(), key.word1(), key.word2(), key.word3());
    return table == null || row < 0 ? arrivalCount++ : table.getValue(row, 0);
  }

  void recordEviction(Address channel, long arrivalIndex) {
    RowTable table =
        evicted.computeIfAbsent(
            channel.zone(), _ -> new TableSet(TableSet.Snapshot.EMPTY).openRowTable(4, 1));
    if (table.size() < LedgerLimits.MAX_EVICTED_PER_ZONE) {
      Hash key = channel.key().value();
      table.putRow(key.word0(), key.word1(), key.word2(), key.word3(), arrivalIndex);
    }
  }

  void clearEvictions() {
    evicted.clear();
  }
}
