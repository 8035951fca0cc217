package io.nereid.watchtower.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * At least the entries that the index held when the view was opened. Any thread may read it; the
 * event loop closes it. Reads block.
 */
public final class IndexView implements AutoCloseable {
  /** Newest first. A key's sequences ascend with time, so sources do not overlap. */
  private final List<EntrySource> sources = new ArrayList<>();

  private final List<SortedRun> runs;

  IndexView(List<MemoryTable> tables, List<SortedRun> runs) {
    this.runs = List.copyOf(runs);
    this.runs.forEach(SortedRun::retain);
    sources.addAll(tables);
    sources.addAll(this.runs.reversed());
  }

  /** Returns up to {@code limit} entries of {@code key}, ascending from {@code fromSequence}. */
  public List<IndexEntry> listEntries(IndexKey key, long fromSequence, int limit) {
    int start = 0;
    while (start < sources.size() - 1 && sources.get(start).findFloor(key, fromSequence) == null) {
      start++;
    }
    List<IndexEntry> entries = new ArrayList<>();
    for (int i = start; i >= 0 && entries.size() < limit; i--) {
      sources.get(i).collectEntries(key, fromSequence, limit, entries);
    }
    return entries;
  }

  /**
   * Returns entries of {@code key} at {@code sequence}: at least two if it was added repeatedly.
   */
  public List<IndexEntry> listEntriesAt(IndexKey key, long sequence) {
    List<IndexEntry> entries = new ArrayList<>();
    for (EntrySource source : sources) {
      source.collectEntries(key, sequence, entries.size() + 2, entries);
      // A memory table keeps a repeated sequence at its end.
      entries.add(source.findFloor(key, sequence));
    }
    return entries.stream()
        .filter(it -> it != null && it.sequence() == sequence)
        .distinct()
        .toList();
  }

  /** Returns the first entry of {@code key} whose sequence is at least {@code sequence}. */
  public @Nullable IndexEntry findCeiling(IndexKey key, long sequence) {
    List<IndexEntry> entries = listEntries(key, sequence, 1);
    return entries.isEmpty() ? null : entries.getFirst();
  }

  /** Returns the last entry of {@code key} whose sequence is at most {@code sequence}. */
  public @Nullable IndexEntry findFloor(IndexKey key, long sequence) {
    for (EntrySource source : sources) {
      IndexEntry entry = source.findFloor(key, sequence);
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }

  public @Nullable IndexEntry findLast(IndexKey key) {
    return findFloor(key, Long.MAX_VALUE);
  }

  @Override
  public void close() {
    runs.forEach(SortedRun::release);
  }
}
