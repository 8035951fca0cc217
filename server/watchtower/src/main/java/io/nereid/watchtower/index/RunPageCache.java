package io.nereid.watchtower.index;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Verified pages of local runs, direct-mapped, so that no reader waits for another. */
final class RunPageCache<T> {
  /** {@code runToken} identifies an open run, without keeping it reachable. */
  private record Slot<T>(Object runToken, long pageIndex, T page) {}

  private final AtomicReferenceArray<@Nullable Slot<T>> slots;

  RunPageCache(int slotCount) {
    slots = new AtomicReferenceArray<>(slotCount);
  }

  @Nullable T findPage(Object runToken, long runId, long pageIndex) {
    Slot<T> slot = slots.get(selectSlot(runId, pageIndex));
    return slot != null && slot.pageIndex == pageIndex && slot.runToken.equals(runToken)
        ? slot.page
        : null;
  }

  void addPage(Object runToken, long runId, long pageIndex, T page) {
    slots.set(selectSlot(runId, pageIndex), new Slot<>(runToken, pageIndex, page));
  }

  private int selectSlot(long runId, long pageIndex) {
    return Math.floorMod(runId + pageIndex, slots.length());
  }
}
