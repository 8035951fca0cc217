package io.nereid.node;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.RestartMemory;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link RestartMemory} in one mapped page of a tmpfs file. The page holds the file's change
 * time, the index of the current slot, and two slots, so that a killed write leaves the prior
 * value.
 *
 * <p>Only the first write to a mapping sets the change time. Any other write, copy or rename sets
 * it again, so a file that came from a backup reads as empty.
 */
final class TmpfsRestartMemory implements RestartMemory, AutoCloseable {
  static final Path DIRECTORY = Path.of("/dev/shm");

  private static final Logger LOG = LoggerFactory.getLogger(TmpfsRestartMemory.class);
  private static final int CHANGE_TIME_OFFSET = 0;
  private static final int SLOT_INDEX_OFFSET = Long.BYTES;
  private static final int HEADER_BYTES = SLOT_INDEX_OFFSET + 1;
  private static final int SLOT_BYTES = Integer.BYTES + MAX_VALUE_BYTES;
  private static final int FILE_BYTES = HEADER_BYTES + 2 * SLOT_BYTES;

  /** Holds the file's lock. */
  private final FileChannel channel;

  private final ByteBuffer page;

  private TmpfsRestartMemory(Path file, FileChannel channel) throws IOException {
    this.channel = channel;
    if (!getUserId(file).equals(getUserId())) {
      throw new IOException(file + " belongs to another user");
    } else if (channel.tryLock() == null) {
      throw new IOException(file + " is in use by another process");
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    if (channel.read(header, 0) != HEADER_BYTES
        || header.getLong(CHANGE_TIME_OFFSET) != readChangeTime(file)) {
      // Unlike a write to the mapping, this reports a full tmpfs as an exception.
      channel.write(ByteBuffer.allocate(FILE_BYTES), 0);
    }
    page = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
    page.putLong(CHANGE_TIME_OFFSET, 0);
    page.putLong(CHANGE_TIME_OFFSET, readChangeTime(file));
  }

  /**
   * Returns the memory of the node that uses {@code dataDirectory}, or one that retains nothing.
   */
  static RestartMemory openForNode(Path dataDirectory) {
    try {
      byte[] path = dataDirectory.toRealPath().toString().getBytes(StandardCharsets.UTF_8);
      return open(DIRECTORY.resolve("nereid-" + getUserId() + "-" + UUID.nameUUIDFromBytes(path)));
    } catch (IOException e) {
      LOG.warn(
          "After a crash, this replica will wait for both peers, since it cannot use {}: {}",
          DIRECTORY,
          e.toString());
      return NONE;
    }
  }

  static TmpfsRestartMemory open(Path file) throws IOException {
    // A snapshot of any other file system would restore the change time too.
    String type = Files.getFileStore(file.resolveSibling(".")).type();
    if (!type.equals("tmpfs")) {
      throw new IOException("the file system of " + file + " is " + type + ", expected tmpfs");
    }
    FileChannel channel =
        FileChannel.open(
            file,
            Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      return new TmpfsRestartMemory(file, channel);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public Bytes read() {
    ByteBuffer slot = getSlot(page.get(SLOT_INDEX_OFFSET));
    byte[] value = new byte[slot.getInt()];
    slot.get(value);
    return new Bytes(value);
  }

  @Override
  public void write(Bytes value) {
    int slotIndex = 1 - page.get(SLOT_INDEX_OFFSET);
    getSlot(slotIndex).putInt(value.size()).put(value.array());
    VarHandle.storeStoreFence();
    page.put(SLOT_INDEX_OFFSET, (byte) slotIndex);
    VarHandle.storeStoreFence();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private ByteBuffer getSlot(int slotIndex) {
    return page.slice(HEADER_BYTES + slotIndex * SLOT_BYTES, SLOT_BYTES);
  }

  private static long readChangeTime(Path file) throws IOException {
    return ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.NANOSECONDS);
  }

  private static Object getUserId() throws IOException {
    return getUserId(Path.of("/proc/self"));
  }

  private static Object getUserId(Path file) throws IOException {
    return Files.getAttribute(file, "unix:uid");
  }
}
