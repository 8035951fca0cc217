package io.nereid.watchtower.duty;

import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.ledger.ExitTotals;
import java.util.Arrays;

/**
 * The encoded {@link ExitTotals} since a table's last flush. A row of a busy channel is merged into
 * that channel's previous one, so that merchants' credits do not bring the next flush forward.
 */
final class NewRows {
  private static final int SLOT_COUNT = 1 << 12;

  /** Direct-mapped by owner: the end offset of a recent row, or 0. A collision only adds a row. */
  private final int[] recentRowEnds = new int[SLOT_COUNT];

  private final Encoder rows = new Encoder();
  private final Encoder lastRow = new Encoder();

  void addRow(ExitTotals row) {
    TotalsRows.CODEC.write(lastRow.reset(), row);
    int slot = (int) row.owner().value().word1() & (SLOT_COUNT - 1);
    int rowEnd = recentRowEnds[slot];
    if (rowEnd == 0
        || !TotalsRows.tryMergeRow(
            rows.getBuffer(), rowEnd - lastRow.size(), lastRow.getBuffer(), 0)) {
      TotalsRows.CODEC.write(rows, row);
      recentRowEnds[slot] = rows.size();
    }
  }

  int getByteCount() {
    return rows.size();
  }

  byte[] copyRows() {
    return Arrays.copyOf(rows.getBuffer(), rows.size());
  }
}
