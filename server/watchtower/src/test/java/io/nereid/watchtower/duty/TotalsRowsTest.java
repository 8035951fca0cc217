package io.nereid.watchtower.duty;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.ExitTotals;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TotalsRowsTest {
  @Test
  void mergeKeepsTheHighestValueOfEachField() {
    Random random = new Random(1);
    Map<PublicKey, ExitTotals> expected = new LinkedHashMap<>();
    byte[] stored = new byte[0];
    for (int rowCount : new int[] {0, 1, 2, 500, 0, 5_000}) {
      Encoder added = new Encoder();
      for (int i = 0; i < rowCount; i++) {
        ExitTotals row =
            new ExitTotals(
                new PublicKey(new Hash(0, 0, 0, random.nextInt(1_000))),
                random.nextInt(1_000),
                new Int128(random.nextInt(2), random.nextLong()),
                new Int128(random.nextInt(2), random.nextLong()));
        TotalsRows.CODEC.write(added, row);
        expected.merge(row.owner(), row, TotalsRowsTest::takeMaxima);
      }
      stored = TotalsRows.mergeRows(stored, added.toByteArray(), random.nextLong());
      Encoder encoded = new Encoder();
      expected.values().forEach(row -> TotalsRows.CODEC.write(encoded, row));
      assertThat(stored).isEqualTo(encoded.toByteArray());
    }
  }

  @Test
  void newRowsMergeABusyChannelAndLoseNoTotal() {
    Random random = new Random(1);
    NewRows merged = new NewRows();
    Encoder all = new Encoder();
    for (int i = 0; i < 40_000; i++) {
      int channel = i % 2 == 0 ? random.nextInt(10) : random.nextInt(100_000);
      ExitTotals row =
          new ExitTotals(
              new PublicKey(new Hash(0, channel, 0, 0)),
              random.nextInt(1_000),
              new Int128(0, random.nextLong()),
              new Int128(0, random.nextLong()));
      merged.addRow(row);
      TotalsRows.CODEC.write(all, row);
    }

    assertThat(TotalsRows.mergeRows(new byte[0], merged.copyRows(), 1))
        .isEqualTo(TotalsRows.mergeRows(new byte[0], all.toByteArray(), 1));
    assertThat(merged.getAddedByteCount()).isEqualTo(all.size());
    assertThat(merged.getByteCount()).isLessThan(all.size() * 51 / 100);
  }

  private static ExitTotals takeMaxima(ExitTotals first, ExitTotals second) {
    return new ExitTotals(
        first.owner(),
        Math.max(first.sequence(), second.sequence()),
        first.debitTotal().max(second.debitTotal()),
        first.creditTotal().max(second.creditTotal()));
  }
}
