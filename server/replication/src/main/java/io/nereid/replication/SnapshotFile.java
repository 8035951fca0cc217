package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import io.nereid.runtime.net.Network;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A reference to a file that holds the state after the entry {@code last}. The file is a sequence
 * of frames: length, CRC32C of (offset, chunk), chunk. Its methods block on the disk.
 *
 * @param digests null for a snapshot of the first release
 */
record SnapshotFile(String name, LogPosition last, long byteCount, @Nullable Digests digests) {
  /**
   * @param content a hash chain over {@code last} and every chunk, so no part of another file
   *     passes
   * @param state what {@link ReplicatedLog.StateMachine#computeDigest} must return after a restore
   */
  record Digests(Hash content, Hash state) {}

  static final String NAME_PREFIX = "snapshot-";

  private static final int MAX_CHUNK_BYTES = Network.MAX_MESSAGE_BYTES - (4 << 20);
  private static final int FRAME_HEADER_BYTES = 2 * Integer.BYTES;

  /** Limits the dirty pages that a concurrent sync of the log may have to wait for. */
  private static final int SYNC_INTERVAL_BYTES = 4 << 20;

  /** Returns a reference to a new, empty file. */
  static SnapshotFile allocate(
      LogPosition last, @Nullable Hash stateDigest, RandomGenerator random) {
    String suffix = HexFormat.of().toHexDigits(random.nextLong());
    return new SnapshotFile(
        NAME_PREFIX + last.index() + "-" + suffix,
        last,
        0,
        stateDigest == null ? null : new Digests(hashPosition(last), stateDigest));
  }

  @Nullable Hash getStateDigest() {
    return digests == null ? null : digests.state;
  }

  /** Durably appends the chunks of {@code source}, and returns a reference to the longer file. */
  SnapshotFile append(Disk disk, ReplicatedLog.Snapshot source) {
    try (DiskFile file = disk.open(name)) {
      Hash[] content = {digests == null ? Hash.ZERO : digests.content};
      source.writeChunks(
          chunk -> {
            appendFrame(file, chunk);
            content[0] = hashChunk(content[0], chunk);
          });
      file.sync();
      if (byteCount == 0) {
        disk.syncDirectory();
      }
      return new SnapshotFile(
          name, last, file.size(), digests == null ? null : new Digests(content[0], digests.state));
    }
  }

  private static void appendFrame(DiskFile file, byte[] chunk) {
    if (chunk.length > MAX_CHUNK_BYTES) {
      throw new IllegalArgumentException(
          "snapshot chunk has " + chunk.length + " bytes, expected at most " + MAX_CHUNK_BYTES);
    }
    long offset = file.size();
    ByteBuffer header = ByteBuffer.allocate(FRAME_HEADER_BYTES);
    file.write(offset, header.putInt(chunk.length).putInt(computeChecksum(offset, chunk)).flip());
    file.write(offset + FRAME_HEADER_BYTES, ByteBuffer.wrap(chunk));
    if (offset / SYNC_INTERVAL_BYTES != getNextOffset(offset, chunk) / SYNC_INTERVAL_BYTES) {
      file.sync();
    }
  }

  /** Returns the chunks from {@code offset} on, until they exceed {@code byteLimit} or end. */
  List<Bytes> readChunks(Disk disk, long offset, int byteLimit) {
    List<Bytes> chunks = new ArrayList<>();
    try (DiskFile file = disk.openForReading(name)) {
      for (long next = offset; next < Math.min(byteCount, offset + byteLimit); ) {
        byte[] chunk = readFrame(file, next);
        chunks.add(new Bytes(chunk));
        next = getNextOffset(next, chunk);
      }
    }
    return chunks;
  }

  void verify(Disk disk) {
    readAll(disk, chunks -> chunks.forEachRemaining(_ -> {}));
  }

  /** Gives {@code reader} all chunks, on demand. Reading the last one verifies the whole file. */
  void readAll(Disk disk, Consumer<Iterator<byte[]>> reader) {
    try (DiskFile file = disk.openForReading(name)) {
      reader.accept(
          new Iterator<>() {
            private long offset;
            private Hash content = hashPosition(last);

            @Override
            public boolean hasNext() {
              return offset < byteCount;
            }

            @Override
            public byte[] next() {
              if (!hasNext()) {
                throw new NoSuchElementException(name + " has no more chunks");
              }
              byte[] chunk = readFrame(file, offset);
              offset = getNextOffset(offset, chunk);
              content = hashChunk(content, chunk);
              if (!hasNext() && digests != null && !content.equals(digests.content)) {
                throw new CorruptDataException(
                    name + " has the digest " + content + ", expected " + digests.content);
              }
              return chunk;
            }
          });
    }
  }

  private byte[] readFrame(DiskFile file, long offset) {
    long availableBytes = file.size() - offset - FRAME_HEADER_BYTES;
    if (availableBytes >= 0) {
      ByteBuffer header = ByteBuffer.allocate(FRAME_HEADER_BYTES);
      file.read(offset, header);
      int length = header.getInt(0);
      if (length >= 0 && length <= Math.min(availableBytes, MAX_CHUNK_BYTES)) {
        byte[] chunk = new byte[length];
        file.read(offset + FRAME_HEADER_BYTES, ByteBuffer.wrap(chunk));
        if (header.getInt(Integer.BYTES) == computeChecksum(offset, chunk)) {
          return chunk;
        }
      }
    }
    throw new CorruptDataException(name + " has no valid chunk at offset " + offset);
  }

  private static Hash hashPosition(LogPosition position) {
    return Domain.hashUntagged(out -> out.writeInt(position.term()).writeLong(position.index()));
  }

  private static Hash hashChunk(Hash priorHash, byte[] chunk) {
    return Domain.hashUntagged(out -> priorHash.writeTo(out).writeRaw(chunk));
  }

  private static long getNextOffset(long offset, byte[] chunk) {
    return offset + FRAME_HEADER_BYTES + chunk.length;
  }

  private static int computeChecksum(long offset, byte[] chunk) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(offset).flip());
    checksum.update(chunk);
    return (int) checksum.getValue();
  }
}
