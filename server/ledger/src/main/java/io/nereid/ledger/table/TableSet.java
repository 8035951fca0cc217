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
  /** Any thread may write it until {@link #releasePages}. Its pages are in {@code store}. */
  public record Snapshot(
      PageStore store, List<RowTable.Snapshot> rowTables, List<BlobList.Snapshot> blobLists) {
    public static final Snapshot EMPTY = createEmpty(PageStore.HEAP);

    public static Snapshot createEmpty(PageStore store) {
      return new Snapshot(store, List.of(), List.of());
    }

    public long countRecords() {
      return rowTables.stream().mapToLong(RowTable.Snapshot::getRowCount).sum()
          + blobLists.stream().mapToLong(BlobList.Snapshot::getBlobCount).sum();
    }

    /** Ends this snapshot. Call it on the tables' thread. */
    public void releasePages() {
      rowTables.forEach(RowTable.Snapshot::releasePages);
      blobLists.forEach(BlobList.Snapshot::releasePages);
    }
  }

  private final PageStore store;
  private final Queue<RowTable.Snapshot> unopenedRowTables;
  private final Queue<BlobList.Snapshot> unopenedBlobLists;
  private final List<RowTable> rowTables = new ArrayList<>();
  private final List<BlobList> blobLists = new ArrayList<>();

  /** The tables that are opened after those of {@code snapshot} start empty. */
  public TableSet(Snapshot snapshot) {
    store = snapshot.store;
    unopenedRowTables = new ArrayDeque<>(snapshot.rowTables);
    unopenedBlobLists = new ArrayDeque<>(snapshot.blobLists);
  }

  public RowTable openRowTable(int keyWords, int valueWords) {
    RowTable.Snapshot stored =
        Objects.requireNonNullElse(unopenedRowTables.poll(), RowTable.Snapshot.createEmpty(store));
    rowTables.add(new RowTable(store, keyWords, valueWords, stored));
    return rowTables.getLast();
  }

  public BlobList openBlobList() {
    BlobList.Snapshot stored =
        Objects.requireNonNullElse(unopenedBlobLists.poll(), BlobList.Snapshot.createEmpty(store));
    blobLists.add(new BlobList(stored));
    return blobLists.getLast();
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(
        store,
        rowTables.stream().map(RowTable::takeSnapshot).toList(),
        blobLists.stream().map(BlobList::takeSnapshot).toList());
  }
}
