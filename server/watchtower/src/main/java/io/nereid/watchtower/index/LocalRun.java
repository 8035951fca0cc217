package io.nereid.watchtower.index;

import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A run in one file. A page of 4 KiB holds 127 records and ends with a CRC32C of the run's id, the
 * page's index and the records.
 */
final class LocalRun extends Run {
  static final int PAGE_BYTES = 4 << 10;
  static final int PAGE_RECORDS = PAGE_BYTES / RecordArray.RECORD_BYTES - 1;
  static final int CHECKSUM_OFFSET = PAGE_BYTES - Integer.BYTES;

  private static final int MAX_CACHED_PROBES = 65_536;
  private static final int PROBE_WORDS = 3;
  private static final int MAX_CACHED_KEY_STARTS = 8_192;

  /** The lowest sequence of {@code key} in this run. */
  private record KeyStart(IndexKey key, long sequence) {}

  /** Identifies this instance in {@link RecentPages}, which must not keep it reachable. */
  final Object cacheToken = new Object();

  private final @Nullable DiskFile file;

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

  /**
   * A run whose file is missing or has another size opens as damaged, and reads of lost pages fail.
   */
  LocalRun(Disk directory, Descriptor descriptor) {
    super(descriptor, directory + "/" + formatFileName(descriptor), PAGE_RECORDS);
    this.probes =
        new AtomicLongArray(PROBE_WORDS * (int) Math.min(MAX_CACHED_PROBES, 2 * getPageCount()));
    this.keyStarts =
        new AtomicReferenceArray<>(Math.clamp(descriptor.recordCount(), 1, MAX_CACHED_KEY_STARTS));
    this.file = openFile(directory);
  }

  private @Nullable DiskFile openFile(Disk directory) {
    try {
      DiskFile opened = directory.openForReading(formatFileName(getDescriptor()));
      if (opened.size() != getPageCount() * PAGE_BYTES) {
        markDamaged(
            getPath()
                + " has "
                + opened.size()
                + " bytes, expected "
                + getPageCount() * PAGE_BYTES);
      }
      return opened;
    } catch (CorruptDataException e) {
      markDamaged(e.getMessage());
      return null;
    }
  }

  static String formatFileName(Descriptor descriptor) {
    return descriptor.formatId() + ".run";
  }

  static long computeBytes(long recordCount) {
    return Math.ceilDiv(recordCount, PAGE_RECORDS) * PAGE_BYTES;
  }

  @Override
  void closeFile() {
    if (file != null) {
      file.close();
    }
  }

  @Override
  public @Nullable IndexEntry findFloor(IndexKey key, long sequence) {
    KeyStart start = keyStarts.get(Math.floorMod(key.low(), keyStarts.length()));
    return start != null && start.key.equals(key) && sequence < start.sequence
        ? null
        : super.findFloor(key, sequence);
  }

  @Override
  void rememberKeyStart(IndexKey key, long sequence) {
    keyStarts.set(Math.floorMod(key.low(), keyStarts.length()), new KeyStart(key, sequence));
  }

  @Override
  long findPage(IndexKey key, long sequence) {
    long low = 0;
    long high = getPageCount();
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
      int order =
          IndexKey.compareKeys(
              probes.get(offset), (int) (probes.get(offset + 2) >> 1), key.high(), key.low());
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

  @Override
  RecordArray readPage(long pageIndex) {
    IndexPage page = toPage(pageIndex, RecentPages.readPage(this, pageIndex));
    return RecordArray.readFrom(page.bytes(), page.recordCount());
  }

  @Override
  IndexPage borrowPage(long pageIndex) {
    return toPage(pageIndex, RecentPages.loadPage(this, pageIndex));
  }

  /** Fills {@code page} from the file, and verifies it. */
  void fillPage(long pageIndex, ByteBuffer page) {
    try {
      if (file == null) {
        throw new CorruptDataException(getPath() + " is missing");
      }
      file.read(pageIndex * PAGE_BYTES, page);
      if (page.getInt(CHECKSUM_OFFSET)
          != computeChecksum(getDescriptor().id(), pageIndex, page.slice(0, CHECKSUM_OFFSET))) {
        throw new CorruptDataException(
            "page " + pageIndex + " of " + getPath() + " fails its checksum");
      }
    } catch (CorruptDataException e) {
      markDamaged(e.getMessage());
      throw e;
    }
  }

  private IndexPage toPage(long pageIndex, ByteBuffer page) {
    long remaining = getDescriptor().recordCount() - pageIndex * PAGE_RECORDS;
    return new IndexPage(page.clear(), (int) Math.min(PAGE_RECORDS, remaining));
  }

  static int computeChecksum(long runId, long pageIndex, ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(runId).putLong(pageIndex).flip());
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
