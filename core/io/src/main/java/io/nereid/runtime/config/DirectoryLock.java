package io.nereid.runtime.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Keeps other processes out of a directory until it is closed or this process ends. */
public final class DirectoryLock implements AutoCloseable {
  /**
   * Closing any descriptor of a file releases the process's lock on it, so a held lock's file is
   * never opened again. The map also keeps the collector from closing a channel.
   */
  private static final Map<Path, FileChannel> HELD = new HashMap<>();

  private final Path file;
  private final FileChannel channel;

  private DirectoryLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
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
        FileChannel channel =
            FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() != null) {
          HELD.put(file, channel);
          return Optional.of(new DirectoryLock(file, channel));
        }
        channel.close();
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    synchronized (HELD) {
      HELD.remove(file, channel);
      try {
        channel.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
