package io.nereid.ledger.table;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A list of short byte strings. A page holds {@link #PAGE_BLOBS} length-prefixed blobs, in an
 * extent whose capacity is a power of two. A snapshot copies no blob. One thread owns it.
 */
public final class BlobList {
  public static final int PAGE_BLOBS = 32;

  /** A directory entry is the offset of a page's extent, then the page's length. */
  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  private static final long NO_EXTENT = -1;

  /** Any thread may read it until its release. */
  public static final class Snapshot {
    private final int blobCount;
    private final PagedBuffer directory;
    private final PagedBuffer extents;
    private final long endOffset;

    private Snapshot(int blobCount, PagedBuffer directory, PagedBuffer extents, long endOffset) {
      this.blobCount = blobCount;
      this.directory = directory;
      this.extents = extents;
      this.endOffset = endOffset;
    }

    /** Takes the results of {@link #readPages} from {@code pageReader}. */
    public static Snapshot loadPages(PageStore store, int blobCount, Supplier<byte[]> pageReader) {
      BlobList list = new BlobList(createEmpty(store));
      for (int pageIndex = 0; pageIndex < Math.ceilDiv(blobCount, PAGE_BLOBS); pageIndex++) {
        list.addPage(pageIndex, pageReader.get());
      }
      return new Snapshot(blobCount, list.directory, list.extents, list.endOffset);
    }

    static Snapshot createEmpty(PageStore store) {
      return new Snapshot(0, new PagedBuffer(store), new PagedBuffer(store), 0);
    }

    public int getBlobCount() {
      return blobCount;
    }

    public Stream<byte[]> readPages() {
      return IntStream.range(0, Math.ceilDiv(blobCount, PAGE_BLOBS))
          .mapToObj(index -> directory.readUncachedBytes((long) index * ENTRY_BYTES, ENTRY_BYTES))
          .map(ByteBuffer::wrap)
          .map(entry -> extents.readUncachedBytes(entry.getLong(), (int) entry.getLong()));
    }

    void releasePages() {
      directory.releasePages();
      extents.releasePages();
    }
  }

  private final PagedBuffer directory;
  private final PagedBuffer extents;

  /** By size class, the offset of a free extent, which starts with that of the next one. */
  private final long[] freeExtents = new long[Integer.SIZE];

  private long endOffset;
  private int blobCount;

  BlobList(Snapshot snapshot) {
    directory = snapshot.directory.copyBuffer();
    extents = snapshot.extents.copyBuffer();
    endOffset = snapshot.endOffset;
    blobCount = snapshot.blobCount;
    Arrays.fill(freeExtents, NO_EXTENT);
  }

  Snapshot takeSnapshot() {
    return new Snapshot(blobCount, directory.copyBuffer(), extents.copyBuffer(), endOffset);
  }

  public int size() {
    return blobCount;
  }

  public VarintReader readBlob(int index) {
    VarintReader page = seekBlob(readPageOfBlob(index), index);
    return page.readSlice(page.readInt());
  }

  /** Replaces the blob {@code index}, or appends one if {@code index} equals the size. */
  public void putBlob(int index, VarintWriter blob) {
    int pageIndex = index / PAGE_BLOBS;
    if (index == blobCount && blobCount++ % PAGE_BLOBS == 0) {
      addPage(pageIndex, new byte[PAGE_BLOBS]); // Each zero byte is an empty blob.
    }
    byte[] prior = readPageOfBlob(index);
    VarintReader cursor = seekBlob(prior, index);
    int start = cursor.getPosition();
    cursor.skipBytes(cursor.readInt());
    int end = cursor.getPosition();
    byte[] prefixed = blob.toPrefixedBytes();
    byte[] page = new byte[start + prefixed.length + prior.length - end];
    System.arraycopy(prior, 0, page, 0, start);
    System.arraycopy(prefixed, 0, page, start, prefixed.length);
    System.arraycopy(prior, end, page, start + prefixed.length, prior.length - end);
    long offset = directory.getLong((long) pageIndex * ENTRY_BYTES);
    int priorClass = getSizeClass(prior);
    if (getSizeClass(page) == priorClass) {
      writePage(pageIndex, offset, page);
    } else {
      extents.putLong(offset, freeExtents[priorClass]);
      freeExtents[priorClass] = offset;
      addPage(pageIndex, page);
    }
  }

  /** Stores {@code page} in an unused extent. */
  private void addPage(int pageIndex, byte[] page) {
    int sizeClass = getSizeClass(page);
    long offset = freeExtents[sizeClass];
    if (offset == NO_EXTENT) {
      offset = endOffset;
      endOffset += 1L << sizeClass;
    } else {
      freeExtents[sizeClass] = extents.getLong(offset);
    }
    writePage(pageIndex, offset, page);
  }

  private void writePage(int pageIndex, long offset, byte[] page) {
    extents.writeBytes(offset, page);
    directory.putLong((long) pageIndex * ENTRY_BYTES, offset);
    directory.putLong((long) pageIndex * ENTRY_BYTES + Long.BYTES, page.length);
  }

  private byte[] readPageOfBlob(int index) {
    long entryOffset = (long) (Objects.checkIndex(index, blobCount) / PAGE_BLOBS) * ENTRY_BYTES;
    return extents.readBytes(
        directory.getLong(entryOffset), (int) directory.getLong(entryOffset + Long.BYTES));
  }

  private static VarintReader seekBlob(byte[] page, int index) {
    VarintReader cursor = new VarintReader(page, 0, page.length);
    for (int skipCount = index % PAGE_BLOBS; skipCount > 0; skipCount--) {
      cursor.skipBytes(cursor.readInt());
    }
    return cursor;
  }

  /** Returns the base-2 logarithm of the capacity. No page is shorter than {@link #PAGE_BLOBS}. */
  private static int getSizeClass(byte[] page) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(page.length - 1);
  }
}
