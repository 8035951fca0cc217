package io.nereid.ledger.table;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;

/**
 * The part of the contract's state that is too large to encode in one piece. The order of opening
 * identifies a table, so it is part of the snapshot's format. One thread owns it.
 */
public final class TableSet {
  /** It is immutable, so any thread may write it. */
  public record Snapshot(List<RowTable.Snapshot> rowTables, List<BlobList.Snapshot> blobLists) {
    public static final Snapshot EMPTY = new Snapshot(List.of(), List.of());

    public long countRecords() {
      return rowTables.stream().mapToLong(RowTable.Snapshot::rowCount).sum()
          + blobLists.stream().mapToLong(BlobList.Snapshot::blobCount).sum();
    }
  }

  private final Queue<RowTable.Snapshot> unopenedRowTables;
  private final Queue<BlobList.Snapshot> unopenedBlobLists;
  private final List<RowTable> rowTables = new ArrayList<>();
  private final List<BlobList> blobLists = new ArrayList<>();

  /** The tables that are opened after those of {@code snapshot} start empty. */
  public TableSet(Snapshot snapshot) {
    unopenedRowTables = new ArrayDeque<>(snapshot.rowTables);
    unopenedBlobLists = new ArrayDeque<>(snapshot.blobLists);
  }

  public RowTable openRowTable(int keyWords, int valueWords) {
    RowTable.Snapshot stored =
        Objects.requireNonNullElse(unopenedRowTables.poll(), RowTable.Snapshot.EMPTY);
    rowTables.add(new RowTable(keyWords, valueWords, stored));
    return rowTables.getLast();
  }

  public BlobList openBlobList() {
    BlobList.Snapshot stored =
        Objects.requireNonNullElse(unopenedBlobLists.poll(), BlobList.Snapshot.EMPTY);
    blobLists.add(new BlobList(stored));
    return blobLists.getLast();
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(
        rowTables.stream().map(RowTable::takeSnapshot).toList(),
        blobLists.stream().map(BlobList::takeSnapshot).toList());
  }
}
