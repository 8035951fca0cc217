package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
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

  private static final int MAX_CACHED_PROBES = 65_536;
  private static final int PROBE_WORDS = 3;
  private static final int MAX_CACHED_KEY_STARTS = 8_192;

  /** Direct, since the JDK would copy a heap buffer through one. */
  private static final ThreadLocal<ByteBuffer> PAGE_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(PAGE_BYTES));

  /** The lowest sequence of {@code key} in this run. */
  private record KeyStart(IndexKey key, long sequence) {}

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

  /**
   * The first record of the pages at the top of the binary search, in heap order: the key's high
   * word, the sequence, and the key's low word above a bit that marks the probe as present.
   */
  private final AtomicLongArray probes;

  /**
   * A direct-mapped cache, with which the lookup of an old block or confirmation skips the newer
   * runs.
   */
  private final AtomicReferenceArray<KeyStart> keyStarts;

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
    this.probes =
        new AtomicLongArray(PROBE_WORDS * (int) Math.min(MAX_CACHED_PROBES, 2 * pageCount));
    this.keyStarts =
        new AtomicReferenceArray<>(Math.clamp(descriptor.recordCount(), 1, MAX_CACHED_KEY_STARTS));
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
        borrowPage(verifiedPageCount++);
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
    int slot = Math.floorMod(key.low(), keyStarts.length());
    KeyStart start = keyStarts.get(slot);
    if (start != null && start.key.equals(key) && sequence < start.sequence) {
      return null;
    }
    IndexPage page = borrowPage(findPage(key, sequence));
    int count = page.countUpTo(key, sequence);
    if (page.hasKey(count - 1, key)) {
      return page.getEntry(count - 1);
    }
    if (page.hasKey(count, key)) {
      keyStarts.set(slot, new KeyStart(key, page.getEntry(count).sequence()));
    }
    return null;
  }

  @Override
  public void collectEntries(IndexKey key, long fromSequence, int limit, List<IndexEntry> entries) {
    for (long pageIndex = findPage(key, fromSequence - 1); pageIndex < pageCount; pageIndex++) {
      IndexPage page = borrowPage(pageIndex);
      for (int index = page.countUpTo(key, fromSequence - 1); index < page.recordCount(); index++) {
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
      if (compareProbe(node, middle, key, sequence) <= 0) {
        low = middle;
        node = 2 * node + 1;
      } else {
        high = middle;
        node = 2 * node;
      }
    }
    return low;
  }

  /**
   * Compares the first record of a page, which is {@code node} of the search, with the given one.
   */
  private int compareProbe(long node, long pageIndex, IndexKey key, long sequence) {
    int offset = (int) Math.min(node * PROBE_WORDS, probes.length());
    if (offset < probes.length() && probes.get(offset + 2) != 0) {
      int order = Long.compare(probes.get(offset), key.high());
      order = order != 0 ? order : Integer.compare((int) (probes.get(offset + 2) >> 1), key.low());
      return order != 0 ? order : Long.compare(probes.get(offset + 1), sequence);
    }
    RecordArray first = RecordArray.readFrom(borrowPage(pageIndex).bytes(), 1);
    if (offset < probes.length()) {
      probes.set(offset, first.getKeyHigh(0));
      probes.set(offset + 1, first.getSequence(0));
      probes.set(offset + 2, (long) first.getKeyLow(0) << 1 | 1);
    }
    return first.compareRecord(0, key.high(), key.low(), sequence);
  }

  RecordArray readPage(long pageIndex) {
    IndexPage page = borrowPage(pageIndex);
    return RecordArray.readFrom(page.bytes(), page.recordCount());
  }

  /** Reads a page that is valid until this thread reads the next one. */
  private IndexPage borrowPage(long pageIndex) {
    ByteBuffer page = PAGE_BUFFER.get().clear();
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
    return new IndexPage(page.clear(), (int) Math.min(PAGE_RECORDS, remaining));
  }

  static int computeChecksum(long runId, long pageIndex, ByteBuffer buffer, int pageOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(runId).putLong(pageIndex).flip());
    checksum.update(buffer.slice(pageOffset, CHECKSUM_OFFSET));
    return (int) checksum.getValue();
  }
}
