package io.nereid.runtime.disk;

import java.util.List;

/**
 * A directory of files. Calls block and are thread-safe. A failure throws {@link
 * UncheckedIOException}. A server may survive a failed read, but never a failed write.
 */
public interface Disk {
  /**
   * Opens {@code name}, creating it if absent. Creation is durable after {@link #syncDirectory}.
   */
  DiskFile open(String name);

  /**
   * Opens {@code name} for reads only.
   *
   * @throws CorruptDataException if it is absent
   */
  DiskFile openForReading(String name);

  /** Returns the names of the files, sorted. */
  List<String> listFiles();

  /** Deletes {@code name} if it exists. Handles that are open stay readable. */
  void delete(String name);

  /** Atomically replaces {@code target}. Durable after {@link #syncDirectory}. */
  void rename(String source, String target);

  void syncDirectory();

  /** Returns the subdirectory {@code name}, creating it durably if absent. */
  Disk openDirectory(String name);
}
