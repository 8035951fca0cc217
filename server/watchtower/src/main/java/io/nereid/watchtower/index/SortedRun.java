package io.nereid.watchtower.index;

import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of index records, sorted by key and sequence. A page of 4 KiB holds 127 records
 * and ends with a CRC32C of the run's id, the page's index and the records.
 */
final class SortedRun implements EntrySource {
  static final int PAGE_BYTES = 4 << 10;
  static final int PAGE_RECORDS = PAGE_BYTES / RecordArray.RECORD_BYTES - 1;
  static final int CHECKSUM_OFFSET = PAGE_BYTES - Integer.BYTES;

  private static final int MAX_CACHED_PROBES = 4_096;

  /** {@code level} counts the merges behind the run. */
  record Descriptor(long id, int level, long recordCount, boolean isArchived) {
    String getFileName() {
      return HexFormat.of().toHexDigits(id) + ".run";
    }

    long countLocalBytes() {
      return isArchived ? 0 : computeBytes(recordCount);
    }
  }

  private final Descriptor descriptor;
  private final DiskFile file;
  private final long pageCount;

  /** The first record of the pages at the top of the binary search, in heap order. */
  private final AtomicReferenceArray<RecordArray> probes;

  /** Owned by the event loop: the index itself, and each open view. */
  private int referenceCount = 1;

  SortedRun(Disk directory, Descriptor descriptor) {
    this.descriptor = descriptor;
    this.file = directory.open(descriptor.getFileName());
    this.pageCount = Math.ceilDiv(descriptor.recordCount(), PAGE_RECORDS);
    this.probes = new AtomicReferenceArray<>((int) Math.min(MAX_CACHED_PROBES, 2 * pageCount));
    long size = file.size();
    if (size != pageCount * PAGE_BYTES) {
      file.close();
      throw new CorruptDataException(
          descriptor.getFileName() + " has " + size + " bytes, expected " + pageCount * PAGE_BYTES);
    }
  }

  static long computeBytes(long recordCount) {
    return Math.ceilDiv(recordCount, PAGE_RECORDS) * PAGE_BYTES;
  }

  Descriptor getDescriptor() {
    return descriptor;
  }

  long getPageCount() {
    return pageCount;
  }

  void retain() {
    referenceCount++;
  }

  void release() {
    if (--referenceCount == 0) {
      file.close();
    }
  }

  @Override
  public @Nullable IndexEntry findFloor(IndexKey key, long sequence) {
    RecordArray page = readPage(findPage(key, sequence));
    int index = countUpTo(page, key, sequence) - 1;
    return index >= 0 && page.hasKey(index, key) ? page.getEntry(index) : null;
  }

  @Override
  public void collectEntries(IndexKey key, long fromSequence, int limit, List<IndexEntry> entries) {
    for (long pageIndex = findPage(key, fromSequence - 1); pageIndex < pageCount; pageIndex++) {
      RecordArray page = readPage(pageIndex);
      for (int index = countUpTo(page, key, fromSequence - 1); index < page.size(); index++) {
        if (entries.size() >= limit || !page.hasKey(index, key)) {
          return;
        }
        entries.add(page.getEntry(index));
      }
    }
  }

  /** Returns the last page whose first record is not above the given one, or page 0. */
  private long findPage(IndexKey key, long sequence) {
    long low = 0;
    long high = pageCount;
    long node = 1;
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (readProbe(node, middle).compareRecord(0, key.high(), key.low(), sequence) <= 0) {
        low = middle;
        node = 2 * node + 1;
      } else {
        high = middle;
        node = 2 * node;
      }
    }
    return low;
  }

  private RecordArray readProbe(long node, long pageIndex) {
    boolean cacheable = node < probes.length();
    RecordArray probe = cacheable ? probes.get((int) node) : null;
    if (probe == null) {
      probe = new RecordArray(1);
      probe.addFrom(readPage(pageIndex), 0);
      if (cacheable) {
        probes.set((int) node, probe);
      }
    }
    return probe;
  }

  private static int countUpTo(RecordArray page, IndexKey key, long sequence) {
    int low = 0;
    int high = page.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (page.compareRecord(middle, key.high(), key.low(), sequence) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  RecordArray readPage(long pageIndex) {
    ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES);
    file.read(pageIndex * PAGE_BYTES, page);
    if (page.getInt(CHECKSUM_OFFSET) != computeChecksum(descriptor.id(), pageIndex, page, 0)) {
      throw new CorruptDataException(
          "page " + pageIndex + " of " + descriptor.getFileName() + " fails its checksum");
    }
    long remaining = descriptor.recordCount() - pageIndex * PAGE_RECORDS;
    return RecordArray.readFrom(page.clear(), (int) Math.min(PAGE_RECORDS, remaining));
  }

  static int computeChecksum(long runId, long pageIndex, ByteBuffer buffer, int pageOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(runId).putLong(pageIndex).flip());
    checksum.update(buffer.slice(pageOffset, CHECKSUM_OFFSET));
    return (int) checksum.getValue();
  }
}
