package io.nereid.watchtower.index;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The index entries of one period. Thread-safe. */
interface EntrySource {
  /** Returns the last entry of {@code key} whose sequence is at most {@code sequence}. */
  @Nullable IndexEntry findFloor(IndexKey key, long sequence);

  /**
   * Appends the entries of {@code key} from {@code fromSequence}, until there are {@code limit}.
   */
  void collectEntries(IndexKey key, long fromSequence, int limit, List<IndexEntry> entries);
}
