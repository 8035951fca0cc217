package io.nereid.watchtower.index;

import java.util.Arrays;
import java.util.List;

/** Receives index records in the order of their keys and sequences. */
interface RecordSink {
  void addRecord(RecordArray source, int index);

  /** Adds all the records of {@code runs}. */
  default void mergeRuns(List<? extends Run> runs) {
    Cursor[] cursors =
        runs.stream().filter(run -> run.getPageCount() > 0).map(Cursor::new).toArray(Cursor[]::new);
    Arrays.sort(cursors, Cursor::compareRecords);
    // The cursors from `first` on stay sorted. Runs are few, and a busy key stays first for long.
    for (int first = 0; first < cursors.length; ) {
      Cursor least = cursors[first];
      addRecord(least.page, least.index);
      if (!least.advance()) {
        first++;
        continue;
      }
      int slot = first;
      for (; slot + 1 < cursors.length && least.compareRecords(cursors[slot + 1]) > 0; slot++) {
        cursors[slot] = cursors[slot + 1];
      }
      cursors[slot] = least;
    }
  }

  /** A position in a run. */
  final class Cursor {
    private final Run run;
    private long pageIndex;
    private RecordArray page;
    private int index;
    private long keyHigh;

    private Cursor(Run run) {
      this.run = run;
      this.page = run.readPage(0);
      this.keyHigh = page.getKeyHigh(0);
    }

    private int compareRecords(Cursor other) {
      return keyHigh != other.keyHigh
          ? Long.compare(keyHigh, other.keyHigh)
          : page.compareRecord(index, other.page, other.index);
    }

    private boolean advance() {
      if (++index == page.size()) {
        if (++pageIndex == run.getPageCount()) {
          return false;
        }
        page = run.readPage(pageIndex);
        index = 0;
      }
      keyHigh = page.getKeyHigh(index);
      return true;
    }
  }
}
