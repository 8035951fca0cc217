package io.nereid.ledger.table;

import org.jspecify.annotations.Nullable;

/** A map from a {@code long} to a short byte string. One thread owns it. */
public final class BlobMap {
  private final RowTable keys;
  private final BlobList values;

  public BlobMap(TableSet tables) {
    keys = tables.openRowTable(1, 0);
    values = tables.openBlobList();
  }

  public int getSize() {
    return keys.getRowCount();
  }

  public @Nullable VarintReader findBlob(long key) {
    int row = keys.findRow(key);
    return row < 0 ? null : values.readBlob(row);
  }

  public void putBlob(long key, VarintWriter blob) {
    values.putBlob(keys.putRow(key), blob);
  }
}
