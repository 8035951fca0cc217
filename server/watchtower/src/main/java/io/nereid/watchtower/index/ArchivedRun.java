package io.nereid.watchtower.index;

import io.nereid.runtime.disk.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/**
 * A run in an object store, as a tree of three levels. The root object has the first record of each
 * part. A part is an object with a table, of each page's first key and byte range, and then the
 * pages.
 */
final class ArchivedRun extends Run {
  static final int PAGE_RECORDS = 512;
  static final int PART_PAGES = 1_024;

  /** Stands for the root among the parts' indices. */
  static final int ROOT_INDEX = -1;

  /** Names a page, or if {@code number} is negative, a table. */
  record PageKey(long runId, long number) {}

  private final IndexStorage storage;

  ArchivedRun(IndexStorage storage, Descriptor descriptor) {
    super(
        descriptor,
        storage.archive() + "/" + formatKey(storage, descriptor, ROOT_INDEX),
        Math.ceilDiv(descriptor.recordCount(), PAGE_RECORDS));
    this.storage = storage;
  }

  static String formatKey(IndexStorage storage, Descriptor descriptor, int partIndex) {
    return storage.archiveDirectory()
        + "/"
        + descriptor.formatId()
        + "-"
        + (partIndex + 1)
        + ".part";
  }

  static long getTableNumber(int partIndex) {
    return -2L - partIndex;
  }

  @Override
  long findChunk(IndexKey key, long sequence) {
    int partIndex =
        getPageCount() <= PART_PAGES
            ? 0
            : Math.max(0, loadTable(ROOT_INDEX).countUpTo(key, sequence) - 1);
    return (long) partIndex * PART_PAGES
        + Math.max(0, loadTable(partIndex).countUpTo(key, sequence) - 1);
  }

  @Override
  RecordArray loadChunk(long pageIndex, IndexKey key, long sequence, int aboveCount) {
    return loadCached(pageIndex, () -> readPage(pageIndex));
  }

  @Override
  RecordArray readPage(long pageIndex) {
    int partIndex = (int) (pageIndex / PART_PAGES);
    IndexEntry range = loadTable(partIndex).getEntry((int) (pageIndex % PART_PAGES));
    return ArchivedPages.decodePage(
        readChecked(
            partIndex, pageIndex, computeTableBytes(partIndex) + range.location(), range.offset()));
  }

  @Override
  void closeFile() {}

  private RecordArray loadTable(int partIndex) {
    long number = getTableNumber(partIndex);
    return loadCached(
        number,
        () ->
            RecordArray.readFrom(
                readChecked(partIndex, number, 0, computeTableBytes(partIndex)),
                countTableRows(partIndex)));
  }

  private RecordArray loadCached(long number, Supplier<RecordArray> loader) {
    return storage
        .cache()
        .loadValue(
            new PageKey(getDescriptor().id(), number),
            loader,
            page -> (long) page.size() * RecordArray.RECORD_BYTES);
  }

  private int countTableRows(int partIndex) {
    return (int)
        (partIndex == ROOT_INDEX
            ? Math.ceilDiv(getPageCount(), PART_PAGES)
            : Math.min(PART_PAGES, getPageCount() - (long) partIndex * PART_PAGES));
  }

  private int computeTableBytes(int partIndex) {
    return countTableRows(partIndex) * RecordArray.RECORD_BYTES + Integer.BYTES;
  }

  private ByteBuffer readChecked(int partIndex, long number, long offset, int length) {
    String key = formatKey(storage, getDescriptor(), partIndex);
    try {
      ByteBuffer content =
          ArchivedPages.removeChecksum(
              getDescriptor().id(), number, storage.archive().readRange(key, offset, length));
      if (content == null) {
        throw new CorruptDataException(key + " fails its checksum at offset " + offset);
      }
      return content;
    } catch (CorruptDataException e) {
      markDamaged(e.getMessage());
      throw e;
    }
  }
}
