package io.nereid.watchtower.index;

import java.util.List;
import java.util.PriorityQueue;

/** Receives index records in the order of their keys and sequences. */
interface RecordSink {
  void addRecord(RecordArray source, int index);

  /** Adds all the records of {@code runs}. */
  default void mergeRuns(List<? extends Run> runs) {
    PriorityQueue<Cursor> cursors =
        new PriorityQueue<>(
            (first, second) -> first.page.compareRecord(first.index, second.page, second.index));
    runs.stream().filter(run -> run.getPageCount() > 0).map(Cursor::new).forEach(cursors::add);
    while (!cursors.isEmpty()) {
      Cursor least = cursors.remove();
      addRecord(least.page, least.index);
      if (least.advance()) {
        cursors.add(least);
      }
    }
  }

  /** A position in a run. */
  final class Cursor {
    private final Run run;
    private long pageIndex;
    private RecordArray page;
    private int index;

    private Cursor(Run run) {
      this.run = run;
      this.page = run.readPage(0);
    }

    private boolean advance() {
      if (++index < page.size()) {
        return true;
      }
      if (++pageIndex == run.getPageCount()) {
        return false;
      }
      page = run.readPage(pageIndex);
      index = 0;
      return true;
    }
  }
}
