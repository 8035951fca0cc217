package io.nereid.watchtower.duty;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.ExitTotals;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Operations on concatenated, encoded {@link ExitTotals}. A merge creates no object for a row,
 * since a whole zone's would survive a collection and lengthen its pause.
 */
final class TotalsRows {
  static final Codec<ExitTotals> CODEC = Codec.of(ExitTotals.class);

  /** Where the sequence and the two totals start, and where the row ends. */
  private static final int[] FIELD_OFFSETS = {
    Hash.BYTES, Hash.BYTES + Long.BYTES, Hash.BYTES + 3 * Long.BYTES, Hash.BYTES + 5 * Long.BYTES
  };

  static final int ROW_BYTES = FIELD_OFFSETS[FIELD_OFFSETS.length - 1];

  private TotalsRows() {}

  /**
   * Returns one row for each owner, with the highest value of each field, in the order of first
   * occurrence. Payers choose the keys, so the secret {@code seed} selects their hash slots.
   */
  static byte[] mergeRows(byte[] stored, byte[] added, long seed) {
    byte[] rows = Arrays.copyOf(stored, stored.length + added.length);
    System.arraycopy(added, 0, rows, stored.length, added.length);
    // Open addressing. A slot holds the end offset of a row, or 0.
    int[] slots = new int[4 * Integer.highestOneBit(rows.length / ROW_BYTES + 1)];
    int end = 0;
    for (int offset = 0; offset < rows.length; offset += ROW_BYTES) {
      int slot = (int) Hash.read(new Decoder(rows, offset, Hash.BYTES)).mixWith(seed);
      int rowEnd;
      while ((rowEnd = slots[slot & (slots.length - 1)]) != 0
          && !tryMergeRow(rows, rowEnd - ROW_BYTES, rows, offset)) {
        slot++;
      }
      if (rowEnd == 0) {
        System.arraycopy(rows, offset, rows, end, ROW_BYTES);
        end += ROW_BYTES;
        slots[slot & (slots.length - 1)] = end;
      }
    }
    return Arrays.copyOf(rows, end);
  }

  /** Returns the row of each of {@code owners}, with zeros for one that has none. */
  static List<ExitTotals> selectRows(byte[] rows, List<PublicKey> owners) {
    Map<PublicKey, ExitTotals> selected = new LinkedHashMap<>();
    owners.forEach(
        owner -> selected.put(owner, new ExitTotals(owner, 0, Int128.ZERO, Int128.ZERO)));
    visitRows(rows, row -> selected.replace(row.owner(), row));
    return owners.stream().map(selected::get).toList();
  }

  static void visitRows(byte[] rows, Consumer<ExitTotals> visitor) {
    for (Decoder in = new Decoder(rows); in.remaining() > 0; ) {
      visitor.accept(CODEC.read(in));
    }
  }

  /**
   * Raises each field of the target row to the source row's, and returns true, if both have one
   * owner.
   */
  static boolean tryMergeRow(byte[] target, int targetOffset, byte[] source, int sourceOffset) {
    if (!Arrays.equals(
        target,
        targetOffset,
        targetOffset + Hash.BYTES,
        source,
        sourceOffset,
        sourceOffset + Hash.BYTES)) {
      return false;
    }
    for (int field = 0; field + 1 < FIELD_OFFSETS.length; field++) {
      int to = targetOffset + FIELD_OFFSETS[field];
      int from = sourceOffset + FIELD_OFFSETS[field];
      int length = FIELD_OFFSETS[field + 1] - FIELD_OFFSETS[field];
      // The fields are big-endian and never negative, so their bytes compare as their values do.
      if (Arrays.compareUnsigned(source, from, from + length, target, to, to + length) > 0) {
        System.arraycopy(source, from, target, to, length);
      }
    }
    return true;
  }
}
