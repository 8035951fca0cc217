package io.nereid.runtime.config;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps other processes out of a directory until it is closed or this process ends.
 *
 * <p>Closing any descriptor of a file releases the process's POSIX lock on it, as when an
 * application copies the directory. So the file also holds its owner's process id, and counts as
 * locked while Linux shows it open in that process.
 */
public final class DirectoryLock implements AutoCloseable {
  private static final int MAX_PID_BYTES = 20;

  /**
   * A held lock's file is never opened again. The map also keeps the collector from closing it. An
   * interrupt does not close a {@link RandomAccessFile}, unlike a channel.
   */
  private static final Map<Path, RandomAccessFile> HELD = new HashMap<>();

  private final Path file;
  private final RandomAccessFile handle;

  private DirectoryLock(Path file, RandomAccessFile handle) {
    this.file = file;
    this.handle = handle;
  }

  /** Creates {@code directory} with mode 0700 if it is absent, and locks it or fails at once. */
  public static DirectoryLock acquire(Path directory) throws IOException {
    return tryAcquire(directory)
        .orElseThrow(() -> new IOException(directory + " is in use by another process"));
  }

  /** Like {@link #acquire}, but returns empty if the directory is locked. */
  public static Optional<DirectoryLock> tryAcquire(Path directory) throws IOException {
    Path file = SecretFiles.createDirectories(directory).toRealPath().resolve("lock");
    synchronized (HELD) {
      if (!HELD.containsKey(file)) {
        RandomAccessFile handle = new RandomAccessFile(file.toFile(), "rw");
        try {
          if (handle.getChannel().tryLock() != null && !isOpenInOwner(file, handle)) {
            HELD.put(file, handle);
            writeOwner(handle, Long.toString(ProcessHandle.current().pid()));
            return Optional.of(new DirectoryLock(file, handle));
          }
        } finally {
          if (!HELD.containsKey(file)) {
            handle.close();
          }
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isOpenInOwner(Path file, RandomAccessFile handle) throws IOException {
    byte[] content = new byte[(int) Math.min(handle.length(), MAX_PID_BYTES)];
    handle.readFully(content);
    String pid = new String(content, StandardCharsets.US_ASCII);
    if (!pid.matches("[0-9]+") || !isOtherProcess(Path.of("/proc", pid))) {
      return false;
    }
    File[] descriptors = new File("/proc/" + pid + "/fd").listFiles();
    return descriptors != null
        && Stream.of(descriptors).anyMatch(descriptor -> refersTo(descriptor.toPath(), file));
  }

  /**
   * The id of a killed owner may now be that of this process or of one of its threads, and /proc
   * lists the descriptor of this attempt under each of them.
   */
  private static boolean isOtherProcess(Path entry) {
    try {
      return Files.readAllLines(entry.resolve("status"), StandardCharsets.ISO_8859_1)
              .contains("Tgid:\t" + entry.getFileName())
          && !Files.isSameFile(entry, Path.of("/proc/self"));
    } catch (IOException e) {
      return false; // No process has that id.
    }
  }

  private static boolean refersTo(Path descriptor, Path file) {
    try {
      return Files.isSameFile(descriptor, file);
    } catch (IOException e) {
      return false; // It has been closed since the listing.
    }
  }

  private static void writeOwner(RandomAccessFile handle, String pid) {
    try {
      handle.setLength(0);
      handle.writeBytes(pid);
    } catch (IOException e) {
      // A directory on a full disk must still open, under the POSIX lock alone.
    }
  }

  @Override
  public void close() {
    synchronized (HELD) {
      if (HELD.remove(file, handle)) {
        writeOwner(handle, "");
      }
      try {
        handle.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
