package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An immutable file of index records, sorted by key and sequence. A page of 4 KiB holds 127 records
 * and ends with a CRC32C of the run's id, the page's index and the records.
 */
final class SortedRun implements EntrySource {
  private static final Logger LOG = LoggerFactory.getLogger(SortedRun.class);
  static final int PAGE_BYTES = 4 << 10;
  static final int PAGE_RECORDS = PAGE_BYTES / RecordArray.RECORD_BYTES - 1;
  static final int CHECKSUM_OFFSET = PAGE_BYTES - Integer.BYTES;

  private static final int MAX_CACHED_PROBES = 4_096;

  /**
   * @param id random, so that no page of an earlier or foreign run passes its checksum
   * @param level counts the merges behind the run
   * @param boundary the owner's, from the last flush that the run contains
   */
  record Descriptor(long id, int level, long recordCount, boolean isArchived, Bytes boundary) {
    String getFileName() {
      return HexFormat.of().toHexDigits(id) + ".run";
    }

    long countLocalBytes() {
      return isArchived ? 0 : computeBytes(recordCount);
    }
  }

  private final Descriptor descriptor;
  private final String path;
  private final @Nullable DiskFile file;
  private final long pageCount;

  /** The first record of the pages at the top of the binary search, in heap order. */
  private final AtomicReferenceArray<RecordArray> probes;

  /** Owned by the event loop: the index itself, and each open view. */
  private int referenceCount = 1;

  private volatile boolean damaged;

  /** Owned by the running verification. */
  private long verifiedPageCount;

  /**
   * A run whose file is missing or has another size opens as damaged, and reads of lost pages fail.
   */
  SortedRun(Disk directory, Descriptor descriptor) {
    this.descriptor = descriptor;
    this.path = directory + "/" + descriptor.getFileName();
    this.pageCount = Math.ceilDiv(descriptor.recordCount(), PAGE_RECORDS);
    this.verifiedPageCount = pageCount;
    this.probes = new AtomicReferenceArray<>((int) Math.min(MAX_CACHED_PROBES, 2 * pageCount));
    this.file = openFile(directory);
  }

  private @Nullable DiskFile openFile(Disk directory) {
    try {
      DiskFile opened = directory.openForReading(descriptor.getFileName());
      if (opened.size() != pageCount * PAGE_BYTES) {
        markDamaged(path + " has " + opened.size() + " bytes, expected " + pageCount * PAGE_BYTES);
      }
      return opened;
    } catch (CorruptDataException e) {
      markDamaged(e.getMessage());
      return null;
    }
  }

  static long countRecords(List<SortedRun> runs) {
    return runs.stream().mapToLong(run -> run.descriptor.recordCount()).sum();
  }

  String getPath() {
    return path;
  }

  boolean isDamaged() {
    return damaged;
  }

  private void markDamaged(@Nullable String reason) {
    if (!damaged) {
      damaged = true;
      LOG.error("An index file will be rebuilt from the log: {}", reason);
    }
  }

  boolean isVerified() {
    return damaged || verifiedPageCount == pageCount;
  }

  void resetVerification() {
    verifiedPageCount = 0;
  }

  /** Reads up to {@code maxPageCount} unverified pages. */
  void verifyPages(int maxPageCount) {
    try {
      for (int i = 0; i < maxPageCount && !isVerified(); i++) {
        readPage(verifiedPageCount++);
      }
    } catch (CorruptDataException e) {
      // The read has marked the run as damaged.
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
    if (--referenceCount == 0 && file != null) {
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
    try {
      if (file == null) {
        throw new CorruptDataException(path + " is missing");
      }
      file.read(pageIndex * PAGE_BYTES, page);
      if (page.getInt(CHECKSUM_OFFSET) != computeChecksum(descriptor.id(), pageIndex, page, 0)) {
        throw new CorruptDataException("page " + pageIndex + " of " + path + " fails its checksum");
      }
    } catch (CorruptDataException e) {
      markDamaged(e.getMessage());
      throw e;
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
