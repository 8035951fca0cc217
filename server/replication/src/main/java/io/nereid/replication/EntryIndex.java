package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The term and disk position of each retained entry, and a bounded cache of recent commands. */
final class EntryIndex {
  private static final int MAX_CACHED_BYTES = 8 << 20;
  private static final int MAX_CACHED_ENTRIES = 256;

  /**
   * Older commands would only survive young collections. A lagging follower's are read from disk.
   */
  private static final int MAX_COMMITTED_BYTES = 1 << 20;

  private static final class Slot {
    final long index;
    final int term;
    final long position;
    @Nullable Bytes command;

    Slot(long index, int term, long position) {
      this.index = index;
      this.term = term;
      this.position = position;
    }
  }

  private final List<Slot> slots = new ArrayList<>();
  private final Deque<Slot> cachedSlots = new ArrayDeque<>();
  private long cachedBytes;
  private LogPosition base = LogPosition.START;

  /** Returns the index that precedes the first retained entry. Its term is known too. */
  long getBaseIndex() {
    return base.index();
  }

  long getLastIndex() {
    return base.index() + slots.size();
  }

  LogPosition getLogPosition(long index) {
    return index == base.index() ? base : new LogPosition(getSlot(index).term, index);
  }

  long getDiskPosition(long index) {
    return getSlot(index).position;
  }

  @Nullable Bytes getCachedCommand(long index) {
    return getSlot(index).command;
  }

  /** Adds the entry at {@code index}, and removes those that were at or after it. */
  void put(long index, int term, long position) {
    slots.subList(Math.toIntExact(index - base.index() - 1), slots.size()).clear();
    slots.add(new Slot(index, term, position));
  }

  void cacheLastCommand(Bytes command, long commitIndex) {
    slots.getLast().command = command;
    cachedSlots.add(slots.getLast());
    cachedBytes += command.size();
    while (cachedBytes > MAX_CACHED_BYTES
        || cachedSlots.size() > MAX_CACHED_ENTRIES
        || (cachedBytes > MAX_COMMITTED_BYTES && cachedSlots.getFirst().index <= commitIndex)) {
      Slot oldest = cachedSlots.remove();
      cachedBytes -= Objects.requireNonNull(oldest.command).size();
      oldest.command = null;
    }
  }

  /** Makes {@code newBase} the base, and keeps only the entries after it. */
  void removeUpTo(LogPosition newBase) {
    slots.subList(0, Math.clamp(newBase.index() - base.index(), 0, slots.size())).clear();
    base = newBase;
  }

  void reset(LogPosition newBase) {
    slots.clear();
    base = newBase;
  }

  private Slot getSlot(long index) {
    return slots.get(Math.toIntExact(index - base.index() - 1));
  }
}
