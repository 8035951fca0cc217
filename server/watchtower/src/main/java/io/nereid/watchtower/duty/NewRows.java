package io.nereid.watchtower.duty;

import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.ledger.ExitTotals;
import java.util.Arrays;

/**
 * The encoded {@link ExitTotals} since a table's last flush. A row of a busy channel is merged into
 * that channel's previous one, so that merchants' credits do not bring the next flush forward.
 */
final class NewRows {
  private static final int SLOT_COUNT = 1 << 10;

  /** Direct-mapped by owner: the end offset of a recent row, or 0. A collision only adds a row. */
  private final int[] recentRowEnds = new int[SLOT_COUNT];

  /** More bits of each slot's owner, so that an old row of another one is not loaded. */
  private final byte[] recentTags = new byte[SLOT_COUNT];

  private final Encoder rows = new Encoder();
  private final Encoder lastRow = new Encoder();
  private long addedCount;

  void addRow(ExitTotals row) {
    addedCount++;
    long hash = row.owner().value().word1();
    int slot = (int) hash & (SLOT_COUNT - 1);
    byte tag = (byte) (hash / SLOT_COUNT);
    if (recentTags[slot] == tag && recentRowEnds[slot] > 0) {
      TotalsRows.CODEC.write(lastRow.reset(), row);
      if (TotalsRows.tryMergeRow(
          rows.getBuffer(), recentRowEnds[slot] - lastRow.size(), lastRow.getBuffer(), 0)) {
        return;
      }
    }
    TotalsRows.CODEC.write(rows, row);
    recentRowEnds[slot] = rows.size();
    recentTags[slot] = tag;
  }

  /** Returns the size of all added rows, including the merged ones. */
  long getAddedByteCount() {
    return addedCount * TotalsRows.ROW_BYTES;
  }

  int getByteCount() {
    return rows.size();
  }

  byte[] copyRows() {
    return Arrays.copyOf(rows.getBuffer(), rows.size());
  }
}
