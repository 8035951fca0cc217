package io.nereid.watchtower.history.cache;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Small records in a bounded sequence of files, of which any may be lost. Only this process reads
 * them, and the next one deletes them. Owned by the event loop, except {@link #findRecord}.
 *
 * <p>A record's <em>pointer</em> is its position above its length, so one read fetches it.
 */
final class RecordRing {
  static final long NO_RECORD = 0;

  private static final int LENGTH_BITS = 12;
  private static final int MAX_FRAME_BYTES = (1 << LENGTH_BITS) - 1;

  /** Each buffer is synced, since the block log's next sync waits for all the dirty pages. */
  private static final int MAX_BUFFER_BYTES = 512 << 10;

  /** Records are dropped while this many buffers await a slow disk. */
  private static final int MAX_UNWRITTEN_BUFFERS = 16;

  private final EventLoop loop;
  private final Disk directory;
  private final int bufferBytes;
  private final long fileBytes;
  private final int maxFileCount;

  /** Random, so that no record of another process passes its checksum. */
  private final long id;

  /** By position divided by {@code bufferBytes}. A buffer leaves once its file has it. */
  private final Map<Long, byte[]> unwrittenBuffers = new ConcurrentHashMap<>();

  /** By position divided by {@code fileBytes}. */
  private final Map<Long, DiskFile> files = new ConcurrentHashMap<>();

  private long endPosition;
  private long writtenBufferCount;
  private boolean isWriting = true;

  /** Deletes the files in {@code directory}, in the background. */
  RecordRing(EventLoop loop, Disk directory, int maxFileBytes, int maxFileCount) {
    this.loop = loop;
    this.directory = directory;
    this.bufferBytes = Math.clamp(maxFileBytes, MAX_FRAME_BYTES + 1, MAX_BUFFER_BYTES);
    this.fileBytes = (long) Math.max(1, maxFileBytes / bufferBytes) * bufferBytes;
    this.maxFileCount = maxFileCount;
    this.id = loop.getRandom().nextLong();
    loop.runBlocking(() -> directory.listFiles().forEach(directory::delete), this::finishWrite);
  }

  /** Returns the record's pointer, or {@link #NO_RECORD} if it was dropped. */
  long appendRecord(byte[] record) {
    int length = Integer.BYTES + record.length;
    if (length > MAX_FRAME_BYTES || unwrittenBuffers.size() > MAX_UNWRITTEN_BUFFERS) {
      return NO_RECORD;
    }
    if (endPosition % bufferBytes + length > bufferBytes) {
      endPosition += bufferBytes - endPosition % bufferBytes;
    }
    long pointer = endPosition << LENGTH_BITS | length;
    byte[] buffer =
        unwrittenBuffers.computeIfAbsent(endPosition / bufferBytes, _ -> new byte[bufferBytes]);
    ByteBuffer.wrap(buffer, (int) (endPosition % bufferBytes), length)
        .putInt(computeChecksum(pointer, record))
        .put(record);
    endPosition += length;
    startWrite();
    return pointer;
  }

  /** Returns false if the record at {@code pointer} is in a file that was deleted. */
  boolean isRetained(long pointer) {
    return (pointer >>> LENGTH_BITS) / fileBytes > endPosition / fileBytes - maxFileCount;
  }

  /**
   * Returns null if the record is deleted or damaged. Blocks. Any thread to which the loop has
   * passed {@code pointer} may call it.
   */
  byte @Nullable [] findRecord(long pointer) {
    long position = pointer >>> LENGTH_BITS;
    ByteBuffer frame = ByteBuffer.allocate((int) pointer & MAX_FRAME_BYTES);
    byte[] buffer = unwrittenBuffers.get(position / bufferBytes);
    DiskFile file = files.get(position / fileBytes);
    if (buffer != null) {
      frame.put(buffer, (int) (position % bufferBytes), frame.capacity());
    } else if (file == null || !tryRead(file, position % fileBytes, frame)) {
      return null;
    }
    byte[] record = Arrays.copyOfRange(frame.array(), Integer.BYTES, frame.capacity());
    return frame.getInt(0) == computeChecksum(pointer, record) ? record : null;
  }

  private static boolean tryRead(DiskFile file, long offset, ByteBuffer destination) {
    try {
      file.read(offset, destination);
      return true;
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  private void startWrite() {
    if (!isWriting && writtenBufferCount < endPosition / bufferBytes) {
      isWriting = true;
      long bufferIndex = writtenBufferCount++;
      loop.runBlocking(() -> writeBuffer(bufferIndex), this::finishWrite);
    }
  }

  private void finishWrite() {
    isWriting = false;
    startWrite();
  }

  private void writeBuffer(long bufferIndex) {
    long position = bufferIndex * bufferBytes;
    long fileIndex = position / fileBytes;
    if (position % fileBytes == 0) {
      DiskFile oldest = files.remove(fileIndex - maxFileCount);
      if (oldest != null) {
        directory.delete(formatName(fileIndex - maxFileCount));
        oldest.close();
      }
      files.put(fileIndex, directory.open(formatName(fileIndex)));
    }
    DiskFile file = Objects.requireNonNull(files.get(fileIndex));
    file.write(
        position % fileBytes,
        ByteBuffer.wrap(Objects.requireNonNull(unwrittenBuffers.get(bufferIndex))));
    file.sync();
    unwrittenBuffers.remove(bufferIndex);
  }

  private static String formatName(long fileIndex) {
    return HexFormat.of().toHexDigits(fileIndex) + ".cache";
  }

  private int computeChecksum(long pointer, byte[] record) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(id).putLong(pointer).flip());
    checksum.update(record);
    return (int) checksum.getValue();
  }
}
