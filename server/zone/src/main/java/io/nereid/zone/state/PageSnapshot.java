package io.nereid.zone.state;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a {@link ChannelTable} as they were at one moment, readable on any thread. The table
 * saves each row here before it overwrites it. Copying whole pages instead would make the collector
 * move the entire table after every snapshot (journal/tail-latency.md).
 */
final class PageSnapshot {
  private final List<byte[]> pages;

  /** The original rows by their index. Null once closed. */
  private @Nullable NavigableMap<Integer, byte[]> savedRows = new TreeMap<>();

  PageSnapshot(List<byte[]> pages) {
    this.pages = List.copyOf(pages);
  }

  int getPageCount() {
    return pages.size();
  }

  /** Must precede every write to {@code row}. Returns false once this snapshot is closed. */
  synchronized boolean saveRow(int row) {
    int pageIndex = row / ChannelTable.ROWS_PER_PAGE;
    if (savedRows != null && pageIndex < pages.size()) {
      int offset = ChannelTable.getOffset(row);
      savedRows.computeIfAbsent(
          row, _ -> Arrays.copyOfRange(pages.get(pageIndex), offset, offset + Channel.ROW_BYTES));
    }
    return savedRows != null;
  }

  /** Returns a new array. A row that the table writes meanwhile is saved, and so is restored. */
  synchronized byte[] readPage(int pageIndex) {
    if (savedRows == null) {
      throw new IllegalStateException("page " + pageIndex + " is read from a closed snapshot");
    }
    byte[] page = pages.get(pageIndex).clone();
    int firstRow = pageIndex * ChannelTable.ROWS_PER_PAGE;
    savedRows
        .subMap(firstRow, firstRow + ChannelTable.ROWS_PER_PAGE)
        .forEach(
            (row, bytes) ->
                System.arraycopy(bytes, 0, page, ChannelTable.getOffset(row), bytes.length));
    return page;
  }

  synchronized void close() {
    savedRows = null;
  }
}
