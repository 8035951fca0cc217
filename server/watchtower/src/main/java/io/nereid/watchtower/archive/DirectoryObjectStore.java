package io.nereid.watchtower.archive;

import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;

/** Stores each object as the file whose path is its key. */
public final class DirectoryObjectStore implements ObjectStore {
  private static final int MAX_OPEN_DIRECTORIES = 4_096;

  private final Disk root;

  /** Opening a directory syncs its parent, which a read should not wait for. */
  private final LruCache<String, Disk> directories = new LruCache<>(MAX_OPEN_DIRECTORIES);

  public DirectoryObjectStore(Disk root) {
    this.root = root;
  }

  @Override
  public void putObject(String key, byte[] content) {
    AtomicFile.replaceFile(openDirectory(getParent(key)), getName(key), content);
  }

  @Override
  public byte[] readRange(String key, long offset, int length) {
    Disk cached = directories.findValue(getParent(key));
    Disk directory = cached == null ? openDirectory(getParent(key)) : cached;
    try (DiskFile file = directory.openForReading(getName(key))) {
      byte[] bytes = new byte[length];
      file.read(offset, ByteBuffer.wrap(bytes));
      return bytes;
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
