package io.nereid.watchtower.archive;

import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** Stores each object as the file whose path is its key. */
public final class DirectoryObjectStore implements ObjectStore {
  private static final int MAX_OPEN_DIRECTORIES = 4_096;

  private final Disk root;
  private final Runnable mountCheck;

  /** Opening a directory syncs its parent, which a read should not wait for. */
  private final LruCache<String, Disk> directories = new LruCache<>(MAX_OPEN_DIRECTORIES);

  public DirectoryObjectStore(Disk root) {
    this(root, () -> {});
  }

  /**
   * {@code mountCheck} throws if {@code root} is an empty mount point, in which objects would be
   * missing, and later hidden.
   */
  public DirectoryObjectStore(Disk root, Runnable mountCheck) {
    this.root = root;
    this.mountCheck = mountCheck;
  }

  @Override
  public void putObject(String key, byte[] content) {
    AtomicFile.replaceFile(openDirectory(getParent(key)), getName(key), content);
    mountCheck.run();
  }

  @Override
  public byte[] readRange(String key, long offset, int length) {
    Disk cached = directories.findValue(getParent(key));
    Disk directory = cached == null ? openDirectory(getParent(key)) : cached;
    try (DiskFile file = directory.openForReading(getName(key))) {
      byte[] bytes = new byte[length];
      file.read(offset, ByteBuffer.wrap(bytes));
      return bytes;
    } catch (CorruptDataException e) {
      mountCheck.run();
      // A network file system fails every open in an outage, which the probes tell from damage.
      if (e.getCause() instanceof FileSystemException cause
          && !(cause instanceof NoSuchFileException)) {
        throw new UncheckedIOException(e.getMessage(), cause);
      }
      throw e;
    }
  }

  @Override
  public List<String> listNames(String path) {
    Disk directory = openDirectory(path);
    // An earlier process may have been killed between its rename and its directory sync.
    directory.syncDirectory();
    return directory.listFiles();
  }

  @Override
  public void deleteObject(String key) {
    openDirectory(getParent(key)).delete(getName(key));
  }

  private Disk openDirectory(String path) {
    mountCheck.run();
    Disk directory = root;
    for (String name : path.split("/", -1)) {
      directory = directory.openDirectory(name);
    }
    directories.addValue(path, directory, 1);
    return directory;
  }

  private static String getParent(String key) {
    return key.substring(0, key.lastIndexOf('/'));
  }

  private static String getName(String key) {
    return key.substring(key.lastIndexOf('/') + 1);
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
