package io.nereid.watchtower.index;

import java.nio.ByteBuffer;

/**
 * One thread's last verified pages of local runs, direct-mapped and off the heap. A query needs
 * most pages repeatedly: for a chain's head and its elements, or for a block and its successors.
 */
final class RecentPages {
  private static final int SLOT_COUNT = 64;
  private static final ThreadLocal<RecentPages> INSTANCE =
      ThreadLocal.withInitial(RecentPages::new);

  private final ByteBuffer memory = ByteBuffer.allocateDirect(SLOT_COUNT * LocalRun.PAGE_BYTES);
  private final Object[] runTokens = new Object[SLOT_COUNT];
  private final long[] pageIndices = new long[SLOT_COUNT];

  private RecentPages() {}

  /** Returns a page that is valid until this thread's next call. */
  static ByteBuffer loadPage(LocalRun run, long pageIndex) {
    RecentPages pages = INSTANCE.get();
    int slot = selectSlot(run, pageIndex);
    return run.cacheToken.equals(pages.runTokens[slot]) && pages.pageIndices[slot] == pageIndex
        ? pages.getSlot(slot)
        : readPage(run, pageIndex);
  }

  /** Like {@link #loadPage}, but always from the file, so that a scan finds damage. */
  static ByteBuffer readPage(LocalRun run, long pageIndex) {
    RecentPages pages = INSTANCE.get();
    int slot = selectSlot(run, pageIndex);
    pages.pageIndices[slot] = -1; // Stays if the read fails.
    ByteBuffer page = pages.getSlot(slot);
    run.fillPage(pageIndex, page);
    pages.runTokens[slot] = run.cacheToken;
    pages.pageIndices[slot] = pageIndex;
    return page;
  }

  private static int selectSlot(LocalRun run, long pageIndex) {
    return Math.floorMod(run.getDescriptor().id() + pageIndex, SLOT_COUNT);
  }

  private ByteBuffer getSlot(int slot) {
    return memory.slice(slot * LocalRun.PAGE_BYTES, LocalRun.PAGE_BYTES);
  }
}
