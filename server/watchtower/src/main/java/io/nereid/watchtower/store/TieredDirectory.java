package io.nereid.watchtower.store;

import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The block log's directory, whose old segments move to an archive directory and stay readable.
 * Nothing is ever dropped, since an exit may need a channel's oldest block. Thread-safe.
 */
final class TieredDirectory implements Disk {
  private static final String SEGMENT_SUFFIX = ".log";
  private static final String TEMPORARY_NAME = "segment.tmp";
  private static final int COPY_BYTES = 4 << 20;

  private final Disk local;
  private final Disk archive;
  private final Set<String> archivedNames = ConcurrentHashMap.newKeySet();
  private final Map<String, MovableFile> openFiles = new ConcurrentHashMap<>();

  TieredDirectory(Disk local, Disk archive) {
    this.local = local;
    this.archive = archive;
    archivedNames.addAll(archive.listFiles());
  }

  /**
   * Moves all but the newest {@code localCount} segments, which are complete. One call at a time.
   */
  void archiveSegments(int localCount) {
    List<String> names =
        local.listFiles().stream().filter(name -> name.endsWith(SEGMENT_SUFFIX)).toList();
    for (String name : names.subList(0, Math.max(0, names.size() - localCount))) {
      if (!archivedNames.contains(name)) {
        copyToArchive(name);
        archivedNames.add(name);
        MovableFile file = openFiles.get(name);
        if (file != null) {
          file.replaceFile(archive.open(name));
        }
      }
      archive.syncDirectory();
      local.delete(name);
    }
  }

  private void copyToArchive(String name) {
    archive.delete(TEMPORARY_NAME);
    try (DiskFile source = local.open(name);
        DiskFile target = archive.open(TEMPORARY_NAME)) {
      long size = source.size();
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(COPY_BYTES, size));
      for (long position = 0; position < size; position += COPY_BYTES) {
        int length = (int) Math.min(COPY_BYTES, size - position);
        source.read(position, buffer.slice(0, length));
        target.write(position, buffer.slice(0, length));
        target.sync(); // One large sync would delay the log's, if they share a device.
      }
    }
    archive.rename(TEMPORARY_NAME, name);
  }

  @Override
  public DiskFile open(String name) {
    MovableFile file =
        new MovableFile(name, (archivedNames.contains(name) ? archive : local).open(name));
    openFiles.put(name, file);
    return file;
  }

  @Override
  public DiskFile openForReading(String name) {
    return (archivedNames.contains(name) ? archive : local).openForReading(name);
  }

  @Override
  public List<String> listFiles() {
    return Stream.concat(local.listFiles().stream(), archivedNames.stream())
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void delete(String name) {
    local.delete(name);
    if (archivedNames.remove(name)) {
      archive.delete(name);
      archive.syncDirectory();
    }
  }

  @Override
  public void rename(String source, String target) {
    if (archivedNames.remove(source)) {
      local.delete(source);
      archive.rename(source, target);
      archive.syncDirectory();
      archivedNames.add(target);
    } else {
      local.rename(source, target);
    }
  }

  @Override
  public void syncDirectory() {
    local.syncDirectory();
  }

  @Override
  public Disk openDirectory(String name) {
    return local.openDirectory(name);
  }

  @Override
  public String toString() {
    return local.toString();
  }

  /** A handle that follows its file to the archive, so that the local copy's space is freed. */
  private final class MovableFile implements DiskFile {
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final String name;
    private DiskFile file;

    MovableFile(String name, DiskFile file) {
      this.name = name;
      this.file = file;
    }

    void replaceFile(DiskFile replacement) {
      lock.writeLock().lock();
      try {
        file.close();
        file = replacement;
      } finally {
        lock.writeLock().unlock();
      }
    }

    private void useFile(Consumer<DiskFile> operation) {
      Lock readLock = lock.readLock();
      readLock.lock();
      try {
        operation.accept(file);
      } finally {
        readLock.unlock();
      }
    }

    @Override
    public long size() {
      long[] size = new long[1];
      useFile(current -> size[0] = current.size());
      return size[0];
    }

    @Override
    public void read(long position, ByteBuffer destination) {
      useFile(current -> current.read(position, destination));
    }

    @Override
    public void write(long position, ByteBuffer source) {
      useFile(current -> current.write(position, source));
    }

    @Override
    public void truncate(long size) {
      useFile(current -> current.truncate(size));
    }

    @Override
    public void sync() {
      useFile(DiskFile::sync);
    }

    @Override
    public void close() {
      openFiles.remove(name, this);
      useFile(DiskFile::close);
    }
  }
}
