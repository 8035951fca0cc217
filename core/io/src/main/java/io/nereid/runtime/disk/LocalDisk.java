package io.nereid.runtime.disk;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A directory of a POSIX file system. Only the owner can access what it creates. Interrupting a
 * thread during a call closes the file, as {@link FileChannel} specifies.
 */
public final class LocalDisk implements Disk {
  /** Bounds the direct buffer that the JDK caches per thread for I/O on heap buffers. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** The JDK reports EIO only by its text, here that of glibc and of musl. */
  private static final Set<String> IO_ERROR_REASONS = Set.of("Input/output error", "I/O error");

  private final Path directory;

  /** Creates {@code directory} and its ancestors durably if they are absent. */
  public LocalDisk(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
    createDirectory(this.directory);
  }

  @Override
  public DiskFile open(String name) {
    Path path = resolveName(name);
    var options =
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    var permissions =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    return openFile(path, () -> FileChannel.open(path, options, permissions));
  }

  @Override
  public DiskFile openForReading(String name) {
    Path path = resolveName(name);
    return openFile(path, () -> openExisting(path));
  }

  /** An I/O error at the open of an existing file is damage to that file, as one at a read is. */
  static DiskFile openFile(Path path, IoCall<FileChannel> opener) {
    return callIo(
        "open",
        path,
        () -> {
          try {
            return new LocalFile(path, opener.call());
          } catch (FileSystemException e) {
            if (IO_ERROR_REASONS.contains(String.valueOf(e.getReason()))
                && Files.isRegularFile(path)) {
              return new UnreadableFile(Files.size(path), e);
            }
            throw e;
          }
        });
  }

  private static FileChannel openExisting(Path path) throws IOException {
    try {
      return FileChannel.open(path, StandardOpenOption.READ);
    } catch (NoSuchFileException e) {
      throw new CorruptDataException(path + " is missing", e);
    }
  }

  @Override
  public List<String> listFiles() {
    return callIo(
        "list",
        directory,
        () -> {
          try (Stream<Path> paths = Files.list(directory)) {
            return paths
                .filter(Files::isRegularFile)
                .map(path -> path.getFileName().toString())
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public void delete(String name) {
    Path path = resolveName(name);
    runIo("delete", path, () -> Files.deleteIfExists(path));
  }

  @Override
  public void rename(String source, String target) {
    Path path = resolveName(source);
    runIo(
        "rename",
        path,
        () -> Files.move(path, resolveName(target), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void syncDirectory() {
    syncEntries(directory);
  }

  @Override
  public Disk openDirectory(String name) {
    Disk subdirectory = new LocalDisk(resolveName(name));
    // An earlier process may have been killed between creating the entry and syncing it.
    syncDirectory();
    return subdirectory;
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  private Path resolveName(String name) {
    Path path = directory.resolve(name).normalize();
    if (!directory.equals(path.getParent())) {
      throw new IllegalArgumentException(
          "name is '" + name + "', expected the name of an entry of " + directory);
    }
    return path;
  }

  private static void createDirectory(Path path) {
    Path parent = path.getParent();
    if (parent == null || Files.isDirectory(path)) {
      return;
    }
    createDirectory(parent);
    var permissions =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    runIo("create", path, () -> Files.createDirectories(path, permissions));
    syncEntries(parent);
  }

  private static void syncEntries(Path path) {
    runIo(
        "sync",
        path,
        () -> {
          try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
          }
        });
  }

  interface IoCall<T> {
    T call() throws IOException;
  }

  private interface IoTask {
    void run() throws IOException;
  }

  private static <T> T callIo(String operation, Path path, IoCall<T> call) {
    try {
      return call.call();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot " + operation + " " + path + ": " + e, e);
    }
  }

  private static void runIo(String operation, Path path, IoTask task) {
    callIo(
        operation,
        path,
        () -> {
          task.run();
          return true;
        });
  }

  private record LocalFile(Path path, FileChannel channel) implements DiskFile {
    @Override
    public long size() {
      return callIo("get the size of", path, channel::size);
    }

    @Override
    public void read(long position, ByteBuffer destination) {
      try {
        transferAll(position, destination, false);
      } catch (ClosedChannelException e) {
        throw new UncheckedIOException("cannot read " + path + ": " + e, e);
      } catch (IOException e) {
        throw new CorruptDataException("cannot read " + path + ": " + e, e);
      }
    }

    @Override
    public void write(long position, ByteBuffer source) {
      runIo("write", path, () -> transferAll(position, source, true));
    }

    private void transferAll(long position, ByteBuffer buffer, boolean writing) throws IOException {
      for (long offset = position; buffer.hasRemaining(); ) {
        ByteBuffer part =
            buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
        int byteCount = writing ? channel.write(part, offset) : channel.read(part, offset);
        if (byteCount < 0) {
          throw new EOFException("position " + offset + " is past the end of the file");
        }
        buffer.position(buffer.position() + byteCount);
        offset += byteCount;
      }
    }

    @Override
    public void truncate(long size) {
      runIo("truncate", path, () -> channel.truncate(size));
    }

    /** Calls fdatasync, which also covers the file's size. */
    @Override
    public void sync() {
      runIo("sync", path, () -> channel.force(false));
    }

    @Override
    public void close() {
      runIo("close", path, channel::close);
    }
  }
}
