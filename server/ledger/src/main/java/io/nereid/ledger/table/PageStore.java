package io.nereid.ledger.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/** Holds the pages of tables. Its calls belong to the thread that owns those tables. */
public abstract class PageStore {
  /** Keeps every page in the heap. It has no state, so any tables can share it. */
  public static final PageStore HEAP = new HeapStore();

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  PageStore() {}

  /** Returns a page of zeros. */
  abstract Page createPage();

  /** Takes back a page that nothing refers to. */
  abstract void freePage(Page page);

  /** Returns the content of {@code page}. The next call may reuse the array for another page. */
  abstract byte[] getBytes(Page page);

  /** Returns a copy of the content. Any thread may call it for a page that nobody modifies. */
  abstract byte[] copyBytes(Page page);

  /** Returns how many bytes of pages can be in the heap at once. */
  abstract long getCapacityBytes();

  final byte[] getWritableBytes(Page page) {
    byte[] bytes = getBytes(page);
    page.isDirty = true;
    return bytes;
  }

  final long getLong(Page page, int offset) {
    return (long) LONGS.get(getBytes(page), offset);
  }

  final void putLong(Page page, int offset, long value) {
    LONGS.set(getWritableBytes(page), offset, value);
  }

  private static final class HeapStore extends PageStore {
    @Override
    Page createPage() {
      Page page = new Page();
      page.bytes = new byte[Page.BYTES];
      return page;
    }

    @Override
    void freePage(Page page) {}

    @Override
    byte[] getBytes(Page page) {
      return Objects.requireNonNull(page.bytes);
    }

    @Override
    byte[] copyBytes(Page page) {
      return getBytes(page).clone();
    }

    @Override
    long getCapacityBytes() {
      return Long.MAX_VALUE;
    }
  }
}
