package io.nereid.watchtower.index;

import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import io.nereid.watchtower.archive.ArchiveUnavailableException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Writes one {@link LocalRun}. Calls block. */
final class LocalRunWriter implements RecordSink {
  private static final int BUFFER_PAGES = 64;

  /** Syncs often, since a sync of many dirty pages would delay the block log's next one. */
  private static final int SYNC_INTERVAL_PAGES = 512;

  private final long id;
  private final DiskFile file;
  private final RecordArray page = new RecordArray(LocalRun.PAGE_RECORDS);
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_PAGES * LocalRun.PAGE_BYTES);
  private long pageCount;
  private long recordCount;

  private LocalRunWriter(long id, DiskFile file) {
    this.id = id;
    this.file = file;
  }

  static LocalRun writeRun(
      Disk directory, Run.Descriptor descriptor, Consumer<RecordSink> producer) {
    LocalRunWriter writer;
    try (DiskFile file = directory.open(LocalRun.formatFileName(descriptor))) {
      writer = new LocalRunWriter(descriptor.id(), file);
      producer.accept(writer);
      if (writer.page.size() > 0) {
        writer.finishPage();
      }
      writer.writeBuffer();
      file.sync();
    } catch (CorruptDataException | ArchiveUnavailableException e) {
      directory.delete(LocalRun.formatFileName(descriptor));
      throw e;
    }
    directory.syncDirectory();
    return new LocalRun(
        directory,
        descriptor.withSize(writer.recordCount, LocalRun.computeBytes(writer.recordCount)));
  }

  @Override
  public void addRecord(RecordArray source, int index) {
    recordCount++;
    page.addFrom(source, index);
    if (page.size() == LocalRun.PAGE_RECORDS) {
      finishPage();
    }
  }

  private void finishPage() {
    int offset = buffer.position();
    page.writeTo(buffer);
    page.clear();
    buffer.putInt(
        offset + LocalRun.CHECKSUM_OFFSET,
        LocalRun.computeChecksum(id, pageCount++, buffer.slice(offset, LocalRun.CHECKSUM_OFFSET)));
    buffer.position(offset + LocalRun.PAGE_BYTES);
    if (!buffer.hasRemaining()) {
      writeBuffer();
      if (pageCount % SYNC_INTERVAL_PAGES == 0) {
        file.sync();
      }
    }
  }

  private void writeBuffer() {
    file.write(pageCount * LocalRun.PAGE_BYTES - buffer.position(), buffer.flip());
    buffer.clear();
  }
}
