package io.nereid.watchtower.index;

import static io.nereid.watchtower.index.LocalRun.CHECKSUM_OFFSET;
import static io.nereid.watchtower.index.LocalRun.PAGE_BYTES;
import static io.nereid.watchtower.index.PackedRun.CHUNK_BYTES;
import static io.nereid.watchtower.index.PackedRun.LEAF_CHUNKS;

import io.nereid.protocol.codec.Encoder;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import io.nereid.watchtower.archive.ArchiveUnavailableException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/** Writes one {@link PackedRun}. Calls block. */
final class PackedRunWriter implements RecordSink {
  /** Each buffer is synced, since the block log's next sync waits for all the dirty pages. */
  private static final int BUFFER_PAGES = 128;

  /** A leaf of distinct keys has about 250 records. */
  private static final int MIN_DENSE_RECORDS = 320;

  private final long id;
  private final DiskFile file;
  private final RecordDeltas deltas = new RecordDeltas();
  private final Encoder chunk = new Encoder(2 * CHUNK_BYTES);
  private final RecordArray directory = new RecordArray(LocalRun.DIRECTORY_RECORDS);
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_PAGES * PAGE_BYTES);
  private long pageCount;
  private long chunkCount;
  private long recordCount;
  private int leafRecordCount;

  private PackedRunWriter(long id, DiskFile file) {
    this.id = id;
    this.file = file;
  }

  /** Returns {@code descriptor} with the size of what {@code producer} has added. */
  static Run.Descriptor writeRun(
      Disk directory, Run.Descriptor descriptor, Consumer<RecordSink> producer) {
    PackedRunWriter writer;
    try (DiskFile file = directory.open(LocalRun.formatFileName(descriptor))) {
      writer = new PackedRunWriter(descriptor.id(), file);
      producer.accept(writer);
      writer.finishFile();
    } catch (CorruptDataException | ArchiveUnavailableException e) {
      directory.delete(LocalRun.formatFileName(descriptor));
      throw e;
    }
    directory.syncDirectory();
    return descriptor.withSize(
        writer.recordCount, writer.pageCount * PAGE_BYTES, writer.chunkCount);
  }

  @Override
  public void addRecord(RecordArray source, int index) {
    int priorBytes = chunk.size();
    deltas.writeRecord(chunk, source, index);
    if (chunk.size() >= CHUNK_BYTES) {
      finishChunk(priorBytes);
      deltas.writeRecord(chunk, source, index);
    }
    if (leafRecordCount++ == 0) {
      directory.addFrom(source, index);
    }
    recordCount++;
  }

  private void finishChunk(int byteCount) {
    int offset = buffer.position() + (int) (chunkCount++ % LEAF_CHUNKS) * CHUNK_BYTES;
    buffer.put(offset, (byte) byteCount).put(offset + 1, chunk.getBuffer(), 0, byteCount);
    chunk.reset();
    deltas.reset();
    if (chunkCount % LEAF_CHUNKS == 0) {
      finishLeaf();
    }
  }

  private void finishLeaf() {
    buffer.put(
        buffer.position() + PackedRun.DENSE_FLAG_OFFSET,
        (byte) (leafRecordCount >= MIN_DENSE_RECORDS ? 1 : 0));
    leafRecordCount = 0;
    finishPage();
    if (directory.size() == LocalRun.DIRECTORY_RECORDS) {
      finishDirectory();
    }
  }

  private void finishDirectory() {
    directory.writeTo(buffer);
    directory.clear();
    finishPage();
  }

  private void finishPage() {
    int offset = buffer.position();
    buffer.putInt(
        offset + CHECKSUM_OFFSET,
        LocalRun.computeChecksum(id, pageCount++, buffer.slice(offset, CHECKSUM_OFFSET)));
    buffer.position(offset + PAGE_BYTES);
    if (!buffer.hasRemaining()) {
      writeBuffer();
      Arrays.fill(buffer.array(), (byte) 0);
    }
  }

  private void finishFile() {
    if (chunk.size() > 0) {
      finishChunk(chunk.size());
    }
    if (leafRecordCount > 0) {
      finishLeaf();
    }
    if (directory.size() > 0 && pageCount > 1) {
      finishDirectory();
    }
    writeBuffer();
  }

  private void writeBuffer() {
    file.write(pageCount * PAGE_BYTES - buffer.position(), buffer.flip());
    buffer.clear();
    file.sync();
  }
}
