package io.nereid.watchtower.acceptor;

import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One zone's blocks between their arrival and their append, by height. Bounded in bytes. */
final class BlockInbox {
  /** Where a block came from, which decides when it may be appended. */
  enum Source {
    LEADER,
    PEER,
    /** A peer that knows the block to be released. */
    PEER_RELEASED
  }

  /** {@code block} is null until it is verified. */
  static final class Slot {
    final long height;
    final int byteCount;
    final Source source;
    long arrivalNanos;
    @Nullable DecodedBlock block;

    Slot(long height, int byteCount, Source source) {
      this.height = height;
      this.byteCount = byteCount;
      this.source = source;
    }
  }

  /** The bytes in all of a watchtower's inboxes. */
  static final class Budget {
    long usedBytes;
  }

  /** Blocks behind a gap get this fraction of the room, so the gap can always be filled. */
  private static final int GAP_DIVISOR = 4;

  private final ZoneChain chain;
  private final Budget budget;
  private final NavigableMap<Long, Slot> slots = new TreeMap<>();
  private long usedBytes;
  private long firstMissingHeight;

  BlockInbox(ZoneChain chain, Budget budget) {
    this.chain = chain;
    this.budget = budget;
  }

  /** Returns a slot for a block above the chain, or null if it is a duplicate or has no room. */
  @Nullable Slot reserveSlot(long height, int byteCount, Source source) {
    long maxBytes = computeMaxBytes();
    boolean contiguous = height == getFirstMissingHeight();
    boolean hasCapacity =
        height == chain.getLastHeight() + 1
            || (contiguous ? usedBytes < maxBytes : usedBytes + byteCount < maxBytes / GAP_DIVISOR);
    long lastHeight = Math.max(chain.getLastHeight(), slots.isEmpty() ? 0 : slots.lastKey());
    if (!hasCapacity
        || height - lastHeight > WatchtowerLimits.MAX_INBOX_GAP_BLOCKS
        || slots.containsKey(height)) {
      return null;
    }
    Slot slot = new Slot(height, byteCount, source);
    slots.put(height, slot);
    addUsedBytes(byteCount);
    return slot;
  }

  /** Returns the slot that follows the chain, if its block is verified. */
  @Nullable Slot findNextSlot() {
    Slot slot = slots.get(chain.getLastHeight() + 1);
    return slot == null || slot.block == null ? null : slot;
  }

  /** Frees {@code slot}, after its block was appended or rejected. */
  void removeSlot(Slot slot) {
    if (slots.remove(slot.height, slot)) {
      addUsedBytes(-slot.byteCount);
      if (slot.height > chain.getLastHeight()) {
        firstMissingHeight = Math.min(firstMissingHeight, slot.height);
      }
    }
  }

  /** Drops every block. Must follow a truncation of the chain. */
  void clear() {
    slots.clear();
    addUsedBytes(-usedBytes);
    firstMissingHeight = 0;
  }

  long getFirstMissingHeight() {
    firstMissingHeight = Math.max(firstMissingHeight, chain.getLastHeight() + 1);
    while (slots.containsKey(firstMissingHeight)) {
      firstMissingHeight++;
    }
    return firstMissingHeight;
  }

  /** Returns the end of the gap that starts at {@link #getFirstMissingHeight}. */
  long getLastMissingHeight() {
    Long next = slots.higherKey(getFirstMissingHeight());
    return next == null ? Long.MAX_VALUE : next - 1;
  }

  boolean hasRepairCapacity() {
    return usedBytes < computeMaxBytes() / 2 || !slots.containsKey(chain.getLastHeight() + 1);
  }

  private long computeMaxBytes() {
    return Math.clamp(
        WatchtowerLimits.MAX_INBOX_BYTES - budget.usedBytes + usedBytes,
        WatchtowerLimits.MIN_ZONE_INBOX_BYTES,
        WatchtowerLimits.MAX_ZONE_INBOX_BYTES);
  }

  private void addUsedBytes(long byteCount) {
    usedBytes += byteCount;
    budget.usedBytes += byteCount;
  }
}
