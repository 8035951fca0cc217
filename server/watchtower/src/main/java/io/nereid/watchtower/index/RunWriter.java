package io.nereid.watchtower.index;

import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Writes one {@link SortedRun}. Calls block. */
final class RunWriter {
  private static final int BUFFER_PAGES = 64;

  /** Syncs often, since a sync of many dirty pages would delay the block log's next one. */
  private static final int SYNC_INTERVAL_PAGES = 512;

  private final long id;
  private final DiskFile file;
  private final RecordArray page = new RecordArray(SortedRun.PAGE_RECORDS);
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_PAGES * SortedRun.PAGE_BYTES);
  private long pageCount;

  private RunWriter(long id, DiskFile file) {
    this.id = id;
    this.file = file;
  }

  /** Durably writes the records that {@code producer} adds, in order, and opens the result. */
  static SortedRun writeRun(
      IndexStorage storage, SortedRun.Descriptor descriptor, Consumer<RunWriter> producer) {
    Disk directory = storage.getDirectory(descriptor.isArchived());
    try (DiskFile file = directory.open(descriptor.getFileName())) {
      RunWriter writer = new RunWriter(descriptor.id(), file);
      producer.accept(writer);
      if (writer.page.size() > 0) {
        writer.finishPage();
      }
      writer.writeBuffer();
      file.sync();
    } catch (CorruptDataException e) {
      storage.deleteRun(descriptor);
      throw e;
    }
    directory.syncDirectory();
    return new SortedRun(directory, descriptor);
  }

  void addRecord(RecordArray source, int index) {
    page.addFrom(source, index);
    if (page.size() == SortedRun.PAGE_RECORDS) {
      finishPage();
    }
  }

  /** Adds all the records of {@code runs}, which are few. */
  void mergeRuns(List<SortedRun> runs) {
    List<Cursor> cursors = new ArrayList<>(runs.stream().map(Cursor::new).toList());
    while (!cursors.isEmpty()) {
      Cursor least = cursors.getFirst();
      for (int i = 1; i < cursors.size(); i++) {
        Cursor cursor = cursors.get(i);
        if (cursor.page.compareRecord(cursor.index, least.page, least.index) < 0) {
          least = cursor;
        }
      }
      addRecord(least.page, least.index);
      if (!least.advance()) {
        cursors.remove(least);
      }
    }
  }

  private void finishPage() {
    int offset = buffer.position();
    page.writeTo(buffer);
    page.clear();
    buffer.putInt(
        offset + SortedRun.CHECKSUM_OFFSET,
        SortedRun.computeChecksum(id, pageCount++, buffer, offset));
    buffer.position(offset + SortedRun.PAGE_BYTES);
    if (!buffer.hasRemaining()) {
      writeBuffer();
      if (pageCount % SYNC_INTERVAL_PAGES == 0) {
        file.sync();
      }
    }
  }

  private void writeBuffer() {
    file.write(pageCount * SortedRun.PAGE_BYTES - buffer.position(), buffer.flip());
    buffer.clear();
  }

  private static final class Cursor {
    private final SortedRun run;
    private long pageIndex;
    RecordArray page;
    int index;

    Cursor(SortedRun run) {
      this.run = run;
      this.page = run.readPage(0);
    }

    boolean advance() {
      if (++index < page.size()) {
        return true;
      }
      if (++pageIndex == run.getPageCount()) {
        return false;
      }
      page = run.readPage(pageIndex);
      index = 0;
      return true;
    }
  }
}
