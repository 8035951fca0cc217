package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Encoder;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Writes one {@link ArchivedRun}, without the records of {@link IndexKey.Retention#NONE}. Calls
 * block.
 */
final class ArchivedRunWriter implements RecordSink {
  private final IndexStorage storage;
  private final Run.Descriptor descriptor;
  private final RecordArray page = new RecordArray(ArchivedRun.PAGE_RECORDS);
  private final RecordArray table = new RecordArray(1);
  private final RecordArray root = new RecordArray(1);
  private final Encoder pages = new Encoder();
  private long pageCount;
  private long recordCount;
  private long byteCount;

  private ArchivedRunWriter(IndexStorage storage, Run.Descriptor descriptor) {
    this.storage = storage;
    this.descriptor = descriptor;
  }

  /** A failure leaves unused objects, which {@link IndexArchiver} deletes. */
  static ArchivedRun writeRun(
      IndexStorage storage, Run.Descriptor descriptor, Consumer<RecordSink> producer) {
    ArchivedRunWriter writer = new ArchivedRunWriter(storage, descriptor);
    producer.accept(writer);
    if (writer.page.size() > 0) {
      writer.finishPage();
    }
    if (writer.table.size() > 0) {
      writer.finishPart();
    }
    if (writer.root.size() > 1) {
      writer.writeObject(ArchivedRun.ROOT_INDEX, writer.root);
    }
    return new ArchivedRun(storage, descriptor.withSize(writer.recordCount, writer.byteCount, 0));
  }

  @Override
  public void addRecord(RecordArray source, int index) {
    if (source.getKey(index).hasRetention(IndexKey.Retention.NONE)) {
      return;
    }
    recordCount++;
    page.addFrom(source, index);
    if (page.size() == ArchivedRun.PAGE_RECORDS) {
      finishPage();
    }
  }

  private void finishPage() {
    byte[] stored =
        ArchivedPages.appendChecksum(descriptor.id(), pageCount++, ArchivedPages.encodePage(page));
    table.add(page.getKey(0), page.getSequence(0), pages.size(), stored.length);
    pages.writeRaw(stored);
    page.clear();
    if (table.size() == ArchivedRun.PART_PAGES) {
      finishPart();
    }
  }

  private void finishPart() {
    writeObject(root.size(), table);
    root.addFrom(table, 0);
    table.clear();
  }

  private void writeObject(int partIndex, RecordArray rows) {
    ByteBuffer rowBytes = ByteBuffer.allocate(rows.size() * RecordArray.RECORD_BYTES);
    rows.writeTo(rowBytes);
    byte[] stored =
        ArchivedPages.appendChecksum(
            descriptor.id(), ArchivedRun.getTableNumber(partIndex), rowBytes.array());
    byte[] content =
        new Encoder().writeRaw(stored).writeRaw(pages.getBuffer(), 0, pages.size()).toByteArray();
    storage.archive().putObject(ArchivedRun.formatKey(storage, descriptor, partIndex), content);
    byteCount += content.length;
    pages.reset();
  }
}
