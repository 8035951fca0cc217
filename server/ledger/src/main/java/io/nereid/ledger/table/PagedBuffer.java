package io.nereid.ledger.table;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A byte array that starts as zeros and grows with its writes. Its pages are copied on write, so a
 * copy of it moves no data. The thread of its store owns it.
 */
final class PagedBuffer {
  private final PageStore store;
  private final List<Page> pages = new ArrayList<>();

  PagedBuffer(PageStore store) {
    this.store = store;
  }

  PagedBuffer copyBuffer() {
    PagedBuffer copy = new PagedBuffer(store);
    copy.pages.addAll(pages);
    pages.forEach(page -> page.referenceCount++);
    return copy;
  }

  /** Empties this buffer, so that the store can reuse the pages that no copy holds. */
  void releasePages() {
    pages.forEach(this::releasePage);
    pages.clear();
  }

  /** {@code offset} is a multiple of 8, and has been written. */
  long getLong(long offset) {
    return store.getLong(pages.get(getPageIndex(offset)), getPageOffset(offset));
  }

  /** {@code offset} is a multiple of 8. */
  void putLong(long offset, long value) {
    store.putLong(getWritablePage(getPageIndex(offset)), getPageOffset(offset), value);
  }

  byte[] readBytes(long offset, int length) {
    return readBytes(offset, length, store::getBytes);
  }

  /** Any thread may call it on a buffer that nobody writes or releases. It evicts nothing. */
  byte[] readUncachedBytes(long offset, int length) {
    return readBytes(offset, length, store::copyBytes);
  }

  void writeBytes(long offset, byte[] source) {
    for (int doneCount = 0; doneCount < source.length; ) {
      int pageOffset = getPageOffset(offset + doneCount);
      int count = Math.min(source.length - doneCount, Page.BYTES - pageOffset);
      Page page = getWritablePage(getPageIndex(offset + doneCount));
      System.arraycopy(source, doneCount, store.getWritableBytes(page), pageOffset, count);
      doneCount += count;
    }
  }

  private byte[] readBytes(long offset, int length, Function<Page, byte[]> pageReader) {
    byte[] result = new byte[length];
    for (int doneCount = 0; doneCount < length; ) {
      int pageIndex = getPageIndex(offset + doneCount);
      int pageOffset = getPageOffset(offset + doneCount);
      int count = Math.min(length - doneCount, Page.BYTES - pageOffset);
      if (pageIndex < pages.size()) {
        byte[] bytes = pageReader.apply(pages.get(pageIndex));
        System.arraycopy(bytes, pageOffset, result, doneCount, count);
      }
      doneCount += count;
    }
    return result;
  }

  private Page getWritablePage(int pageIndex) {
    while (pages.size() <= pageIndex) {
      pages.add(createPage());
    }
    Page page = pages.get(pageIndex);
    if (page.referenceCount == 1) {
      return page;
    }
    byte[] content = store.copyBytes(page);
    Page copy = createPage();
    System.arraycopy(content, 0, store.getWritableBytes(copy), 0, Page.BYTES);
    pages.set(pageIndex, copy);
    releasePage(page);
    return copy;
  }

  private Page createPage() {
    Page page = store.createPage();
    page.referenceCount = 1;
    return page;
  }

  private void releasePage(Page page) {
    if (--page.referenceCount == 0) {
      store.freePage(page);
    }
  }

  private static int getPageIndex(long offset) {
    return Math.toIntExact(offset / Page.BYTES);
  }

  private static int getPageOffset(long offset) {
    return (int) (offset % Page.BYTES);
  }
}
