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
 * A run in one file of 4 KiB pages. Each ends with a CRC32C of the run's id, the page's index and
 * the content. A <em>directory</em> is a page of up to 127 records of 32 bytes.
 */
abstract sealed class LocalRun extends Run permits PackedRun, LocalRunV1 {
  static final int PAGE_BYTES = 4 << 10;
  static final int DIRECTORY_RECORDS = PAGE_BYTES / RecordArray.RECORD_BYTES - 1;
  static final int CHECKSUM_OFFSET = PAGE_BYTES - Integer.BYTES;

  private static final int MAX_CACHED_PROBES = 65_536;
  private static final int PROBE_WORDS = 3;
  private static final int MAX_CACHED_KEY_STARTS = 8_192;

  /** The lowest sequence of {@code key} in this run. */
  private record KeyStart(IndexKey key, long sequence) {}

  /** Identifies this instance in a {@link RunPageCache}. */
  final Object cacheToken = new Object();

  private final @Nullable DiskFile file;
  private final RunPageCache<RecordArray> directories;
  private final long directoryCount;

  /**
   * The first record of the directories at the top of the binary search, in heap order: the key's
   * high word, the sequence, and the key's low word above a bit that marks the probe as present.
   */
  private final AtomicLongArray probes;

  /**
   * A direct-mapped cache, with which the lookup of an old block or confirmation skips the newer
   * runs.
   */
  private final AtomicReferenceArray<KeyStart> keyStarts;

  /**
   * A run whose file is missing or has another size than {@code fileBytes} opens as damaged, and
   * reads of lost pages fail.
   */
  LocalRun(
      IndexStorage storage,
      Descriptor descriptor,
      long chunkCount,
      long directoryCount,
      long fileBytes) {
    super(descriptor, storage.local() + "/" + formatFileName(descriptor), chunkCount);
    this.directories = storage.localPages().directories();
    this.directoryCount = directoryCount;
    this.probes =
        new AtomicLongArray(PROBE_WORDS * (int) Math.min(MAX_CACHED_PROBES, 2 * directoryCount));
    this.keyStarts =
        new AtomicReferenceArray<>(Math.clamp(descriptor.recordCount(), 1, MAX_CACHED_KEY_STARTS));
    this.file = openFile(storage.local(), fileBytes);
  }

  /** Reads a directory from the file. */
  abstract RecordArray readDirectory(long directoryIndex);

  private @Nullable DiskFile openFile(Disk directory, long fileBytes) {
    try {
      DiskFile opened = directory.openForReading(formatFileName(getDescriptor()));
      if (opened.size() != fileBytes) {
        markDamaged(getPath() + " has " + opened.size() + " bytes, expected " + fileBytes);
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

  @Override
  final void closeFile() {
    if (file != null) {
      file.close();
    }
  }

  @Override
  public final @Nullable IndexEntry findFloor(IndexKey key, long sequence) {
    KeyStart start = keyStarts.get(Math.floorMod(key.low(), keyStarts.length()));
    return start != null && start.key.equals(key) && sequence < start.sequence
        ? null
        : super.findFloor(key, sequence);
  }

  @Override
  final void rememberKeyStart(IndexKey key, long sequence) {
    keyStarts.set(Math.floorMod(key.low(), keyStarts.length()), new KeyStart(key, sequence));
  }

  /** Returns the last directory whose first record is not above the given one, or 0. */
  final long findDirectory(IndexKey key, long sequence) {
    long low = 0;
    long high = directoryCount;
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
   * Compares the first record of a directory, which is {@code node} of the search, with the given
   * one.
   */
  private int compareProbe(long node, long directoryIndex, IndexKey key, long sequence) {
    int offset = (int) Math.min(node * PROBE_WORDS, probes.length());
    if (offset < probes.length() && probes.get(offset + 2) != 0) {
      int order =
          IndexKey.compareKeys(
              probes.get(offset), (int) (probes.get(offset + 2) >> 1), key.high(), key.low());
      return order != 0 ? order : Long.compare(probes.get(offset + 1), sequence);
    }
    RecordArray records = loadDirectory(directoryIndex);
    if (offset < probes.length()) {
      probes.set(offset, records.getKeyHigh(0));
      probes.set(offset + 1, records.getSequence(0));
      probes.set(offset + 2, (long) records.getKeyLow(0) << 1 | 1);
    }
    return records.compareRecord(0, key.high(), key.low(), sequence);
  }

  final RecordArray loadDirectory(long directoryIndex) {
    long id = getDescriptor().id();
    RecordArray records = directories.findPage(cacheToken, id, directoryIndex);
    if (records == null) {
      records = readDirectory(directoryIndex);
      directories.addPage(cacheToken, id, directoryIndex, records);
    }
    return records;
  }

  /** Reads and verifies a page of the file. */
  final ByteBuffer readFilePage(long pageIndex) {
    try {
      if (file == null) {
        throw new CorruptDataException(getPath() + " is missing");
      }
      ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES);
      file.read(pageIndex * PAGE_BYTES, page);
      if (page.getInt(CHECKSUM_OFFSET)
          != computeChecksum(getDescriptor().id(), pageIndex, page.slice(0, CHECKSUM_OFFSET))) {
        throw new CorruptDataException(
            "page " + pageIndex + " of " + getPath() + " fails its checksum");
      }
      return page.clear();
    } catch (CorruptDataException e) {
      markDamaged(e.getMessage());
      throw e;
    }
  }

  static int computeChecksum(long runId, long pageIndex, ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(runId).putLong(pageIndex).flip());
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
