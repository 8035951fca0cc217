package io.nereid.runtime.disk;

import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A small checksummed file that is replaced as a whole: after a power loss it holds the old content
 * or the new. Calls block and are thread-safe.
 */
public final class AtomicFile {
  static final String TEMPORARY_SUFFIX = ".tmp";
  private static final int MAGIC = 0x4e524146; // "NRAF"

  /** A sync of many dirty pages would delay that of a log on the same device. */
  private static final int SYNC_INTERVAL_BYTES = 2 << 20;

  private final Disk directory;
  private final String name;
  private final Envelope envelope;

  public AtomicFile(Disk directory, String name) {
    this(directory, name, FileIdentity.NONE);
  }

  /** The file is valid only under {@code identity} and {@code name}. */
  public AtomicFile(Disk directory, String name, FileIdentity identity) {
    this.envelope = new Envelope(MAGIC, identity.resolve(name));
    this.directory = directory;
    this.name = name;
  }

  /**
   * Returns the content, which is durable, or empty if the file does not exist.
   *
   * @throws CorruptDataException if the file is unreadable, fails its checksum or has another role
   * @throws ForeignDataException if it belongs to another network
   */
  public synchronized Optional<byte[]> read() {
    // An earlier process may have been killed between its rename and its directory sync.
    directory.syncDirectory();
    if (!directory.listFiles().contains(name)) {
      return Optional.empty();
    }
    try (DiskFile file = directory.open(name)) {
      return Optional.of(envelope.read(file, file.size(), directory + "/" + name));
    }
  }

  /** Replaces the content, and returns once {@code content} is durable. */
  public synchronized void write(byte[] content) {
    replaceFile(directory, name, envelope.wrap(Envelope.VERSION, content));
  }

  /** Atomically and durably replaces {@code name} with {@code bytes}, adding no checksum. */
  public static void replaceFile(Disk directory, String name, byte[] bytes) {
    String temporaryName = name + TEMPORARY_SUFFIX;
    directory.delete(temporaryName);
    try (DiskFile file = directory.open(temporaryName)) {
      for (int offset = 0; offset < bytes.length; offset += SYNC_INTERVAL_BYTES) {
        file.write(
            offset,
            ByteBuffer.wrap(bytes, offset, Math.min(SYNC_INTERVAL_BYTES, bytes.length - offset)));
        file.sync();
      }
    }
    directory.rename(temporaryName, name);
    directory.syncDirectory();
  }
}
