package io.nereid.ledger.table;

import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a bounded number of pages in the heap, and evicts the others by the CLOCK algorithm to an
 * unlinked file, which ends with the process. Calls block on that file. Its failures throw {@link
 * PageFileException}.
 */
public final class PageCache extends PageStore {
  private static final String FILE_NAME = "contract-pages.tmp";

  private final Disk disk;
  private final long maxResidentCount;
  private final List<Page> residentPages = new ArrayList<>();

  /** Each keeps its position in {@link #residentPages} and in the file for its next use. */
  private final Deque<Page> freePages = new ArrayDeque<>();

  private int clockIndex;
  private byte[] spareBytes = new byte[Page.BYTES];

  /** Opened at the first eviction, so a state that fits the cache needs no file. */
  private volatile @Nullable DiskFile file;

  private int filePageCount;

  public PageCache(Disk disk, long capacityBytes) {
    this.disk = disk;
    this.maxResidentCount = Math.ceilDiv(capacityBytes, Page.BYTES);
  }

  /** Forgets every page, after a load that failed part of the way. */
  public void discardPages() {
    residentPages.clear();
    freePages.clear();
    clockIndex = 0;
    filePageCount = 0;
  }

  @Override
  Page createPage() {
    Page page = freePages.isEmpty() ? new Page() : freePages.pop();
    Arrays.fill(page.bytes != null ? page.bytes : makeResident(page), (byte) 0);
    page.isDirty = true;
    page.isRecentlyUsed = true;
    return page;
  }

  @Override
  void freePage(Page page) {
    page.isDirty = false;
    page.isRecentlyUsed = false;
    freePages.push(page);
  }

  @Override
  byte[] getBytes(Page page) {
    page.isRecentlyUsed = true;
    byte[] bytes = page.bytes;
    if (bytes != null) {
      return bytes;
    }
    readPage(page, spareBytes);
    return makeResident(page);
  }

  @Override
  byte[] copyBytes(Page page) {
    synchronized (page) {
      if (page.bytes != null) {
        return page.bytes.clone();
      }
    }
    // An evicted page is clean, and stays so while nobody modifies it.
    byte[] bytes = new byte[Page.BYTES];
    readPage(page, bytes);
    return bytes;
  }

  @Override
  long getCapacityBytes() {
    return maxResidentCount * Page.BYTES;
  }

  /** Gives {@link #spareBytes} to {@code page}, and returns them. */
  private byte[] makeResident(Page page) {
    byte[] bytes = spareBytes;
    if (residentPages.size() < maxResidentCount) {
      spareBytes = new byte[Page.BYTES];
      residentPages.add(page);
    } else {
      while (residentPages.get(clockIndex).isRecentlyUsed) {
        residentPages.get(clockIndex).isRecentlyUsed = false;
        advanceClock();
      }
      spareBytes = evictPage(residentPages.get(clockIndex));
      residentPages.set(clockIndex, page);
      advanceClock();
    }
    synchronized (page) {
      page.bytes = bytes;
    }
    return bytes;
  }

  private void advanceClock() {
    clockIndex = (clockIndex + 1) % residentPages.size();
  }

  /** Returns the array that {@code page} has given up. */
  private byte[] evictPage(Page page) {
    byte[] bytes = Objects.requireNonNull(page.bytes);
    if (page.isDirty) {
      writePage(page, bytes);
    }
    synchronized (page) {
      page.bytes = null;
    }
    return bytes;
  }

  private void writePage(Page page, byte[] bytes) {
    if (page.fileIndex < 0) {
      page.fileIndex = filePageCount++;
    }
    try {
      openFile().write(getFileOffset(page), ByteBuffer.wrap(bytes));
    } catch (UncheckedIOException e) {
      throw new PageFileException(e);
    }
    page.checksum = computeChecksum(bytes);
    page.isDirty = false;
  }

  private void readPage(Page page, byte[] destination) {
    try {
      Objects.requireNonNull(file).read(getFileOffset(page), ByteBuffer.wrap(destination));
      if (computeChecksum(destination) != page.checksum) {
        throw new CorruptDataException(
            "the page at offset %d of %s/%s has a wrong checksum"
                .formatted(getFileOffset(page), disk, FILE_NAME));
      }
    } catch (UncheckedIOException e) {
      throw new PageFileException(e);
    }
  }

  private DiskFile openFile() {
    DiskFile opened = file;
    if (opened == null) {
      opened = disk.open(FILE_NAME);
      file = opened;
      disk.delete(FILE_NAME);
    }
    return opened;
  }

  private static long getFileOffset(Page page) {
    return (long) page.fileIndex * Page.BYTES;
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
